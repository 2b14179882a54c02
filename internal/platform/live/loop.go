package live

import (
	"fmt"
	"runtime/debug"
)

const laterRounds = 64 // of calls that queue further calls, before the loop is let go

// enter begins a turn, unless the host has stopped.
func (h *Host) enter() bool {
	if !h.loop.TryLock() {
		h.waiting.Add(1)
		h.loop.Lock()
		h.waiting.Add(-1)
	}
	if h.stopped.Load() {
		h.loop.Unlock()
		return false
	}
	return true
}

// leave ends a turn, and then writes what it queued.
func (h *Host) leave() {
	h.complete()
	var room [32]*link
	dirty := room[:0]
	if !h.inRound.Load() {
		dirty = h.takeDirty(dirty)
	}
	h.loop.Unlock()
	for _, l := range dirty {
		l.flush()
	}
}

// complete does what a turn has left behind.
func (h *Host) complete() {
	h.runLater()
	h.trimBuffers()
}

// takeDirty appends the links that the caller must flush.
func (h *Host) takeDirty(dirty []*link) []*link {
	for _, l := range h.dirty {
		l.dirty = false
	}
	dirty = append(dirty, h.dirty...)
	clear(h.dirty)
	h.dirty = h.dirty[:0]
	return dirty
}

// contended reports whether others may be waiting for a turn.
func (h *Host) contended() bool { return h.waiting.Load() > 0 || h.inRound.Load() }

// Do runs f on the loop and waits for it. It reports false, without running f, once the host has
// stopped; no turn is in progress then, and none will be.
func (h *Host) Do(f func()) bool {
	if !h.enter() {
		return false
	}
	defer endOnPanic()
	f()
	h.leave()
	return true
}

// endOnPanic moves a panic to a goroutine where nobody can recover it, as net/http would for a handler. The loop
// would then stay locked for good, and unlocking it would go on from half a turn.
func endOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// Later runs f when the present callback has returned, in call order. Call it on the loop.
func (h *Host) Later(f func()) { h.later = append(h.later, f) }

func (h *Host) runLater() {
	for round := 0; len(h.later) > 0 && !h.stopped.Load(); round++ {
		if round == laterRounds {
			go h.Do(func() {})
			return
		}
		n := len(h.later)
		for i := 0; i < n && !h.stopped.Load(); i++ {
			h.later[i]()
		}
		rest := copy(h.later, h.later[n:])
		clear(h.later[rest:])
		h.later = h.later[:rest]
	}
}
