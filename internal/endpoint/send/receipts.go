package send

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// TakeReceipts is rule 7: only this roster's owners count, and only under a version that is
// not newer than this one.
func (x *Transmitter) TakeReceipts(p *links.Path, f *wire.OldReceipts) {
	seg := x.chains.find(f.Segment)
	if seg == nil {
		return
	}
	s, n := seg.stream, seg.base+uint64(f.Seq)
	if f.Seq > seg.count || n > s.durable || n <= s.confirmed() {
		x.links.Repeated(p)
		return
	}
	content, owners, before := x.contentOf(s, n), x.env.CellOf(s.to), s.confirmed()
	for _, v := range f.Vouches {
		if pair := x.env.Pairs.With(owners.Relays[v.Seat].Key); pair != nil && v.Version <= x.env.Roster().Version {
			if stamps, ok := pair.CheckOldReceipt(content, v.Version, v.Proof); ok {
				s.vouch(v.Seat, n, stamps)
				continue
			}
		}
		x.links.Suspect()
	}
	if s.confirmed() > before {
		// The refusal may be of the try before, if the letter has gone up again.
		if s.refused && s.tries == 0 && s.rewoundTo != before+1 {
			s.cramped = 0 // two owners took what was refused, so the refusal was one relay's alone
		}
		x.countReceipts(s)
		x.moved(s, p)
		x.proceed(s)
	}
}

func (x *Transmitter) contentOf(s *stream, n uint64) proof.Content {
	if at, flying := s.flightOf(n); flying {
		return s.flights[at].content
	}
	seg, letter := x.chains.seal(s, n)
	return proof.ContentOf(seg.ack.Segment, &letter)
}

// CountReceipts counts the receipts that came while the device had no good freshness proof, or had yet to search.
func (x *Transmitter) CountReceipts() {
	x.claims.countAllReceipts()
	for _, s := range x.outbox.active {
		x.countReceipts(s)
		x.proceed(s)
	}
}

// countReceipts counts none without a good freshness proof: they could be from burned relays (rule 6).
func (x *Transmitter) countReceipts(s *stream) {
	if !x.fresh.Vouched() {
		return
	}
	upTo := x.claims.savable(s)
	if upTo <= s.saved || !x.fresh.Searched() {
		return
	}
	x.outbox.markSaved(s, upTo, func(last uint64) (names []string) {
		for seat, owner := range x.env.CellOf(s.to).Relays {
			if s.vouched[seat] >= last {
				names = append(names, owner.Name)
			}
		}
		return names
	})
}

// TakeDelivered needs no freshness proof and no owner: only the recipient can make an ack.
func (x *Transmitter) TakeDelivered(p *links.Path, ack wire.Ack) {
	seg := x.chains.find(ack.Segment)
	if seg == nil || !proof.Advances(seg.ack, ack) {
		x.links.Repeated(p)
		return
	}
	if x.outbox.outrun(seg, ack.Acked) {
		return
	}
	seg.ack = ack
	record.Put(x.env.Store, seg.storeKey(), seg)
	// A sender restored from a backup can be shown more than it remembers sending.
	s, upTo := seg.stream, seg.base+uint64(min(ack.Acked, seg.count))
	if upTo <= s.delivered {
		return
	}
	before := s.confirmed()
	s.paired = max(before, upTo)
	for seat := range s.vouched {
		s.vouched[seat] = max(s.vouched[seat], upTo)
	}
	p.Earned()
	x.rewardPoll(s)
	s.polls = 0
	x.outbox.markDelivered(s, upTo)
	if s.confirmed() > before {
		x.moved(s, p)
	} else if s.phase() == awaitingAck {
		s.wait = wait{since: x.env.Now(), triedAt: x.env.Now()}
	}
	x.proceed(s)
}

// moved follows a rise in what is confirmed, which came through p.
func (x *Transmitter) moved(s *stream, p *links.Path) {
	now, confirmed, ended := x.env.Now(), s.confirmed(), s.wait
	var landed flight
	for len(s.flights) > 0 && s.flights[0].n <= confirmed {
		landed = s.flights[0]
		s.flights = pace.Shift(s.flights)
		x.window.Land(landed.Flight, now)
	}
	s.next, s.cramped, s.reason = max(s.next, confirmed+1), max(s.cramped-1, 0), ""
	s.wait = wait{since: now, triedAt: now}
	if ended.tries == 0 && landed.n == confirmed {
		x.learnFromFlight(landed, p)
	} else if first := ended.firstTry; !ended.refused && first.path != nil && first.n <= confirmed {
		x.learnFromRetry(first, p)
	} else {
		x.links.Answered(p)
	}
	x.links.TellPreference()
	if cell := x.env.CellOf(s.to).Name; x.silentCells[cell] {
		x.Wake(cell)
	}
}

// learnFromFlight takes a first try that was answered through p. Only the original is timed, since
// bulk takes its way even if a copy's is faster.
func (x *Transmitter) learnFromFlight(f flight, p *links.Path) {
	if x.links.Overload().Excused(f.path, f.At) {
		return
	}
	switch {
	case p == f.path:
		if !p.Queued(f.At) {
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
func (x *Transmitter) learnFromRetry(first flight, p *links.Path) {
	if x.links.Overload().Excused(first.path, first.At) || p == first.path && p.Queued(first.At) {
		return
	}
	if first.took(p) {
		// The device was too quick to give up. A long outage must not make it slow, though.
		x.links.Budget().ObserveUpload(first.Flight, min(x.env.Now(), first.At+8*x.links.Budget().RetryTimeout()))
	}
	if p != first.path {
		x.links.Answered(p)
		x.links.Missed(first.path)
	}
}
