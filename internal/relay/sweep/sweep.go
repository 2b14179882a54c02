// Package sweep goes through long lists a little at a time, while their items come and go. Senders decide how many
// claims and files a relay has, so no list of those is searched, and none is gone through in one turn of the loop (rule 26).
package sweep

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/timers"
)

// ATurn is how many items a sweep visits in one turn of the loop.
const ATurn = 256

// An Item has a number, which is higher than those of all that came before it.
type Item interface{ Order() uint64 }

// A Line is some items, in their order.
type Line[T Item] []T

// From is the part of the line that does not come before an order.
func (l Line[T]) From(order uint64) Line[T] {
	at, _ := slices.BinarySearchFunc(l, order, func(item T, order uint64) int { return cmp.Compare(item.Order(), order) })
	return l[at:]
}

// Without takes out an item that is there. Most go in the order in which they came, and then no other moves.
func (l Line[T]) Without(item T) Line[T] {
	at := len(l) - len(l.From(item.Order()))
	if at >= len(l)/2 {
		return slices.Delete(l, at, at+1)
	}
	copy(l[1:], l[:at])
	clear(l[:1])
	return l[1:]
}

// Now is the line as it stands.
func (l *Line[T]) Now() Line[T] { return *l }

// An Index has a line under each key, and none that is empty.
type Index[K comparable, T Item] map[K]Line[T]

// Of returns a key's line, which is good until an item comes or goes.
func (x Index[K, T]) Of(key K) Line[T] { return x[key] }

// At is Of for a sweep.
func (x Index[K, T]) At(key K) func() Line[T] { return func() Line[T] { return x[key] } }

// Add takes the newest item.
func (x Index[K, T]) Add(key K, item T) { x[key] = append(x[key], item) }

// Remove takes out an item that is there.
func (x Index[K, T]) Remove(key K, item T) {
	x[key] = x[key].Without(item)
	if len(x[key]) == 0 {
		delete(x, key)
	}
}

// A Sweep visits the items of a line.
type Sweep[T Item] struct {
	// Job names what it does, and to which line. A job that is under way is done once more, instead of beginning another.
	Job   any
	Line  func() Line[T]
	Visit func(T)
	Done  func() // may be nil

	next  uint64 // the order at which it goes on
	again bool
}

// A Sweeper runs sweeps, which take turns.
type Sweeper[T Item] struct {
	host    host.Host
	byJob   map[any]*Sweep[T]
	waiting []*Sweep[T]
	turn    host.Alarm
}

// New returns an idle Sweeper.
func New[T Item](h host.Host) *Sweeper[T] {
	return &Sweeper[T]{host: h, byJob: make(map[any]*Sweep[T])}
}

// Busy reports whether a job is under way.
func (all *Sweeper[T]) Busy(job any) bool { return all.byJob[job] != nil }

// Start visits some items at once, and the rest in later turns.
func (all *Sweeper[T]) Start(s Sweep[T], atOnce int) {
	if running := all.byJob[s.Job]; running != nil {
		running.again = true
		return
	}
	all.byJob[s.Job] = &s
	all.goOn(&s, atOnce)
}

func (all *Sweeper[T]) goOn(s *Sweep[T], most int) {
	for range most {
		rest := s.Line().From(s.next)
		switch {
		case len(rest) > 0:
			s.next = rest[0].Order() + 1
			s.Visit(rest[0])
		case s.again:
			s.next, s.again = 0, false
		default:
			delete(all.byJob, s.Job)
			if s.Done != nil {
				s.Done()
			}
			return
		}
	}
	all.waiting = append(all.waiting, s)
	all.goOnLater()
}

func (all *Sweeper[T]) goOnLater() {
	all.turn.NoLater(all.host, all.host.Now()+timers.Breather, func() {
		s := all.waiting[0]
		all.waiting = pace.Shift(all.waiting)
		all.goOn(s, ATurn)
		if len(all.waiting) > 0 {
			all.goOnLater()
		}
	})
}
