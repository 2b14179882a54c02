package send

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A restored sender may hold mail that its lost store saw delivered long ago. Owners then have no ack of
// that mail, but they have one of a later segment, whose header says which letters came before it.

// The lost store may also have sealed that mail again, for a phone that has since been replaced too. So an endnote
// follows all that is sealed again. It says nothing, but its header lists the old chain's runs, as do those after it.

// runs lists those of the sealed segments, to their end.
func (s *stream) runs() []wire.Run {
	var next wire.Header
	last := s.segments[s.firstUnsealed()-1]
	next.Follow(last.ack.Segment, &last.header, last.count)
	return next.Runs
}

// planEndnote waits for the next turn, since a message may be halfway into the stream.
func (o *Outbox) planEndnote(s *stream, former []wire.Run) {
	resealed := s.resealed
	o.env.Host.After(0, func() {
		if s.resealed != resealed || !s.addressed || o.MayAccept(0, 1) != nil {
			return
		}
		s.segments[len(s.segments)-1].open, s.former = false, former
		o.enterAll([]string{s.to}, reportOf(label.Report{}))
		s.former = nil
	})
}

// TakeForgotten takes such an ack, if a recount is under way.
func (q *Recounter) TakeForgotten(f *wire.OldDelivered) {
	h := &f.Opening.Header
	s := q.streams[h.To]
	if s == nil || s.recount.done {
		return
	}
	owner := q.env.CellOf(s.to).Relays[f.Vouch.Seat].Key
	pair := q.env.Pairs.With(owner)
	if pair == nil || !pair.CheckOldWant(f.Rest(), s.recount.nonce, f.Vouch.Proof) ||
		!proof.Advances(wire.Ack{Token: h.Anchor}, f.Ack) || !proof.CheckHeader(f.Segment, h, q.cards.Own()) {
		return
	}
	if s.recount.drafts {
		q.sealAsBefore(s, f.Segment, f.Opening)
		return
	}
	last := s.lastMoved(f)
	for _, seg := range s.doubtful() {
		last = max(last, lastListed(seg, h.Runs, func(id [4]byte) [4]byte { return id }))
	}
	s.recount.passed[owner] = max(s.recount.passed[owner], min(last, s.left))
}

// lastListed is the segment's last letter that is in some runs, or zero. ListedAs gives the id that its run has there.
func lastListed(doubtful doubtfulSegment, runs []wire.Run, listedAs func([4]byte) [4]byte) (last uint64) {
	seg := doubtful.sealedAs()
	start := seg.header.Start(seg.ack.Segment)
	id := listedAs(start.ID)
	for _, run := range runs {
		if run.ID == id && run.Letters > start.Letters {
			last = max(last, doubtful.reach(int(min(run.Letters-start.Letters, uint64(seg.count)))))
		}
	}
	return last
}

// deliverForgotten marks as delivered the letters that the ack of a later or a retired segment has accounted for.
// It is called just before the stream is sealed again for a replacement. Any sooner, the stream would still be
// sealed to the old key, and could not go on without those letters' own acks. It returns the messages among them that
// are still owed.
func (o *Outbox) deliverForgotten(s *stream, to *card.Card) (spared []pending) {
	if r := s.recount; r != nil && r.forgotten > s.delivered {
		// Claims can be tied only to sealed letters. These never leave, since the chain is about to end.
		if s.firstUnsealed() == 0 && o.chains.sealAll(s, to) != nil {
			return nil
		}
		spared = o.spare(s, r.forgotten)
		o.markDelivered(s, r.forgotten)
		s.restart(r.forgotten) // so that no receipt is awaited for those letters
		o.recounts.deliverClaims(s)
	}
	return spared
}
