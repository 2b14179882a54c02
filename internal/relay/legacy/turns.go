package legacy

import (
	"cmp"
	"math"
	"slices"

	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/roster"
)

// A waitingSegment is one with letters, as far as their order depends on it.
type waitingSegment struct {
	segmentRow
	id      old.Segment
	serial  uint64 // of its sender's card
	sameRun bool
	letters []waitingLetter

	crowded bool // its index is the least that it could be, so it says nothing of the time
}

type waitingLetter struct {
	number int
	date   wire.Date
	id     wire.ShortID
}

// A queue is one name's segments for one mailbox.
type queue []*waitingSegment

// noteTurns takes the row of a sender's card.
func (c *conversion) noteTurns(key, _ []byte) {
	name := string(key[1+len(roster.Key{}):])
	queues := make(map[mailbox.Address]queue)
	for _, seg := range c.waiting[name] {
		to := mailbox.Address{Name: seg.to, Key: seg.toKey}
		queues[to] = append(queues[to], seg)
	}
	delete(c.waiting, name)
	for _, q := range queues {
		if len(q) > 1 {
			c.findCrowded(q)
			for _, ack := range q.turns() {
				keepAck(c.into, ack)
			}
		}
	}
}

func (c *conversion) findCrowded(q queue) {
	for _, seg := range q {
		var prev segmentRow
		seg.crowded = seg.prevLast > 0 && record.Get(c.from, record.Key(segmentTable, seg.prev[:]), &prev) && seg.index == prev.index+1
	}
}

// turns is empty if the letters' dates give their order.
func (q queue) turns() []wire.LegacyAck {
	slices.SortStableFunc(q, func(a, b *waitingSegment) int { return cmp.Compare(a.index, b.index) })
	if order := q.inOrder(nil); !order.isByDate() {
		return order.list(func(*waitingSegment, int) old.TurnProof { return old.Certain })
	}
	for _, suspect := range q.suspects() {
		if order := q.inOrder(suspect); !order.isByDate() {
			return order.list(func(seg *waitingSegment, number int) old.TurnProof {
				if seg == suspect && number == 1 {
					return old.IfMarked
				}
				return old.IfAnotherIsMarked
			})
		}
	}
	return nil
}

// inOrder sorts a queue that is sorted by index, as the old relays would have delivered it. A former key's mail
// comes first, and then a chain that the recipient has begun. A restored segment, if given, comes last of its key's.
func (q queue) inOrder(restored *waitingSegment) queue {
	began := make(map[old.Segment]uint64, len(q))
	for _, seg := range q {
		switch {
		case seg == restored:
			began[seg.id] = math.MaxUint64
		case seg.acked > 0:
		case seg.crowded:
			began[seg.id] = max(began[seg.prev], seg.arrived)
		default:
			began[seg.id] = max(began[seg.prev], seg.arrived, seg.index)
		}
	}
	// A card whose enroller was disowned may have lost its serial.
	bySerial := !slices.ContainsFunc(q, func(seg *waitingSegment) bool { return seg.serial == 0 })
	return slices.SortedStableFunc(slices.Values(q), func(a, b *waitingSegment) int {
		if bySerial && a.serial != b.serial {
			return cmp.Compare(a.serial, b.serial)
		}
		return cmp.Compare(began[a.id], began[b.id])
	})
}

// suspects lists the segments that begin a chain or a branch at a start of their sender, whose clock may have been
// behind even its own last segment.
func (q queue) suspects() queue {
	branches, last := make(map[old.Segment]int), make(map[old.Segment]int)
	for _, seg := range q {
		branches[seg.prev]++
		last[seg.id] = seg.letters[len(seg.letters)-1].number
	}
	return slices.DeleteFunc(slices.Clone(q), func(seg *waitingSegment) bool {
		goesOn := branches[seg.prev] == 1 && last[seg.prev] == seg.prevLast
		return goesOn || !seg.crowded || seg.sameRun || seg.acked > 0 || seg.arrived > 0
	})
}

func (q queue) isByDate() bool {
	for i := 1; i < len(q); i++ {
		if q[i].letters[0].date <= q[i-1].letters[len(q[i-1].letters)-1].date {
			return false
		}
	}
	return true
}

func (q queue) list(proof func(seg *waitingSegment, number int) old.TurnProof) (acks []wire.LegacyAck) {
	var before wire.ShortID
	for _, seg := range q {
		for _, l := range seg.letters {
			turn := old.Turn{After: before, Proof: proof(seg, l.number)}
			acks, before = append(acks, turn.Ack(seg.to, old.Place{Segment: seg.id, Number: l.number})), l.id
		}
	}
	return acks
}
