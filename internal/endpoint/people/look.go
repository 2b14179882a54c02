package people

import (
	"errors"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/address"
)

// Relays of release 5.0.0 take no question. A look gets the same word from them, one slot at a time: it asks two relays about each
// slot that is revoked, and about the first that has never been used. The desk fills no later one. It needs those names' own cells.
type look struct {
	address string
	asked   moment
	next    *moment // it has been wanted again since it began
	name    string  // that it is asking about
	whole   bool    // each of its questions so far has been answered
}

// lookAgainAfter is for a look that relays have not answered.
const lookAgainAfter = 10 * time.Second

func (s *Set) look(of string, asked moment) {
	if l := s.looks[of]; l != nil {
		asked.isNoted = asked.isNoted || (l.next != nil && l.next.isNoted)
		l.next = &asked
		return
	}
	l := &look{address: of, asked: asked, whole: true}
	s.looks[of] = l
	s.env.Host.After(0, func() { s.lookFrom(l, 1, true) })
}

// lookFrom goes on from a slot. InUse says that none before it is unused.
func (s *Set) lookFrom(l *look, n int, inUse bool) {
	if n > address.Slots || len(l.address) > address.LongestWithSlots {
		s.endLook(l)
		return
	}
	name := address.Name(l.address, n)
	l.name = name
	switch known := s.Cards.Exists(name); {
	case s.Cards.Usable(name) != nil || (!known && !inUse):
		s.lookFrom(l, n+1, inUse)
	case known && s.Cards.Awaits(name) && !l.asked.closed.Has(n): // only a slot's retirement needs two relays' word afresh
		s.lookFrom(l, n+1, inUse)
	case known:
		s.Cards.Refresh(name, func(fresh bool) {
			l.whole = l.whole && fresh
			s.env.Host.After(0, func() { s.lookFrom(l, n+1, inUse) })
		})
	default:
		s.Cards.Lookup(name, func(err error) {
			s.env.Host.After(0, func() { s.lookFrom(l, n+1, inUse && !errors.Is(err, report.ErrUnknownName)) })
		})
	}
}

// cellThatHoldsUp names the cell for which an address's look, or the user's own, is waiting, if that cell is down.
func (s *Set) cellThatHoldsUp(of string) string {
	for _, l := range []*look{s.looks[of], s.looks[s.Own()]} {
		if l != nil && l.name != "" && s.Outbox.LacksHome(l.name) {
			return s.env.CellOf(l.name).Name
		}
	}
	return ""
}

func (s *Set) endLook(l *look) {
	delete(s.looks, l.address)
	if l.whole {
		s.prepare(l.address)
		s.hear(l.address, l.asked)
	} else {
		s.env.Host.After(lookAgainAfter, func() { s.wantAs(l.address, l.asked.want) })
	}
	if l.next != nil {
		s.look(l.address, *l.next)
	}
}
