package live

import (
	"container/heap"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

const (
	// The runtime's timers stand still while the machine sleeps, so look up now and then.
	longestNap  = 10 * time.Second
	timersATurn = 256

	// A short wait that a timer's call sets is the pause after a slice of work, so it counts from the end of that work.
	longestPause = 100 * time.Millisecond

	// A crowded host has a heartbeat for each link, and waking up costs far more than sending one.
	// So its long timers may ring a little late, together.
	longTimer      = 10 * time.Second
	longTimerSlack = 100 * time.Millisecond
)

// timers holds all pending calls behind one runtime timer.
type timers struct {
	heap    timerHeap
	serial  uint64
	pauses  int // in the heap
	alarm   *time.Timer
	armed   bool
	armedAt time.Duration // when the alarm rings
	ringing bool          // a call is running, and the clock is stopped for it
}

type timer struct {
	of     *timers
	pause  bool // it is too short to wait for a patient host's next round
	index  int  // in the heap; negative once it has left
	due    time.Duration
	serial uint64 // calls that are due together run in the order of their making
	call   func()
}

// After implements host.Host.
func (h *Host) After(d time.Duration, f func()) host.Timer {
	const century = 100 * 365 * 24 * time.Hour
	if h.timers.ringing && d > 0 && d <= longestPause {
		h.clock.resume()
		h.clock.stop(h.Now())
	}
	now := h.Now()
	h.timers.serial++
	t := &timer{of: &h.timers, pause: d < mostPatience, due: now + min(max(d, 0), century), serial: h.timers.serial, call: f}
	if h.config.Crowded && d >= longTimer {
		t.due = t.due.Truncate(longTimerSlack) + longTimerSlack
	}
	if t.pause {
		h.timers.pauses++
	}
	heap.Push(&h.timers.heap, t)
	h.arm(now)
	return t
}

func (t *timer) Stop() {
	if t.index >= 0 {
		if t.pause {
			t.of.pauses--
		}
		heap.Remove(&t.of.heap, t.index)
		t.call = nil
	}
}

func (h *Host) arm(now time.Duration) {
	ts := &h.timers
	if len(ts.heap) == 0 || h.inRound.Load() || ts.armed && ts.armedAt <= ts.heap[0].due {
		return
	}
	wait := min(ts.heap[0].due-now, longestNap)
	ts.armed, ts.armedAt = true, now+wait
	if ts.alarm == nil {
		ts.alarm = time.AfterFunc(wait, func() {
			growStack(0)
			h.Do(func() {
				ts.armed = false
				h.ring()
			})
		})
	} else {
		ts.alarm.Reset(wait)
	}
}

// ring runs what is due. A call made meanwhile waits for another turn, however short its delay.
func (h *Host) ring() {
	ts := &h.timers
	now, newest := h.Now(), ts.serial
	for range timersATurn {
		if len(ts.heap) == 0 || ts.heap[0].due > now || ts.heap[0].serial > newest || h.stopped.Load() {
			break
		}
		call := ts.heap[0].call
		ts.heap[0].Stop()
		h.clock.stop(h.Now())
		ts.ringing = true
		call()
		ts.ringing = false
		h.clock.resume()
	}
	h.arm(h.Now())
}

func (ts *timers) stop() {
	if ts.alarm != nil {
		ts.alarm.Stop()
	}
}

type timerHeap []*timer

func (q timerHeap) Len() int { return len(q) }

func (q timerHeap) Less(i, j int) bool {
	return q[i].due < q[j].due || q[i].due == q[j].due && q[i].serial < q[j].serial
}

func (q timerHeap) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *timerHeap) Push(x any) {
	t := x.(*timer)
	t.index = len(*q)
	*q = append(*q, t)
}

func (q *timerHeap) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q, t.index = nil, (*q)[:last], -1
	return t
}
