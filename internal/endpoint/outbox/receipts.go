package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A receipt is an owner's word that one letter or one claim is on its disk. It says nothing of the letters before: an
// owner also takes a letter on the ack of the last, and the recipient may have skipped any before that.
type receipt struct {
	given  bool
	stamps proof.Stamps
	sole   bool // see proof.SoleReceipt
}

// receipts has the latest from each seat.
type receipts [3]receipt

// paired reports whether two owners have vouched, with no restart of either in between.
func (rs *receipts) paired() bool {
	for seat, r := range rs {
		if next := rs[(seat+1)%len(rs)]; r.given && next.given && r.stamps.Agree(next.stamps) {
			return true
		}
	}
	return false
}

// vouchers names the owners that have given them.
func (rs *receipts) vouchers(owners *roster.Cell) (names []string) {
	for seat, r := range rs {
		if r.given {
			names = append(names, owners.Relays[seat].Name)
		}
	}
	return names
}

// sentWith finds the message whose present letter a ref names, if that can have left.
func (x *transmitter) sentWith(ref wire.Ref) *message {
	m := x.outbox.byID[ref.ID]
	if m == nil || m.ref != ref || !m.left || m.pos > m.stream.durable || m.stream.standing != addressed {
		return nil
	}
	return m
}

// checkReceipt counts only this roster's owners, and only under a version that is not newer than this one.
func (x *transmitter) checkReceipt(to string, ref wire.Ref, v wire.Vouch) (proof.Stamps, bool) {
	pair := x.env.Pairs.With(x.env.CellOf(to).Relays[v.Seat].Key)
	if pair == nil || v.Version > x.env.Roster().Version {
		return proof.Stamps{}, false
	}
	return pair.CheckReceipt(ref, v.Version, v.Proof)
}

func (x *transmitter) takeReceipts(p *links.Path, f *wire.Receipts) {
	m := x.sentWith(f.Ref)
	if m == nil || m.pos <= m.stream.confirmed {
		x.links.Repeated(p)
		return
	}
	for _, v := range f.Vouches {
		if stamps, ok := x.checkReceipt(m.row.Peer, m.ref, v); ok {
			m.noteReceipt(v.Seat, stamps)
			m.receipts[v.Seat].sole = proof.IsSole(v.Proof)
		} else {
			x.links.Suspect()
		}
	}
	x.outbox.noteSole(m)
	x.followReceipts(p, m)
}

func (m *message) noteReceipt(seat int, stamps proof.Stamps) {
	m.receipts[seat], m.stream.reached[seat] = receipt{given: true, stamps: stamps}, max(m.stream.reached[seat], m.pos)
}

// followReceipts does what the receipts of a letter that was unconfirmed call for. They came through p.
func (x *transmitter) followReceipts(p *links.Path, m *message) {
	s, first := m.stream, m.stream.after(m.stream.confirmed)
	moved := s.confirm()
	x.askForReceipts(s, p)
	if !moved {
		if m.receipts.paired() {
			x.landFlights(s, m.pos, m.pos)
			x.countReceipts(s)
			x.proceed(s)
		}
		return
	}
	// The rejection may be of the try before, if the letter has gone up again.
	if s.wait.crampedBefore != nil && s.retried != first.pos {
		s.cramped = *s.wait.crampedBefore // two owners took what was rejected, so that was one relay's doing
	}
	x.countReceipts(s)
	x.moved(s, p, s.confirmed)
	x.followAlarms(s, p, first.pos, s.confirmed)
	x.proceed(s)
}

// confirm moves the stream's mark past the letters that have their two receipts, and reports whether there were any.
func (s *stream) confirm() (moved bool) {
	for m := s.after(s.confirmed); m != nil && m.receipts.paired(); m = s.after(m.pos) {
		s.confirmed, s.sent, moved = m.pos, max(s.sent, m.pos), true
	}
	return moved
}

// askForReceipts offers the letters that lack receipts though two owners have taken later ones. They most likely
// hold those too. An owner gives one receipt for an offer, so each letter has its own, and a few go at a time.
func (x *transmitter) askForReceipts(s *stream, p *links.Path) {
	const receiptBytes, mostAtOnce = 64, 64
	reached := s.reached
	slices.Sort(reached[:])
	link, passed := x.links.Budget(), s.between(s.confirmed, reached[1])
	atOnce := int(link.RoundTrip() / max(pace.Transfer(3*receiptBytes, link.DownRate()), 1))
	for _, m := range passed[:min(len(passed), max(atOnce, x.sampleSize()), mostAtOnce)] {
		if m.pos > s.askedUpTo && !m.receipts.paired() && x.mayUpload() {
			s.askedUpTo = m.pos
			p.Allow(3 * answerBytes)
			link.Charge(budget.Retries, x.repeat(p, &wire.Offer{Route: x.routeOf(m), Refs: []wire.Ref{m.ref}, Unsaved: true}))
		}
	}
}

// countReceipts counts none without a good freshness proof, since they could be from burned relays.
func (x *transmitter) countReceipts(s *stream) {
	if s.standing != addressed || !x.fresh.Vouched() {
		return
	}
	upTo := x.outbox.searchedUpTo(s, x.outbox.claimer.savable(s))
	if len(s.between(s.saved, upTo)) > 0 && x.outbox.hasSoundDates(s) {
		x.outbox.markSaved(s, upTo)
	}
	for _, m := range s.between(s.confirmed, slices.Max(s.reached[:])) {
		if !m.saved && m.receipts.paired() {
			m.noteVouchers(x.env.CellOf(s.to))
			x.outbox.vouch(m)
		}
	}
}

// noteVouchers leaves a message with claims to those.
func (m *message) noteVouchers(owners *roster.Cell) {
	if len(m.claims) == 0 {
		m.relays = m.receipts.vouchers(owners)
	}
}

// landFlights follows an answer for some letters that has overtaken that for an earlier one.
func (x *transmitter) landFlights(s *stream, first, last uint64) {
	from, _ := s.flightOf(first)
	to, _ := s.flightOf(last + 1)
	for _, f := range s.flights[from:to] {
		x.land(f)
	}
	s.flights = slices.Delete(s.flights, from, to)
}

// takeAck takes a true ack of a message's letter. Only its sum says anything of the letters before.
func (x *transmitter) takeAck(p *links.Path, m *message, ack *wire.Answer) {
	s, now := m.stream, x.env.Now()
	covered, first := s.coveredBy(m, ack), m
	if len(covered) > 0 {
		first = covered[0]
	}
	if m.pos <= s.confirmed {
		x.links.Repeated(p) // owners that have the ack give it in the place of receipts, so this may be p's only answer
	} else if first.pos <= s.after(s.confirmed).pos {
		x.moved(s, p, m.pos)
	} else {
		x.landFlights(s, first.pos, m.pos)
	}
	s.roomMade = true
	x.rewardPoll(s.offer)
	for _, earlier := range covered {
		x.outbox.acknowledgeCovered(earlier)
	}
	x.outbox.acknowledge(m, ack)
	if s.before(m.pos) != nil {
		x.chaseAcks(s, m.pos)
	} else if s.phase() == awaitingAck {
		s.beginWait(now)
	}
	if last := s.offer; last != nil && m.pos <= max(last.upTo, last.positions[0]) {
		x.awaitRestOfAnswers(s, p)
	}
}

// moved follows receipts or an ack for the first letters that were unconfirmed, up to a position. They came through p.
func (x *transmitter) moved(s *stream, p *links.Path, upTo uint64) {
	now, ended := x.env.Now(), s.wait
	x.outbox.followSilence(s)
	var landed flight
	for len(s.flights) > 0 && s.flights[0].pos <= upTo {
		landed = s.flights[0]
		s.flights = pace.Shift(s.flights)
		x.land(landed)
		x.clear(landed)
	}
	s.cramped = max(s.cramped-1, 0)
	x.outbox.setReason(s, "")
	s.beginWait(now)
	s.syncing.since = now
	if len(s.flights) > 0 && s.flights[0].path.Closed() {
		x.reroute(s) // the new wait must not forget that the rest went with a path that is gone
	}
	switch first := ended.firstTry; {
	case ended.tries == 0 && landed.pos == upTo:
		x.learnFromFlight(landed, p)
	case ended.latest.outcome < rejected && first != nil && first.pos <= upTo:
		x.learnFromRetry(first, p)
	default:
		x.links.Answered(p)
	}
	x.links.TellPreference()
	c := x.cellOf(s)
	if x.heardFrom(c); c.silent {
		x.outbox.Wake(c.name)
	}
}

// learnFromFlight takes a first try that was answered through p. Only the original is timed, since
// bulk takes its way even if a copy's is faster.
func (x *transmitter) learnFromFlight(f flight, p *links.Path) {
	if x.links.AnsweredInOverload(p, f.path, f.At) {
		return
	}
	switch {
	case p == f.path:
		if !f.untimed && !p.Queued(f.At) {
			x.links.Budget().ObserveUpload(f.Flight, x.env.Now())
		}
		x.links.Budget().NoteFirstWay()
		x.links.Landed(p, f.Flight)
	case f.took(p):
		x.links.Answered(p)
		x.links.Overtaken(f.path)
	}
}

// learnFromRetry takes a first try that was late, and has now been answered through p.
func (x *transmitter) learnFromRetry(first *flight, p *links.Path) {
	if x.links.AnsweredInOverload(p, first.path, first.At) || (p == first.path && p.Queued(first.At)) {
		return
	}
	if first.took(p) && !first.untimed {
		// The device was too quick to give up. A long outage must not make it slow, though.
		x.links.Budget().ObserveUpload(first.Flight, min(x.env.Now(), first.At+8*x.links.Budget().RetryTimeout()))
	}
	if p != first.path {
		x.links.Answered(p)
		x.links.Missed(first.path)
	}
}
