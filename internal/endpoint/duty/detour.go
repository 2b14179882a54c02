package duty

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/label"
)

// A seat on release 5.0.0 knows of two addresses for a call. It tells only those of its word, and counts only theirs. So a note to
// an address that stands alone names another beside it. That is not enough for a call at three, and such a seat reads the two only
// from a version that is new to it. So her device leads it to a version that nobody has, and back. Later releases pass over both notes.

// besideFor is the address whose word is likeliest to matter to another.
func (s *Set) besideFor(c *call, of string) string {
	if w := s.standing(c); w != nil && w.of != of {
		return w.of
	}
	return append(without(c.addresses(), of), "")[0]
}

// spreadWord follows a word that has come to stand on this device's call.
func (s *Set) spreadWord(c *call, w *word) {
	if c.device != s.self() || len(c.addresses()) <= 2 {
		return
	}
	for _, of := range without(c.addresses(), w.of) {
		if slices.Contains(c.desks, of) && slices.Contains(c.desks, w.of) && !slices.ContainsFunc(c.words, func(w word) bool { return slices.Contains(c.others, w.of) }) {
			continue // it has the two already
		}
		for _, seat := range s.seats([]string{of}) {
			s.detour(c, seat, w.of, 1)
		}
		if w.closed && w.rank == 0 { // its closer runs that release, and says its word again when it hears a repeat
			s.detour(c, w.seat, of, 2)
		}
	}
}

func (s *Set) detour(c *call, seat, beside string, repeats int) {
	if s.outbox.MayKeep(len(c.text), 1+repeats) != nil {
		return
	}
	of := s.cards.AddressOf(seat)
	n, place := s.noteFor(c, of), c.place
	if n.desks, n.beside, n.isDetour = []string{of}, beside, true; n.withheld {
		place = nil
	}
	s.env.Host.Random(n.last[:])
	for range 1 + repeats {
		s.outbox.SendNotice(seat, append(label.Fields{n.field()}, place...)...)
		n.last = c.last
	}
}
