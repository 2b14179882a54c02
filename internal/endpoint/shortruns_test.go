package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3: no run lasts until its first dial would be due.
func TestADeviceThatKeepsRestartingFindsAHiddenRosterWithoutDatagrams(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.from.NoDatagrams = true
		s.hideRoster(s.from)
		for range 3 {
			s.from.Kill()
			s.from.Start()
			s.Run(19 * second)
		}
		s.Await("the roster", 3*second, s.from.Current)
	})
}

// runBriefly is one short command: it ends as soon as its message is saved and its search is over.
func (s *stage) runBriefly(d *sim.Device) (savedUnder uint64) {
	d.Kill()
	d.Brief = true
	d.Start()
	m := d.Send(s.to, 100)
	for began := s.Elapsed(); !m.Saved && s.Elapsed() < began+20*second; {
		s.Run(milli)
		if m.Saved && !m.Received {
			savedUnder = d.Version()
		}
	}
	s.Await("the search to end", 20*second, func() bool { return !d.Status().Searching })
	d.Do(func() { d.Endpoint.Stop(func() {}) })
	s.Run(second / 2)
	d.Kill()
	return savedUnder
}

func TestOneShortCommandFindsTheRosterAndShowsNothingSavedBeforeIt(t *testing.T) {
	for name, hide := range map[string]func(*stage){
		"at one relay":         func(s *stage) { s.publishToOne(s.from, s.foreign(s.from)[4]) },
		"at one relay, by TCP": func(s *stage) { s.from.NoDatagrams = true; s.publishToOne(s.from, s.foreign(s.from)[4]) },
		"at a recovery address": func(s *stage) {
			s.Lossy = true
			seized := s.Seated()
			for _, r := range seized {
				r.Turn("freeze")
			}
			s.Confine(s.from, append(sim.Parties(seized), s.Recovery)...)
			s.Burn(s.from.Home()[0])
			s.Publish()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				old := s.Bundle.Roster.Version
				hide(s)
				s.from.Kill()
				s.to.Kill()
				s.Run(2 * minute)
				if s.runBriefly(s.from) == old || !s.from.Current() {
					t.Errorf("it holds version %d, or showed mail as saved under the old one", s.from.Version())
				}
			})
		})
	}
}

func TestShortCommandsInARowShareOneSearch(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		rolls := count[*wire.RollRequest](s, s.from, nil)
		for range 10 {
			s.runBriefly(s.from)
		}
		if *rolls != 1 {
			t.Errorf("they called the roll %d times", *rolls)
		}
	})
}

func TestADeadRelayAndADeadMirrorHoldUpACommandWithNothingToSaveForSecondsOnly(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.Run(minute) // so that no search is left unfinished
		dead := s.foreign(s.from)[4]
		s.Confine(s.from, sim.Parties(slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return r == dead }))...)
		began := s.Elapsed()
		s.from.Kill()
		s.from.Brief = true
		s.from.Start()
		s.AwaitReceived(5*second, s.from.Send(s.to, 100))
		s.Await("the search to end", began+6*second-s.Elapsed(), func() bool { return !s.from.Status().Searching })
	})
}

// P3: every relay is stale, and the mirror takes longer than a first command waits.
func TestTheNextShortCommandWaitsForASlowMirror(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.Lossy = true
		seized := s.Seated()
		for _, r := range seized {
			r.Turn("freeze")
		}
		s.Confine(s.from, append(sim.Parties(seized), s.Mirror)...)
		s.from.Kill()
		s.to.Kill()
		s.Mirror.Delay = 2 * second
		s.Renew()
		s.Publish()
		s.runBriefly(s.from)
		s.runBriefly(s.from)
		if !s.from.Current() {
			t.Error("it lacks the roster")
		}
	})
}

func TestASilentMirrorLeavesAShortCommandOnASlowLinkItsMinute(t *testing.T) {
	for _, slow := range []link{{3 * second, 64}, thinnest} {
		play(t, sim.Config{Cells: 3}, func(s *stage) {
			s.Confine(s.from, sim.Parties(s.Seated())...)
			s.Mirror.Page, s.from.Brief = nil, true
			s.to.Kill()
			s.start(slow, s.from)
			s.AwaitSaved(50*second, s.from.Send(s.to, 100))
		})
	}
}

func TestAShortCommandUnderAnExpiredRosterWaitsForAVeryLongLink(t *testing.T) {
	play(t, sim.Config{Cells: 1, Life: 10 * minute}, func(s *stage) {
		s.from.Kill()
		s.Run(11 * minute)
		s.Renew()
		s.Publish()
		s.Confine(s.from, sim.Parties(s.Seated())...)
		s.from.Brief = true
		s.start(link{10 * second, 64}, s.from)
		s.Await("the search to end", minute, func() bool { return !s.from.Status().Searching })
		if !s.from.Current() {
			t.Error("it ended without the renewal")
		}
	})
}

// P3: the roll is dropped and no datagram passes, so each relay must be dialled.
func TestTheNextShortCommandGoesOnDialling(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		s.from.NoDatagrams = true
		visits := s.watch(lte, s.from)
		change(s, s.from.Home(), func(*wire.Roll) bool { return false })
		s.to.Kill()
		*visits = nil
		s.runBriefly(s.from)
		s.runBriefly(s.from)
		for _, r := range s.foreign(s.from) {
			if !slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial && v.relay == r.Name }) {
				t.Fatalf("%s was not dialled", r.Name)
			}
		}
	})
}
