package mailstore

import (
	"cmp"
	"math"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A name's mail forks when its sender is restored or replaced, and the recipient cannot see the
// order of two chains. An owner can, and tells it which mail has to come first.

// Behind reports whether this relay holds mail from the same name that was sent before the
// segment, and that the segment does not follow from.
func (seg *Segment) Behind() bool {
	st := seg.stream
	at := slices.Index(st.segments, seg)
	if st.letters > int64(seg.holding.Held.Len()) && seg.forksFromWaiting() {
		return true
	}
	// Once the recipient has gone on to this key, waiting again would gain nothing.
	return at == 0 && st.to.waitsFromFormerKey(st.from.card.Name, [8]byte(st.from.card.Key[:]), st.from.card.Serial, nil)
}

func (seg *Segment) forksFromWaiting() bool {
	ancestors := make(map[*Segment]int) // with the last letter of each that the segment follows
	for prev, last := seg.Previous(); prev != nil; prev, last = prev.Previous() {
		ancestors[prev] = last
	}
	began, own, overtaken := seg.stream.beginnings(), seg.stream.chainFrom(seg.ID()), false
	passed := seg.stream.passedDate()
	for _, other := range slices.Backward(seg.stream.segments) {
		last, isAncestor := ancestors[other]
		switch {
		case other.holding.Held == 0:
			overtaken = overtaken || other.index < seg.index // what still waits below it has been passed already
		case overtaken || own[other.ID()] || other.holding.Acked == 0 && began[other] < passed:
		case isAncestor && other.holding.Held.Last() > last, !isAncestor && began[other] < began[seg]:
			return true
		}
	}
	return false
}

// beginnings dates a stream's segments. An index is a time in seconds, except that it is always
// above its predecessor's, so in a burst it runs ahead. Such a segment is dated like its predecessor,
// and a chain that the recipient has begun comes before all others. See also arrival.go.
func (st *Stream) beginnings() map[*Segment]uint64 {
	began := make(map[*Segment]uint64, len(st.segments))
	for _, seg := range st.segments {
		began[seg] = seg.beginning(began)
	}
	return began
}

func (seg *Segment) beginning(began map[*Segment]uint64) uint64 {
	switch prev, _ := seg.Previous(); {
	case seg.holding.Acked > 0:
		return 0
	case prev != nil && seg.index == prev.index+1:
		return max(began[prev], seg.arrived)
	default:
		return max(began[prev], seg.arrived, seg.index)
	}
}

// chainFrom is some segments, and all that wait for their letters. One that branches off at an acknowledged
// letter does not: a restored sender began it, and it can be taken while the rest of its predecessor is stuck.
func (st *Stream) chainFrom(firsts ...wire.SegmentID) map[wire.SegmentID]bool {
	chain := make(map[wire.SegmentID]bool)
	for _, id := range firsts {
		chain[id] = true
	}
	for _, seg := range st.segments {
		if seg.prevLast == 0 || !chain[seg.prev] {
			continue
		}
		if prev, last := seg.Previous(); prev == nil || last > prev.holding.Acked {
			chain[seg.ID()] = true
		}
	}
	return chain
}

// HoldsEarlier answers a recipient's question about its mailbox.
func (s *Store) HoldsEarlier(to Address, q *wire.AskEarlier) bool {
	m := s.mailboxes[to]
	if m == nil {
		return false
	}
	for _, from := range s.namedSenders[q.From] {
		if st := m.holdingFrom(from); st != nil && [8]byte(from.card.Key[:]) == q.FromKey && st.waitsBefore(q) {
			return true
		}
	}
	return m.waitsFromFormerKey(q.From, q.FromKey, q.Serial, q.Later)
}

// LastFromFormerKeys finds the last segment from each other key that has borne the name in question,
// if all that key's mail is acknowledged.
func (s *Store) LastFromFormerKeys(to Address, q *wire.AskEarlier) (last []*Segment) {
	m := s.mailboxes[to]
	if m == nil {
		return nil
	}
	for _, from := range s.namedSenders[q.From] {
		slot, ok := m.slots[from.number]
		if !ok || from.void || [8]byte(from.card.Key[:]) == q.FromKey {
			continue
		}
		if st := s.streamAt(slot); st.letters == 0 {
			last = append(last, st.segments[len(st.segments)-1])
		}
	}
	return last
}

func (st *Stream) waitsBefore(q *wire.AskEarlier) bool {
	began, own, when := st.beginnings(), st.chainFrom(append(slices.Clip(q.Later), q.Segment)...), q.Index
	for _, seg := range st.segments {
		if seg.ID() == q.Segment {
			when = began[seg]
			if q.Marked && when < seg.index && seg.arrived == 0 {
				when = math.MaxUint64 // the restored sender's clock is behind, so its index says nothing
			}
		}
	}
	return slices.ContainsFunc(st.segments, func(seg *Segment) bool {
		order := cmp.Compare(began[seg], when)
		if order == 0 && seg.holding.Acked > 0 {
			order = cmp.Compare(seg.index, q.Index)
		}
		return seg.holding.Held != 0 && !own[seg.ID()] && (order < 0 || order == 0 && q.Marked)
	})
}

// waitsFromFormerKey reports whether mail waits from a key that bore the name before the given one.
// The key that holds the name now is the last. Others go by their cards' serials or, if a disowning has taken one
// of those, by the name's records. Chains that the recipient will take later do not count.
func (m *Mailbox) waitsFromFormerKey(name string, key [8]byte, serial uint64, later []wire.SegmentID) bool {
	return slices.ContainsFunc(m.store.namedSenders[name], func(from *sender) bool {
		if [8]byte(from.card.Key[:]) == key || !m.holdingFrom(from).waitsBesides(later) {
			return false
		}
		if from.void { // it may yet be adopted, unless it took the name from this very key, as a thief's does
			return !m.store.cards.CameAfter(from.card, key)
		}
		current := m.store.cards.View(name).Holder
		if current != nil && current.Key == from.card.Key {
			return false
		}
		if current != nil && [8]byte(current.Key[:]) == key {
			return true
		}
		if serial == 0 || from.card.Serial == 0 {
			if follows, known := m.store.cards.Follows(name, key, [8]byte(from.card.Key[:])); known {
				return follows
			}
		}
		return from.card.Serial < serial
	})
}

// waitsBesides reports whether a stream, which may be nil, has letters outside some chains.
func (st *Stream) waitsBesides(firsts []wire.SegmentID) bool {
	if st == nil || len(firsts) == 0 {
		return st != nil
	}
	chains := st.chainFrom(firsts...)
	return slices.ContainsFunc(st.segments, func(seg *Segment) bool { return seg.Held() != 0 && !chains[seg.ID()] })
}

// holdingFrom returns nil unless the sender has mail here. Void mail counts: a recipient that is a
// roster behind would take it, and so would any once it is adopted.
func (m *Mailbox) holdingFrom(from *sender) *Stream {
	slot, ok := m.slots[from.number]
	if !ok {
		return nil
	}
	if st := m.store.awakeAt(slot); st != nil && st.letters > 0 {
		return st
	}
	return nil
}
