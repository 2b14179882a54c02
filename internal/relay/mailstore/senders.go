package mailstore

import (
	"bytes"
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Senders tells a device whose mail it may have missed. It lists whole names only.
func (s *Store) Senders(to Address, q *wire.OldSenders) []wire.OldSender {
	var slots []uint32
	for _, m := range s.namesakes[to.Name] {
		if q.Stranded && m.lost() || !q.Stranded && m.address == to {
			for _, slot := range m.slots {
				if from := s.pairAt(slot).from; from.card.Name > q.After && !from.void {
					slots = append(slots, slot)
				}
			}
		}
	}
	slices.SortFunc(slots, func(a, b uint32) int {
		x, y := s.pairAt(a).from.card, s.pairAt(b).from.card
		return cmp.Or(cmp.Compare(x.Name, y.Name), bytes.Compare(x.Key[:], y.Key[:]), cmp.Compare(a, b))
	})
	var items []wire.OldSender
	for _, slot := range slots {
		from := s.pairAt(slot).from.card
		if len(items) == wire.MaxSenders || len(items) >= wire.MaxSenders/2 && items[len(items)-1].From != from.Name {
			break
		}
		item := wire.OldSender{From: from.Name, Key: [8]byte(from.Key[:])}
		if !q.Stranded {
			s.offered(slot, func(h wire.Holding) {
				if h.Acked > 0 {
					item.Segment, item.Acked = h.Segment, h.Acked
				}
			})
		}
		if item.Acked > 0 || q.Stranded && s.streamAt(slot).stranded() {
			items = append(items, item)
		}
	}
	return items
}

// stranded reports whether a lost phone left some of the stream's mail untaken, which the sender's key has not
// sent again and is unlikely to. No other key can: only the lost phone could open what the owners hold.
func (st *Stream) stranded() bool {
	s, from, last := st.to.store, st.from.card, st.segments[len(st.segments)-1]
	if !slices.ContainsFunc(st.segments, func(seg *Segment) bool { return seg.Held() != 0 || seg.TrustedAck().Acked < seg.Acked() }) {
		return false
	}
	for _, m := range s.namesakes[st.to.Name()] {
		if slot, wrote := m.slots[st.from.number]; wrote && m != st.to && (!m.lost() || s.streamAt(slot).hasIndexFrom(last.index)) {
			return false
		}
	}
	away := st.to.aside != nil && s.node.Host.Clock().Wall.Sub(st.to.aside.since) > timers.SenderAway
	return away || s.cards.View(from.Name).Gone(from.KeyID())
}

func (st *Stream) hasIndexFrom(index uint64) bool {
	return st.segments[len(st.segments)-1].index >= index
}
