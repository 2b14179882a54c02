package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestBridgesAreLeftAloneForAQuarterOfABreak(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		s.Confine(s.from)
		s.Run(2 * minute)
		calls, busy := s.calls(s.from, sim.Parties(s.Bridges)...), 0
		for range 100 {
			*calls = 0
			s.Run(4 * second)
			busy += min(*calls, 1)
		}
		if busy == 0 || busy > 75 {
			t.Errorf("bridges were called in %d of 100 spans", busy)
		}
	})
}

func TestABlockThatBeganInABreakIsPassed(t *testing.T) {
	for _, delay := range []time.Duration{30 * milli, second} {
		for wait := range 5 {
			playBridged(t, 3, lte, func(s *stage) {
				cut := s.Confine(s.from)
				s.Run(2*minute + time.Duration(wait)*4*second)
				s.Censor(s.from, true)
				s.from.Delay = delay
				cut.Heal()
				s.awaitWay(report.Bridge, 50*second)
			})
		}
	}
}

// The long round trip stands for a slow look-up of the bridge's name too, which the simulation lacks.
func TestABridgeIsReachedIfTheLinkComesBackFarSlower(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		cut := s.Confine(s.from)
		s.Run(minute)
		s.Censor(s.from, true)
		s.from.Delay = 2 * second
		cut.Heal()
		s.Await("a link through a bridge", minute, func() bool { return s.from.Status().Ways.Way.Kind == report.Bridge })
	})
}
