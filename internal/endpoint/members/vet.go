package members

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A device hears that a key has ended only if it asks. So one that has relays asks them before it serves a member.

// A vetting is the latest such question about a name. Its times are the run's, so no wrong clock can put the next one off.
type vetting struct {
	askedAt time.Duration
	awaited bool
}

// Vetted reports whether the member may be served: relays were asked about its card within some time, or there are none to ask.
// Otherwise it asks, and Ready follows. A link that only looks open holds nothing up for long.
func (m *Member) Vetted(within time.Duration) bool {
	s, name := m.set, m.Card.Name
	last, asked := s.vettings.Get(name)
	switch {
	case asked && last.awaited:
		return false
	case !s.relays.Connected(), asked && s.env.Now() < last.askedAt+within:
		return true
	}
	v := &vetting{askedAt: s.env.Now(), awaited: !s.relays.Silent()}
	s.vettings.Put(name, v)
	goOn := func() {
		if v.awaited {
			v.awaited = false
			s.tellReady(name)
		}
	}
	s.cards.Recheck(m.Card, func(answered bool) {
		if !answered {
			v.askedAt -= timers.MemberRecheck
		}
		goOn()
	})
	s.env.Host.After(timers.RecheckPatience+2*s.relays.Budget().RetryTimeout(), goOn)
	return !v.awaited
}

func (s *Set) tellReady(name string) {
	for _, m := range s.All() {
		if m.Card.Name == name {
			m.tellReady()
		}
	}
}
