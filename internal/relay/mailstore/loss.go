package mailstore

import (
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// Owners take every true ack, or they could never agree. But of a lost phone's they tell the sender
// only what counts (see keptacks), so that the rest goes to the replacement.

// A counted is stored for a segment whose ack has risen since its recipient lost the name.
type counted struct {
	acked int
	words keptacks.Words
}

func (v *counted) Code(c *wire.Coder) {
	wire.Int(c, &v.acked, wire.MaxSeq)
	if c.More() {
		v.words.Code(c)
	}
}

func trustedAckKey(id wire.SegmentID) []byte { return record.Key(node.TrustedAckTable, id[:]) }

func (seg *Segment) trustedAckKey() []byte { return trustedAckKey(seg.ID()) }

// noteAckAfterLoss comes before a segment takes a new ack.
func (seg *Segment) noteAckAfterLoss() {
	if seg.stream.to.lost() && seg.disk().Get(seg.trustedAckKey()) == nil {
		record.Put(seg.disk(), seg.trustedAckKey(), &counted{acked: max(seg.holding.Acked, seg.store().keptAcked(seg.ID()))})
	}
}

// TakeWord follows an ack that another relay has offered, and so counts. This relay must have taken it first.
func (s *Store) TakeWord(relay roster.Key, ack wire.Ack) {
	var before counted
	own, stored := s.Peek(ack.Segment)
	if !stored || !own.Lost || !record.Get(s.node.Store, trustedAckKey(ack.Segment), &before) || min(ack.Acked, own.Acked) <= before.acked {
		return
	}
	if agreed, isNew := before.words.Add(s.node, relay, min(ack.Acked, own.Acked)); isNew {
		before.acked = max(before.acked, agreed)
		record.Put(s.node.Store, trustedAckKey(ack.Segment), &before)
	}
}

// TrustedAck is as much of the segment's ack as counts, if its recipient has lost the name.
func (seg *Segment) TrustedAck() wire.Ack { return seg.store().beforeLoss(seg.holding.Ack) }

func (s *Store) beforeLoss(ack wire.Ack) wire.Ack {
	var before counted
	if record.Get(s.node.Store, trustedAckKey(ack.Segment), &before) && before.acked < ack.Acked {
		ack.Acked, ack.Token = before.acked, proof.Rewind(ack.Token, ack.Acked, before.acked)
	}
	return ack
}
