package trust

import (
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A burned relay's replacement may take over its address, and that may be the only address that a
// device can reach. A roster proves itself, so the keeper takes one from any key that answers there.
// It says nothing unless the stray claims to be ahead, and then only which roster it holds.
const (
	maxStrays = 4
	strayTime = 2 * time.Minute // a whole roster at 2 kbit/s, behind a deep buffer
)

// strays is the machine for those links.
type strays struct {
	keeper *Keeper
	open   []*stray // the oldest first
}

type stray struct {
	peer
	deadline host.Alarm
	asked    int // for a difference, and then for the whole
	answered int
}

func (s *strays) find(l host.Link) *stray {
	return lists.Find(s.open, func(st *stray) bool { return st.link == l })
}

func (s *strays) Opened(l host.Link) {
	if len(s.open) == maxStrays {
		s.dismiss(s.open[0])
	}
	st, h := &stray{peer: peer{link: l}}, s.keeper.host
	s.open = append(s.open, st)
	st.deadline.Set(h, h.Now()+strayTime, func() { s.dismiss(st) })
}

func (s *strays) Received(l host.Link, f wire.Frame) {
	st := s.find(l)
	if st == nil {
		return
	}
	switch f := f.(type) {
	case *wire.Version:
		if f.Version <= s.keeper.newest.Rank() {
			s.dismiss(st)
		} else if st.asked == 0 {
			s.ask(st)
		}
	case *wire.Roster:
		if st.answered == st.asked {
			return
		}
		st.answered++
		s.keeper.check(&claim{from: &st.peer, data: f.Data, done: func(err error) {
			if errors.Is(err, roster.ErrMissingBase) && st.asked == 1 {
				s.ask(st)
			} else {
				s.dismiss(st)
			}
		}})
	}
}

func (s *strays) ask(st *stray) {
	version := VersionOf(s.keeper.held.bundle)
	version.Whole = st.asked > 0
	st.asked++
	st.link.Send(version)
}

func (s *strays) Closed(l host.Link, _ error) {
	if st := s.find(l); st != nil {
		s.dismiss(st)
	}
}

func (s *strays) dismiss(st *stray) {
	st.link.Close()
	st.deadline.Stop()
	s.open = slices.DeleteFunc(s.open, func(other *stray) bool { return other == st })
}
