package bulk

import (
	"container/heap"
	"slices"
)

// A ticket is a transfer's part in a line.
type ticket struct {
	number uint64 // by when it joined
	place  int
}

func (t *ticket) held() *ticket { return t }

// A waiter is a transfer that knows its turn.
type waiter[T any] interface {
	comparable
	held() *ticket
	compare(T) int
}

// A line is a heap of transfers, so it costs the same to join or leave however long it is.
type line[T waiter[T]] []T

func (l line[T]) Len() int           { return len(l) }
func (l line[T]) Less(i, j int) bool { return l[i].compare(l[j]) < 0 }
func (l line[T]) Swap(i, j int)      { l[i], l[j], l[i].held().place, l[j].held().place = l[j], l[i], j, i }
func (l *line[T]) Push(t any)        { t.(T).held().place, *l = len(*l), append(*l, t.(T)) }

func (l *line[T]) Pop() any {
	last := len(*l) - 1
	t := (*l)[last]
	*l = slices.Delete(*l, last, last+1)
	return t
}

func (l line[T]) has(t T) bool { return t.held().place < len(l) && l[t.held().place] == t }

// fix follows a change in a transfer's turn.
func (l *line[T]) fix(t T) {
	if l.has(t) {
		heap.Fix(l, t.held().place)
	}
}

// remove reports whether the transfer was in the line.
func (l *line[T]) remove(t T) (was bool) {
	if was = l.has(t); was {
		heap.Remove(l, t.held().place)
	}
	return was
}
