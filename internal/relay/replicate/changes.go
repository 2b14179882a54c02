package replicate

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/mesh"
)

// changes lists the segments that a cellmate may lack since a round last offered them. While
// their link lasts the cellmate has not restarted, so it still has all that it confirmed. Mail
// that is delivered before the next round leaves the list again, and costs the round nothing.
type changes struct {
	segments map[wire.SegmentID]int // with the order in which they last changed; nil while no list is kept
	count    int
}

// begin starts a list, just before all the mail is compared.
func (ch *changes) begin() { *ch = changes{segments: make(map[wire.SegmentID]int)} }

// end gives up the list, so the next round compares all the mail.
func (ch *changes) end() { ch.segments = nil }

func (ch *changes) kept() bool { return ch.segments != nil }

func (ch *changes) note(id wire.SegmentID) {
	if ch.kept() {
		ch.count++
		ch.segments[id] = ch.count
	}
}

func (ch *changes) forget(id wire.SegmentID) { delete(ch.segments, id) }

// takeChanges empties the list, and returns it in order. It may be long, so it is not looked through yet.
func (c *courier) takeChanges() []wire.SegmentID {
	type change struct {
		segment wire.SegmentID
		order   int
	}
	listed := make([]change, 0, len(c.changes.segments))
	for id, order := range c.changes.segments {
		listed = append(listed, change{id, order})
	}
	slices.SortFunc(listed, func(a, b change) int { return cmp.Compare(a.order, b.order) })
	segments := make([]wire.SegmentID, len(listed))
	for i, change := range listed {
		segments[i] = change.segment
	}
	c.changes.begin()
	return segments
}

// SegmentChanged implements mailstore.Observer.
func (r *Replicator) SegmentChanged(id wire.SegmentID) {
	for _, c := range r.mates {
		c.changes.note(id)
	}
}

// SegmentDropped implements mailstore.Observer.
func (r *Replicator) SegmentDropped(id wire.SegmentID) { r.unlist(id) }

// SharingChanged implements mailstore.Observer.
func (r *Replicator) SharingChanged() {
	for _, c := range r.mates {
		c.changes.end()
	}
}

func (r *Replicator) unlist(id wire.SegmentID) {
	for _, c := range r.mates {
		c.changes.forget(id)
	}
}

// SpreadAck tells the cellmates of a recipient's ack. If no letter is left, that is all that they
// need: one that lacks the segment answers with a Want.
func (r *Replicator) SpreadAck(seg *mailstore.Segment, tally *wire.Tally) {
	frame := &wire.OldAcknowledge{Ack: seg.Ack(), Tally: tally}
	for _, c := range r.mates {
		if c.peer.Send(frame) && seg.Held() == 0 {
			c.changes.forget(seg.ID())
		}
	}
}

// TakeAck takes an ack that another owner spreads. It may overtake the segment's first letter.
func (r *Replicator) TakeAck(from *mesh.Contact, f *wire.OldAcknowledge) {
	ack, seg := f.Ack, r.mail.Segment(f.Segment)
	if seg == nil {
		r.mail.RememberAck(ack)
		if from.Link().Backlog() < mesh.MostBacklog {
			from.Send(&wire.OldWant{Segment: ack.Segment})
		}
		return
	}
	if seg.Acknowledge(ack) && seg.Held() == 0 {
		r.unlist(seg.ID()) // the other owner tells the third too
	}
	seg.KeepTally(f)
}

// PeerLacks takes a cellmate's answer to an ack for a segment that it does not have.
func (r *Replicator) PeerLacks(p *mesh.Peer, id wire.SegmentID) {
	if _, ok := r.mail.Peek(id); ok {
		r.couriers[p].changes.note(id)
	}
}
