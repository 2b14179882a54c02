package pace

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// serveAll is one turn of a loop that serves a window.
func serveAll[T any](turns *Turns[T], w *Window, now time.Duration, peek func(T) (has, small bool), send func(T)) {
	for looks := LooksATurn; ; {
		item, found := turns.Next(w.Room(now), &looks, peek)
		if !found {
			return
		}
		_, small := peek(item)
		w.Serve(small, func() { send(item) })
	}
}

func TestTheLooksForOneLetterDoNotGrowWithTheLine(t *testing.T) {
	for _, streams := range []int{1000, 40_000} {
		var w Window
		var turns Turns[int]
		var flights []Flight
		sent, looks, dearest := make([]bool, streams), 0, 0
		for i := range streams {
			turns.Add(new(Turn[int]), i)
		}
		for turns.Len() > 0 {
			before := looks
			serveAll(&turns, &w, 0, func(i int) (has, small bool) { looks++; return !sent[i], false }, func(i int) {
				sent[i], flights = true, append(flights, w.Launch(1200, 0))
			})
			if dearest = max(dearest, looks-before); len(flights) > 0 {
				w.Abandon(flights[0])
				flights = flights[1:]
			}
		}
		if looks > 5*streams || dearest > 2*int(LooksATurn) || slices.Contains(sent, false) {
			t.Errorf("%d letters took %d looks, and one turn %d", streams, looks, dearest)
		}
	}
}

func TestAnItemThatIsAddedAgainKeepsItsPlace(t *testing.T) {
	var w Window
	var turns Turns[string]
	var first, second Turn[string]
	full := w.Launch(leastWindow, 0)
	turns.Add(&first, "first")
	turns.Add(&second, "second")
	var sent []string
	serve := func() {
		serveAll(&turns, &w, 0, func(string) (bool, bool) { return true, false }, func(name string) {
			sent = append(sent, name)
			w.Launch(2*wire.MaxPart, 0)
		})
	}
	serve()
	turns.Add(&first, "first")
	w.Abandon(full)
	if serve(); !slices.Equal(sent, []string{"first"}) {
		t.Errorf("sent %v", sent)
	}
}
