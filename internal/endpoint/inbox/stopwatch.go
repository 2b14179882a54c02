package inbox

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A stopwatch times a wait that adds up over a phone's wakes, which may all be short. It runs only while it is
// ticked at every timers.HoldLook, so it needs no pause, and does not count a sleep.
type stopwatch struct {
	env      *env.Env
	key      []byte
	spent    time.Duration
	stored   time.Duration
	tickedAt time.Duration // or zero
	loaded   time.Duration // what earlier wakes had spent
	waiter   wire.Date     // of the latest letter that has waited, or of the roster under which the mailbox has
}

type storedWait struct {
	spent  time.Duration
	waiter wire.Date
}

func (w *storedWait) Code(c *wire.Coder) {
	wire.Int(c, &w.spent, math.MaxInt64)
	w.waiter.Code(c)
}

func loadStopwatch(env *env.Env, key []byte) *stopwatch {
	var stored storedWait
	record.Get(env.Store, key, &stored)
	return &stopwatch{env: env, key: key, spent: stored.spent, stored: stored.spent, loaded: stored.spent, waiter: stored.waiter}
}

// tick returns the time so far. It stores each second before it is spent, or shorter runs would never add up.
func (w *stopwatch) tick() time.Duration {
	now := w.env.Now()
	if step := now - w.tickedAt; w.tickedAt != 0 && step <= 4*timers.HoldLook {
		w.spent += step
	}
	w.tickedAt = now
	if w.spent >= w.stored {
		w.store(w.spent + time.Second)
		w.env.Store.Sync(func() {})
	}
	return w.spent
}

func (w *stopwatch) store(spent time.Duration) {
	w.stored = spent
	record.Put(w.env.Store, w.key, &storedWait{spent, w.waiter})
}

// putDown gives back what tick has stored ahead, for a wait that is let go in good order. Even the shortest counts for one look.
func (w *stopwatch) putDown() {
	if spent := max(w.spent, w.loaded+timers.HoldLook); w.stored > spent {
		w.store(spent)
	}
}

// credit takes some time off.
func (w *stopwatch) credit(d time.Duration) {
	w.spent = max(w.spent-d, 0)
	if w.stored > w.spent+time.Second {
		w.store(w.spent + time.Second)
	}
}

// rewind forgets the time since the stopwatch was loaded.
func (w *stopwatch) rewind() {
	if w.loaded == 0 {
		w.reset()
	} else if w.stored > w.loaded {
		w.spent, w.tickedAt = w.loaded, 0
		w.store(w.loaded)
	}
}

func (w *stopwatch) reset() {
	if w.stored > 0 {
		w.env.Store.Delete(w.key)
	}
	*w = stopwatch{env: w.env, key: w.key}
}
