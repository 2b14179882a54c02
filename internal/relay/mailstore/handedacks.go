package mailstore

import (
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A trimmed segment has no header against which to check its ack. So a new owner keeps that ack once two
// relays of one cell have handed it the same, and until then keeps each one's word apart.

// keepAck stores the row that answers offers, and the one that is handed on.
func (s *Store) keepAck(v *wire.KeptLetterAck) {
	id := v.Ack.Segment
	s.keptAcks.Keep(v.From, keptAckKey(id), &KeptAck{v.Ack, v.ToKey}, v.At)
	s.keptAcks.Keep(v.From, append(keptacks.Prefix(node.NamedAckTable, v.To), id[:]...), v, v.At)
	s.keptAcks.NoteName(v.To)
}

func ackWordKey(id wire.SegmentID, relay roster.Key) []byte {
	return append(record.Key(node.AckWordTable, id[:]), relay[:]...)
}

// TakeKeptAck takes another relay's word for the ack of a segment that it has trimmed.
func (s *Store) TakeKeptAck(relay roster.Key, said wire.KeptLetterAck) {
	n, id, cell := s.node, said.Ack.Segment, s.node.WitnessCell(relay)
	if !n.Owns(said.To) || said.Ack.Acked <= s.keptAcked(id) {
		return
	}
	s.CompareAck(id, said.Ack)
	s.TakeWord(relay, said.Ack)
	if cell == "" || !s.WantsAck(said.At) {
		return
	}
	if now := n.Host.Clock().Wall; said.At.After(now) {
		said.At = now
	}
	prefix := record.Key(node.AckWordTable, id[:])
	var best wire.KeptLetterAck
	n.Store.Scan(prefix, nil, func(key, value []byte) bool {
		var earlier wire.KeptLetterAck
		record.Read(value, &earlier)
		other := roster.Key(key[len(prefix):])
		if both, ok := agreement(said, earlier); ok && other != relay && n.WitnessCell(other) == cell && both.Ack.Acked > best.Ack.Acked {
			best = both
		}
		return true
	})
	if best.Ack.Acked > s.keptAcked(id) {
		s.keepAck(&best)
	}
	if best.Ack.Acked < said.Ack.Acked {
		s.keptAcks.Keep(relay, ackWordKey(id, relay), &said, said.At)
	}
}

// agreement is the lower of two acks that say the same, with the later time, so a liar can cut no ack's life short.
func agreement(low, high wire.KeptLetterAck) (wire.KeptLetterAck, bool) {
	if low.Ack.Acked > high.Ack.Acked {
		low, high = high, low
	}
	if high.At.After(low.At) {
		low.At = high.At
	}
	same := low.From == high.From && low.To == high.To && low.ToKey == high.ToKey
	return low, same && (low.Ack == high.Ack || proof.Advances(low.Ack, high.Ack))
}

// WantsAck reports whether to keep another relay's ack, which was first taken at some time. Acks only
// save repeats, so those must not take the room of new mail.
func (s *Store) WantsAck(at time.Time) bool {
	return !s.keptAcks.Expired(at) && s.node.Store.Room() >= 3*s.limits.DiskReserve
}
