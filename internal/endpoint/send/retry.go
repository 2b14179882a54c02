package send

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// What is not answered in time goes again, through the next relay.

const (
	// A first retry carries the letters themselves if they are no larger than this. Their numbers
	// would save few bytes, and cost a round trip.
	resendBytes = 2 << 10
	// crampedLetters must be taken in a row before a stream that met a quota speeds up again.
	crampedLetters = 8
	// pollBytes is about what a poll of one segment costs.
	pollBytes = 120
	// pollSegments are offered at a time, so that a long wait for one recipient keeps to the polls' share of the link.
	pollSegments = 4
	// wantBytes is what an owner's Want, and the acks that go before it, may cost.
	wantBytes = 256
)

// retry sends or offers again the letters that have left and are not confirmed.
func (x *Transmitter) retry(s *stream) {
	phase, hurried, ways := s.phase(), s.hurried, x.ways(s)
	s.triedAt, s.triedWith, s.hurried, s.refused, s.leftLine = x.env.Now(), s.durable, false, false, false
	switch {
	case phase == blocked && s.delivered > s.launchedAt:
		// A full mailbox thus drains at the pace of its recipient, and not of the sender's retries.
		s.tries = 0
		x.rewind(s, s.confirmed()+1)
		return
	case phase != sending && hurried:
		x.links.Budget().Charge(budget.Retries, x.offer(s, ways[0], s.confirmed()))
		return
	}
	flying := 0
	for _, f := range s.flights {
		flying += f.Size
	}
	resend := !x.links.Budget().Thin() && phase == sending && s.tries == 0 && s.cramped == 0 && s.flights[0].n == s.confirmed()+1 && flying <= resendBytes
	if phase == sending && s.tries == 0 {
		s.firstTry = s.flights[0]
	}
	next := x.nextWay(s, ways)
	s.tries++
	if phase != blocked && s.tries >= len(ways) {
		x.suspectCell(s)
	}
	if resend {
		s.via = next
		x.rewind(s, s.confirmed()+1)
	} else {
		x.abandonFlights(s, 0)
		x.links.Budget().Charge(budget.Retries, x.offer(s, next, s.confirmed()))
	}
}

// nextWay is the path after those that the stream's latest try took.
func (x *Transmitter) nextWay(s *stream, ways []*links.Path) *links.Path {
	failed := s.via
	if failed == nil {
		return ways[0]
	}
	if !failed.Closed() {
		x.links.Probe(failed)
	}
	at := slices.Index(ways, failed) + 1
	if len(s.flights) > 0 && len(ways) > 2 && slices.Contains(s.flights[0].copies, ways[at%len(ways)]) {
		at++
	}
	return ways[at%len(ways)]
}

// suspectCell notes that the stream's owners have answered through no path. If that lasts while the
// device's own relays work, the two cells may be cut apart, and the mail needs another way.
func (x *Transmitter) suspectCell(s *stream) {
	cell := x.env.CellOf(s.to)
	x.silentCells[cell.Name] = true
	if s.triedAt-s.since >= timers.DetourAfter && x.fresh.Vouched() {
		x.links.Detour(cell)
	}
}

// poll asks the owners what has become of saved letters. An ack comes by itself, unless a relay
// fails on its way back, and the owners may have lost the letters (rule 14).
//
// It goes through the segments a few at a time. The newest is asked about first, since its ack covers the rest.
func (x *Transmitter) poll(s *stream) {
	if !s.hurried {
		s.polls++
	}
	ways := x.ways(s)
	way, rest, cost := ways[s.polls%len(ways)], s.segments, budget.PacketOverhead
	if s.polledUpTo == 0 {
		x.beginOffer(s)
		if newest := s.segmentOf(s.next - 1); slices.Index(rest, newest) >= pollSegments {
			cost += x.offerSegment(s, way, slices.Index(rest, newest), s.delivered)
		}
	}
	first := slices.IndexFunc(rest, func(seg *outSegment) bool { return seg.base >= s.polledUpTo })
	s.triedAt, s.hurried, s.polled, s.polledUpTo = x.env.Now(), false, true, 0
	for i := max(first, 0); i < len(rest) && rest[i].base+1 < s.next; i++ {
		if i == max(first, 0)+pollSegments {
			s.polledUpTo, s.hurried = rest[i].base, true
			break
		}
		cost += x.offerSegment(s, way, i, s.delivered)
	}
	x.endOffer(s, way)
	x.links.Budget().Charge(budget.Background, cost)
}

// rewardPoll lets a poll that brought news pay for two more. So polls are quick while they are of
// use, and otherwise keep to their share of the link.
func (x *Transmitter) rewardPoll(s *stream) {
	if s.polled {
		s.polled = false
		x.links.Budget().Charge(budget.Background, -2*pollBytes)
	}
}

// offer sends the numbers of the uploaded letters after from (rule 15).
func (x *Transmitter) offer(s *stream, p *links.Path, from uint64) (cost int) {
	x.beginOffer(s)
	for i := range s.segments {
		cost += x.offerSegment(s, p, i, from)
	}
	x.endOffer(s, p)
	return cost + budget.PacketOverhead
}

func (x *Transmitter) beginOffer(s *stream) {
	s.nonce = 1 + x.env.Chance.Uint64N(1<<28-1) // four bytes, and too many for a relay to have asked for
}

func (x *Transmitter) offerSegment(s *stream, p *links.Path, i int, from uint64) (cost int) {
	seg := s.segments[i]
	frame := &wire.OldOffer{To: s.to, Unsaved: seg.between(s.confirmed(), s.next-1)}
	frame.Ack, frame.Held = seg.ack, seg.between(from, s.next-1)
	// A mailbox may be full, or have a gap, because saved letters are missing.
	if i < 2 && s.cramped > 0 || s.metGap {
		frame.Held = seg.between(s.delivered, s.next-1)
	}
	ackNeeded := seg.ack.Acked > 0 && i+1 < len(s.segments) && s.segments[i+1].needsAckBefore()
	if frame.Held&^frame.Unsaved != 0 {
		frame.Nonce = s.nonce
	}
	// An ack that comes in answer is one that the owners have.
	seg.wanted, seg.ackShown = [3]wire.Numbers{}, seg.ack.Acked == 0
	if frame.Held == 0 && !ackNeeded {
		return 0
	}
	seg.wantsDue = len(seg.wanted)
	return x.repeat(p, frame)
}

func (x *Transmitter) endOffer(s *stream, p *links.Path) {
	s.via, s.rewindTo = p, s.next
	s.offering = len(s.flights) == 0 && s.confirmed()+1 < s.next
}

// rewind uploads again from letter n.
func (x *Transmitter) rewind(s *stream, n uint64) {
	x.abandonFlights(s, n)
	if n <= s.confirmed() {
		for seat := range s.vouched {
			s.vouched[seat] = min(s.vouched[seat], n-1)
		}
	}
	s.next, s.rewindTo, s.rewoundTo, s.offering, s.refused = n, n, n, false, false
	for _, seg := range s.segments {
		seg.introduced = seg.introduced && seg.end() < n
	}
}

// TakeWant answers an owner that lacks something. Saved letters go again only for two owners:
// one alone is being repaired, or lying.
func (x *Transmitter) TakeWant(p *links.Path, f *wire.OldWant) {
	seg := x.chains.find(f.Segment)
	if seg != nil && seg.wantsDue > 0 {
		seg.wantsDue--
		p.Allow(wantBytes)
	}
	if seg == nil || seg.stream.rewindTo == 0 || len(seg.stream.messages) == 0 || !x.mayUpload() {
		return
	}
	s := seg.stream
	// The owner may have lost the segment, and then needs its ack before anything else.
	if seg.ack.Acked > 0 && !seg.ackShown {
		seg.ackShown = true
		p.Send(&wire.OldOffer{To: s.to, Holding: wire.Holding{Ack: seg.ack}, Opening: x.chains.signedOpening(seg)})
	}
	for _, v := range f.Vouches {
		pair := x.env.Pairs.With(x.env.CellOf(s.to).Relays[v.Seat].Key)
		if seg.wanted[v.Seat] == 0 && pair != nil && pair.CheckOldWant(f, s.nonce, v.Proof) {
			seg.wanted[v.Seat] = f.Letters
		}
	}
	byTwo := seg.wanted[0]&seg.wanted[1] | seg.wanted[2]&(seg.wanted[0]|seg.wanted[1])
	saved, unsaved := byTwo&seg.between(s.delivered, min(s.confirmed(), s.rewindTo-1)), f.Letters&seg.between(s.confirmed(), s.rewindTo-1)
	switch {
	case saved != 0:
		x.rewardPoll(s)
		x.rewind(s, seg.base+uint64(saved.First()))
	case unsaved != 0:
		x.rewind(s, seg.base+uint64(unsaved.First()))
	}
	x.proceed(s)
}

// TakeRefusal takes an owner's reason for not storing a letter. One owner's refusal of a first try
// matters to nobody, so a refusal is believed only once a timeout has borne it out.
func (x *Transmitter) TakeRefusal(f *wire.Refusal) {
	seg := x.chains.find(f.Segment)
	// Without a card the stream sends nothing, so the refusal is of a try that no longer matters.
	if seg == nil || !seg.stream.addressed || f.Reason == wire.None {
		return
	}
	s := seg.stream
	if !s.leftLine {
		s.leftLine, s.leftLineAt = true, x.env.Now()
		x.review(s)
	}
	if f.Reason == wire.Gap {
		s.metGap = s.tries > 0 // the next offer mends it
		return
	}
	if s.tries > 0 {
		x.outbox.explain(s, f.Reason.String())
	}
	if s.tries == 0 && s.cramped == 0 || s.confirmed()+1 >= s.next {
		return
	}
	s.refused, s.cramped = true, max(s.cramped, 1)
	s.overQuota = f.Reason == wire.SenderQuota || f.Reason == wire.MailboxFull
	if s.overQuota || f.Reason == wire.DiskFull {
		s.cramped = crampedLetters
	}
	x.abandonFlights(s, 0)
	x.proceed(s)
}
