package admit

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/timers"
)

// A line is the requests that wait for one cell, in start-time fair queueing. Each request moves its
// sender's turn on by its cost, and the earliest turn goes first. A sender that has been quiet starts a
// little ahead of the rest. So whoever sends less than an equal share hardly waits at all.
//
// Busy senders are served in order of arrival, and get equal shares only once a request has waited for
// timers.EqualShares. Equal shares from the start would put all of a brief stall on the busiest sender, who
// would wait many times as long as the stall lasted.
type line struct {
	gate    *Gate
	windows [3]*window // by seat
	home    bool       // it is for this relay's own cell
	queues  byTurn     // those that have requests
	turn    int64      // the latest that has been served
	joined  uint64     // breaks ties in order of arrival

	spareCopies, spareTurns, reports pace.Ration

	// The present or the last spell of overload, in which requests were found waiting.
	slowSince, slowUntil time.Duration
	sharedUntil          time.Duration // busy senders get equal shares until then
}

// A head start, in units, is enough for a look-up and a few texts. A sender that comes with more than that gets the
// shorter one, so that a look-up and a text pass even a crowd that has just begun to flood.
const headStart, burstStart = 6, 4

// repeatsSought is how far into a queue a repeat is looked for. The oldest requests are repeated first.
const repeatsSought = 64

// A queue is one sender's requests for one cell. Uploads keep their order, since an owner takes a letter only behind its after.
// They mostly pass look-ups, which only lead to more work.
type queue struct {
	sender      *Sender
	line        *line
	requests    []request // uploads and offers
	lookups     []request
	sinceLookup int // requests served since the last look-up
	turn        int64
	joined      uint64
	place       int // in the line's heap
}

// passesALookup is how many uploads may pass each look-up.
const passesALookup = 3

func (q *queue) len() int { return len(q.requests) + len(q.lookups) }

// next is the list whose first request goes next.
func (q *queue) next() *[]request {
	if len(q.lookups) > 0 && (len(q.requests) == 0 || q.sinceLookup >= passesALookup) {
		return &q.lookups
	}
	return &q.requests
}

// since is when the next request came.
func (q *queue) since() time.Duration { return (*q.next())[0].at }

func (q *queue) count(r request, sign int) {
	q.sender.queued += sign * r.memory()
	q.line.gate.queued += sign * r.memory()
}

// queueOf finds or makes a sender's queue, and forgets those whose turns no longer matter.
func (l *line) queueOf(s *Sender) *queue {
	s.queues = slices.DeleteFunc(s.queues, func(q *queue) bool {
		return q.len() == 0 && (len(q.line.queues) == 0 || q.turn <= q.line.turn-headStart)
	})
	at := slices.IndexFunc(s.queues, func(q *queue) bool { return q.line == l })
	if at < 0 {
		at, s.queues = len(s.queues), append(s.queues, &queue{sender: s, line: l, turn: l.turn - headStart})
	}
	return s.queues[at]
}

// add queues a request. A repeat takes the place of the one that waits, and so costs nothing more.
func (l *line) add(s *Sender, r request) {
	q := l.queueOf(s)
	q.count(r, 1)
	if at := slices.IndexFunc(q.requests[:min(len(q.requests), repeatsSought)], r.repeats); at >= 0 {
		q.count(q.requests[at], -1)
		r.at = q.requests[at].at
		q.requests[at] = r
		l.gate.node.Counters.Surplus++
		return
	}
	if r.forwarded() {
		q.requests = append(q.requests, r)
	} else {
		q.lookups = append(q.lookups, r)
	}
	if q.len() > burstStart {
		q.turn = max(q.turn, l.turn-burstStart)
	}
	if q.len() == 1 {
		l.joined++
		q.joined = l.joined
		heap.Push(&l.queues, q)
	} else {
		heap.Fix(&l.queues, q.place) // another request may now be its next
	}
}

// take removes a queue's next request.
func (l *line) take(q *queue) request {
	list := q.next()
	r := (*list)[0]
	*list = pace.Shift(*list)
	q.sinceLookup++
	if !r.forwarded() {
		q.sinceLookup = 0
	}
	q.count(r, -1)
	turn := q.turn + int64(r.units())
	if l.gate.node.Host.Now() >= l.sharedUntil {
		turn = min(turn, max(q.turn, l.turn))
	}
	q.turn = turn
	if q.len() == 0 {
		heap.Remove(&l.queues, q.place)
	} else {
		heap.Fix(&l.queues, q.place)
	}
	return r
}

// serve admits requests while the cell has room.
func (l *line) serve() {
	for len(l.queues) > 0 && (l.open() && (!l.rests() || l.queues[0].turn < l.turn) || l.letsQuietPass()) {
		q := l.queues[0]
		l.turn = max(l.turn, q.turn)
		l.admit(q.sender, l.take(q))
	}
}

// A few requests of quiet senders pass full windows. On a slow cell, the next echo may be a large part of a second away.
const (
	spareTurnGap     = time.Second / 20
	spareTurnsAtOnce = 8
)

// letsQuietPass reports whether, in an overload, the first in line has some of its head start left and the ration allows it.
func (l *line) letsQuietPass() bool {
	return l.overloaded() && l.queues[0].turn < l.turn && l.spareTurns.Take(l.gate.node.Host.Now(), spareTurnGap, spareTurnsAtOnce)
}

func (l *line) admit(s *Sender, r request) {
	s.device.Enter(r.frame)
	if r.forwarded() {
		for _, w := range l.windows {
			w.sent(r.units())
		}
	}
}

// open reports whether the cell has room. One relay in three may have none, or a single slow or
// lying one could hold up the cell.
func (l *line) open() bool {
	full, heard := 0, 0
	for _, w := range l.windows {
		if w.responsive() {
			heard++
			if w.full() {
				full++
			}
		}
	}
	return full == 0 || full == 1 && heard == len(l.windows)
}

// A few copies go even to a cell whose relays seem pressed. A disk that stalls for a moment looks the
// same as a queue, and it is just then that a failing relay must still be masked.
const (
	spareCopyGap      = time.Second / 20
	spareCopiesAtOnce = 40
)

// roomForCopy reports whether the cell can take one more copy. It never can while requests wait for it.
func (l *line) roomForCopy() bool {
	pressed := 0
	for _, w := range l.windows {
		if w.pressed() {
			pressed++
		}
	}
	return len(l.queues) == 0 && !l.overloaded() &&
		(pressed < 2 || l.open() && l.spareCopies.Take(l.gate.node.Host.Now(), spareCopyGap, spareCopiesAtOnce))
}

func (l *line) overloaded() bool { return l.gate.node.Host.Now() < l.slowUntil }

// review notes an overload if some request has waited, and tells the senders that wait.
func (l *line) review() {
	n := l.gate.node
	now := n.Host.Now()
	var longest time.Duration
	for _, q := range l.queues {
		longest = max(longest, now-q.since())
	}
	if longest < timers.AdmissionReview {
		return
	}
	if longest >= timers.EqualShares {
		l.sharedUntil = now + timers.OverloadEnds
	}
	if !l.overloaded() {
		l.slowSince = now
	}
	l.slowUntil = now + min(now-l.slowSince+2*timers.AdmissionReview, timers.OverloadEnds)
	if l.home {
		n.NoteOverload(l.slowUntil)
		n.NoteMateLags(slices.ContainsFunc(l.windows[:], (*window).lags))
	}
	l.tellOwners()
	for _, q := range l.queues {
		l.warn(q.sender)
	}
}

// warn tells a sender of an overload. That is expected to last as long again as it has lasted.
func (l *line) warn(s *Sender) {
	if l.overloaded() {
		s.slowDown(l.gate.node.Host.Now() - l.slowSince)
	}
}

// byTurn is a heap.Interface.
type byTurn []*queue

func (h byTurn) Len() int { return len(h) }

func (h byTurn) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.turn != b.turn {
		return a.turn < b.turn
	}
	return cmp.Or(cmp.Compare(a.since(), b.since()), cmp.Compare(a.joined, b.joined)) < 0
}

func (h byTurn) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *byTurn) Push(x any) {
	q := x.(*queue)
	q.place, *h = len(*h), append(*h, q)
}

func (h *byTurn) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return q
}
