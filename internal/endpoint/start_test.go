package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// stopWithMail leaves the sender off, with a text queued for the other device and one waiting for itself. It has run on the link before.
func (s *stage) stopWithMail(l link) (queued, waiting *sim.Message) {
	s.to.Delay = milli
	s.put(l, s.from)
	s.wait(s.from.Send(s.to, 60))
	s.wait(s.to.Send(s.from, 60))
	s.Run(minute)
	s.from.Kill()
	away := s.Confine(s.from)
	s.from.Start()
	queued, waiting = s.from.Send(s.to, 60), s.to.Send(s.from, 60)
	s.Run(minute)
	s.from.Kill()
	away.Heal()
	return queued, waiting
}

func TestWaitingMailIsShownAfterOneHandshake(t *testing.T) {
	for l, limit := range map[link]time.Duration{satellite: satellite.trip * 4, longAndSlow: longAndSlow.trip * 4, thinnest: 20 * second} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				_, waiting := s.stopWithMail(l)
				s.from.NoDatagrams = true
				s.from.Start()
				if took := s.wait(waiting); took > limit {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestAStartOnALongLinkCallsOnlyTwoRelaysUntilOneAnswers(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		queued, _ := s.stopWithMail(thinnest)
		s.from.Brief = true
		away := s.Confine(s.from)
		s.from.Start()
		s.Must(cancel(s.from, queued))
		s.from.Kill()
		away.Heal()
		all, atHome := s.calls(s.from, sim.Parties(s.Relays)...), s.calls(s.from, sim.Parties(s.from.Home())...)
		s.from.Start()
		if s.Run(thinnest.trip); *all != 2 {
			t.Errorf("it has made %d calls before any could be answered", *all)
		}
		if s.Run(10 * second); *all != *atHome {
			t.Errorf("it has made %d calls to other cells during its first handshake", *all-*atHome)
		}
	})
}

// P3. What the device remembers of its link only delays the rest of a start.
func TestAStartThatExpectsALongLinkFindsTheOneRelayInReach(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.put(thinnest, s.from)
		honest := s.growAround(s.from, 20, 0, nil)
		s.Confine(s.from, honest)
		s.hideAtOneRelay(s.from, honest)
		s.start(lte, s.from)
		s.Await("the roster", minute, s.from.Current)
	})
}
