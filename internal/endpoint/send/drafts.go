package send

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A backup may hold mail that had no card yet, and so only drafts. The lost store may have sealed those to a phone
// that has since been replaced. So the owners are first asked what earlier phones took from this device. If a header
// shows that it was one of these drafts, they are sealed in the same way again, and an ordinary recount follows.

// draftsInDoubt reports whether the stream begins with a backup's draft, and the name may have had another phone.
func (q *Recounter) draftsInDoubt(s *stream) bool {
	if s.firstUnsealed() > 0 || len(s.retired) > 0 || len(s.messages) == 0 || s.messages[0].Last > min(s.backedUp, s.left) {
		return false
	}
	v := q.cards.View(s.to)
	return v.Holder != nil && (v.Serial > 1 || len(v.EndedKeys()) > 0)
}

// standIn is offered for the drafts, which have no ids. No owner has it, so each shows its last acks instead. It has
// no anchor, by which the entry relay knows to add their recipients' cards.
func (q *Recounter) standIn(s *stream) *retiredSegment {
	seg := &retiredSegment{outSegment: outSegment{stream: s, count: 1}, carried: []uint64{s.messages[0].pos}}
	q.env.Host.Random(seg.ack.Segment[:])
	return seg
}

// sealAsBefore takes a header of this device's own, with its recipient's card. One owner's word is enough,
// since nothing is delivered on it.
func (q *Recounter) sealAsBefore(s *stream, id wire.SegmentID, shown *wire.Opening) {
	former, err := card.Parse(shown.Card)
	if err != nil || !q.draftsInDoubt(s) || former.Name != s.to || former.KeyID() != shown.Header.ToKey || former.Verify(q.env.Roster()) != nil {
		return
	}
	// No owner would answer a recount for a key that still has the name.
	if v := q.cards.View(s.to); v.Holds(former.KeyID()) || !v.Ended(former.KeyID()) && (former.Serial == 0 || former.Serial >= v.Serial) {
		return
	}
	first := s.sealing(0, former)
	first.run(q.env.Identity)
	began := func(run wire.Run) bool { return run.ID == first.header.Start(first.id).ID }
	if first.err != nil || first.id != id && !slices.ContainsFunc(shown.Header.Runs, began) {
		return
	}
	q.forget(s)
	_ = q.chains.sealAll(s, former) // the card has just served for the first
	q.ended(s.to)
}
