package relay

import (
	"iter"
	"time"

	"tideline.example/driftwood/internal/host"
	"tideline.example/driftwood/internal/pace"
	"tideline.example/driftwood/internal/wire"
)

// A relay keeps a mark for every pair of devices that has ever written, and nearly all of those
// lanes have nothing else. Such a lane rests: it becomes a value with no pointers, which the
// collector never reads, and is woken when it is needed.
//
// A pointer to a lane or a conversation may therefore go stale between turns, but only once no
// letter is left. A feed may keep one, since it cares only for letters. A round keeps ids.

const (
	restAfter  = time.Second // so that a busy pair is not woken for each letter
	restsATurn = 256
)

// A laneID names a lane by the numbers of its sender and its mailbox.
type laneID struct{ from, to uint32 }

// A restingLane is its one conversation. Which that follows no longer matters, since its first
// letter is acknowledged.
type restingLane struct {
	mark  wire.Mark
	index uint64
}

type resting struct {
	lanes map[laneID]restingLane
	convs map[wire.ConvID]laneID
	queue []drowsy
	alarm host.Alarm
}

type drowsy struct {
	lane   *lane
	restAt time.Duration
}

func (k laneKey) id() laneID { return laneID{k.from.number, k.to.number} }

func (r *Relay) keyOf(id laneID) laneKey {
	return laneKey{r.senderNumbers.items[id.from], r.mailboxNumbers.items[id.to]}
}

// idle reports whether a restingLane can say all that there is to say.
func (l *lane) idle() bool {
	return l.letters == 0 && len(l.convs) == 1 && l.convs[0].Acked > 0 && !l.convs[0].spare && !l.forged
}

// restSoon follows whatever may have left a lane idle.
func (r *Relay) restSoon(l *lane) {
	if l.idle() && !l.drowsy {
		l.drowsy = true
		restAt := r.host.Now() + restAfter
		if r.resting.queue = append(r.resting.queue, drowsy{l, restAt}); !r.resting.alarm.IsSet() {
			r.resting.alarm.Set(r.host, restAt, r.restDrowsy)
		}
	}
}

func (r *Relay) restDrowsy() {
	rs, now := &r.resting, r.host.Now()
	for budget := restsATurn; len(rs.queue) > 0; budget-- {
		next := rs.queue[0]
		if next.restAt > now || budget == 0 {
			wait := breather
			if next.restAt > now {
				wait = restAfter / 4
			}
			rs.alarm.Set(r.host, now+wait, r.restDrowsy)
			return
		}
		rs.queue, next.lane.drowsy = pace.Shift(rs.queue), false
		r.restIfIdle(next.lane)
	}
}

func (r *Relay) restIfIdle(l *lane) {
	if !l.idle() {
		return
	}
	c := l.convs[0]
	r.resting.lanes[l.id()], r.resting.convs[c.Conv] = restingLane{c.Mark, c.index}, l.id()
	r.unlink(c)
}

// lane returns nil if the pair has none, and wakes one that rests.
func (r *Relay) lane(id laneID) *lane {
	if l := r.lanes[id]; l != nil {
		return l
	}
	rested, ok := r.resting.lanes[id]
	if !ok {
		return nil
	}
	delete(r.resting.lanes, id)
	delete(r.resting.convs, rested.mark.Conv)
	l := newLane(r.keyOf(id))
	r.link(l.newConv(conv{Holding: wire.Holding{Mark: rested.mark}, index: rested.index}))
	r.restSoon(l)
	return l
}

// conv returns nil for a conversation that is not stored, and wakes one that rests.
func (r *Relay) conv(id wire.ConvID) *conv {
	if c := r.convs[id]; c != nil {
		return c
	}
	if lane, ok := r.resting.convs[id]; ok {
		return r.lane(lane).convs[0]
	}
	return nil
}

// A glimpse is what a round needs to know of a conversation. A round may look at them all, so
// it wakes none to do so.
type glimpse struct {
	wire.Holding
	laneKey
	bytes int64
	spare bool
}

func (r *Relay) glimpse(id wire.ConvID) (g glimpse, stored bool) {
	if c := r.convs[id]; c != nil {
		return glimpse{c.Holding, c.lane.laneKey, c.bytes, c.spare}, true
	}
	lane, stored := r.resting.convs[id]
	if stored {
		g.Mark, g.laneKey = r.resting.lanes[lane].mark, r.keyOf(lane)
	}
	return g, stored
}

// offered visits a stored lane's conversations in the order in which to hand them on.
func (r *Relay) offered(id laneID) iter.Seq[wire.Holding] {
	return func(visit func(wire.Holding) bool) {
		if rested, ok := r.resting.lanes[id]; ok {
			visit(wire.Holding{Mark: rested.mark})
			return
		}
		for _, c := range r.lanes[id].convs {
			if !c.spare && !visit(c.Holding) {
				return
			}
		}
	}
}

// A numbering lets what has no pointers refer to items. A number is used again once it is free.
type numbering[T any] struct {
	items []*T
	free  []uint32
}

func (n *numbering[T]) add(item *T) (number uint32) {
	last := len(n.free) - 1
	if last < 0 {
		n.items = append(n.items, item)
		return uint32(len(n.items) - 1)
	}
	number, n.free = n.free[last], n.free[:last]
	n.items[number] = item
	return number
}

func (n *numbering[T]) remove(number uint32) { n.items[number], n.free = nil, append(n.free, number) }
