package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// sendBriefly starts a short command, and waits until its message is saved or it has a newer roster.
func (s *stage) sendBriefly(d *sim.Device) (m *sim.Message, took time.Duration) {
	d.Kill()
	d.Brief = true
	d.Start()
	began, old := s.Elapsed(), d.Version()
	m = d.Send(s.to, 100)
	s.Await("the message to be saved", minute, func() bool { return m.Saved || d.Version() > old })
	return m, s.Elapsed() - began
}

func (s *stage) stopBriefRun(d *sim.Device) {
	d.Do(func() { d.Endpoint.Stop(func() {}) })
	s.Run(second / 2)
	d.Kill()
}

// hideAtTheMirror leaves every relay on the old roster, and a mirror that takes so long with the new one.
func (s *stage) hideAtTheMirror(takes time.Duration) {
	s.Run(minute)
	s.Lossy = true
	for _, r := range s.Seated() {
		r.Turn("freeze")
	}
	s.Confine(s.from, append(sim.Parties(s.Seated()), s.Mirror)...)
	s.from.Kill()
	s.to.Kill()
	s.Mirror.Delay = takes / 6
	s.Renew()
	s.Publish()
	s.Run(2 * minute)
}

func TestAShortCommandShowsNothingSavedBeforeASlowMirrorHasAnswered(t *testing.T) {
	for _, takes := range []time.Duration{12 * second, 36 * second} {
		play(t, sim.Config{Cells: 4}, func(s *stage) {
			s.hideAtTheMirror(takes)
			if m, _ := s.sendBriefly(s.from); m.Saved {
				t.Errorf("it showed mail as saved before a mirror that takes %v", takes)
			}
		})
	}
}

// Commands with nothing to save stop sooner, and prove nothing for the next.
func TestSearchesThatWereCutShortSpareNoLaterSend(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.hideAtTheMirror(24 * second)
		for range 2 {
			s.from.Brief = true
			s.from.Start()
			s.Run(second)
			s.Await("the search to end", 20*second, func() bool { return !s.from.Status().Searching })
			s.stopBriefRun(s.from)
		}
		if m, _ := s.sendBriefly(s.from); m.Saved {
			t.Error("it showed mail as saved under the old roster")
		}
	})
}

// The roll is dropped and no datagram passes, so each relay must be dialled.
func TestAShortCommandShowsNothingSavedBeforeItHasDialledEveryRelay(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		s.from.NoDatagrams = true
		visits := s.watch(lte, s.from)
		s.Run(minute)
		change(s, s.from.Home(), func(*wire.Roll) bool { return false })
		s.to.Kill()
		*visits = nil
		s.sendBriefly(s.from)
		for _, r := range s.foreign(s.from) {
			if !slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial && v.relay == r.Name }) {
				t.Fatalf("%s was not dialled", r.Name)
			}
		}
	})
}

func TestSilenceHoldsUpOneShortSendAndNotTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		silent  func(*stage) []*sim.Relay
		mirrors bool
		limit   time.Duration
	}{
		"another cell's relay": {func(s *stage) []*sim.Relay { return s.foreign(s.from)[4:5] }, true, 10 * second},
		"a home relay":         {func(s *stage) []*sim.Relay { return s.from.Home()[:1] }, true, 16 * second},
		"a mirror":             {func(*stage) []*sim.Relay { return nil }, false, 41 * second},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				s.put(lte, s.from)
				s.Run(minute)
				silent := c.silent(s)
				reached := append(sim.Parties(slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return slices.Contains(silent, r) })), s.Recovery)
				if c.mirrors {
					reached = append(reached, s.Mirror)
				}
				s.Confine(s.from, reached...)
				s.to.Kill()
				_, first := s.sendBriefly(s.from)
				s.stopBriefRun(s.from)
				if _, next := s.sendBriefly(s.from); first > c.limit || next > 3*second {
					t.Errorf("they took %v and %v", first, next)
				}
			})
		})
	}
}
