package pace

// Turns shares a Window among conversations, a letter each, so a photo holds up no other.
type Turns[T any] struct{ queue []T }

// Add gives an item the last turn.
func (t *Turns[T]) Add(item T) { t.queue = append(t.queue, item) }

// Len counts the items that wait.
func (t *Turns[T]) Len() int { return len(t.queue) }

// Serve calls send for each item in turn while the window has room. Peek says whether an item
// has a letter, and whether that may pass a full window. An item with none leaves.
func (t *Turns[T]) Serve(w *Window, peek func(T) (has, small bool), send func(T)) {
	for passed := 0; passed < len(t.queue) && w.openToSmall(); {
		item := t.queue[0]
		t.queue = Shift(t.queue)
		has, small := peek(item)
		if !has {
			continue
		}
		t.Add(item)
		if passed++; small || w.open() {
			send(item)
			passed = 0
		}
	}
}
