package mailstore

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/node"
)

// A finished segment soon leaves the memory, and the owners' comparisons. Its ack stays on the disk, for a
// relay that was down and for a sender that was away or restored. Either would bring the letters back.

// A KeptAck is what is left of a segment that has been trimmed.
type KeptAck struct {
	wire.Ack
	ToKey wire.KeyID
}

func (v *KeptAck) Code(c *wire.Coder) {
	wire.Int(c, &v.Acked, wire.MaxSeq)
	c.Fixed(v.Token[:])
	c.Fixed(v.ToKey[:])
}

func keptAckKey(id wire.SegmentID) []byte { return record.Key(node.KeptAckTable, id[:]) }

// KeptAcks is the book in which claims' acks are kept too.
func (s *Store) KeptAcks() *keptacks.Book { return s.keptAcks }

// KeptAck acknowledges nothing unless the segment was trimmed.
func (s *Store) KeptAck(id wire.SegmentID) KeptAck {
	kept := KeptAck{Ack: wire.Ack{Segment: id}}
	record.Get(s.node.Store, keptAckKey(id), &kept)
	return kept
}

func (s *Store) keptAcked(id wire.SegmentID) int { return s.KeptAck(id).Acked }

// retire drops a finished segment, and keeps as much of its ack as counts.
func (seg *Segment) retire() {
	s, st, ack := seg.store(), seg.stream, seg.Ack()
	if st.to.lost() {
		ack = seg.TrustedAck()
	}
	if ack.Acked > s.keptAcked(seg.ID()) {
		s.keepAck(&wire.KeptLetterAck{Ack: ack, From: st.from.card.Key, To: st.to.address.Name, ToKey: st.to.address.Key, At: s.node.Host.Clock().Wall})
	}
	seg.drop()
}

// Recall gives a draft the ack that it had when it was trimmed, so that its letters are not taken again.
func (seg *Segment) Recall(opening *wire.Opening) {
	if !seg.onDisk() {
		seg.TakeAck(opening, seg.store().KeptAck(seg.ID()).Ack)
	}
}
