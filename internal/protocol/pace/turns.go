package pace

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Turns shares a Window among streams, a letter each, so a photo holds up no other.
type Turns[T any] struct {
	queue []T
	// owed counts the bytes of small letters that have passed a full window. Enough of them would
	// keep it full for good, so a part's worth lets another letter pass too.
	owed int
}

// Add gives an item the last turn.
func (t *Turns[T]) Add(item T) { t.queue = append(t.queue, item) }

// Len counts the items that wait.
func (t *Turns[T]) Len() int { return len(t.queue) }

// TakeWhile removes the first items, for as long as take reports true. It must not remove any itself.
func (t *Turns[T]) TakeWhile(take func(T) bool) {
	for len(t.queue) > 0 && take(t.queue[0]) {
		t.queue = Shift(t.queue)
	}
}

// Serve calls send for each item in turn while the window has room. Peek says whether an item
// has a letter, and whether that may pass a full window. An item with none leaves. If some are left, the
// caller must serve them again at the window's HeldUntil.
func (t *Turns[T]) Serve(w *Window, now time.Duration, peek func(T) (has, small bool), send func(T)) {
	t.ServeSome(math.MaxInt, w, now, peek, send)
}

// ServeSome is Serve for at most so many letters, and returns how many it sent.
func (t *Turns[T]) ServeSome(most int, w *Window, now time.Duration, peek func(T) (has, small bool), send func(T)) (sent int) {
	for passed := 0; sent < most && passed < len(t.queue) && w.openToSmall() && w.HeldUntil() <= now; {
		item := t.queue[0]
		t.queue = Shift(t.queue)
		has, small := peek(item)
		if !has {
			continue
		}
		t.Add(item)
		open, before := w.Open(), w.flying
		passed++
		if !open && !small && t.owed < wire.MaxPart {
			continue
		}
		send(item)
		passed, sent = 0, sent+1
		if size := w.flying - before; !small {
			t.owed = max(t.owed-size, 0)
		} else if !open {
			t.owed = min(t.owed+size, wire.MaxPart)
		}
	}
	return sent
}
