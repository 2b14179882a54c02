package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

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

// The simulation has no name servers, so a round trip of 5 s stands for a slow look-up and a slow connection.
func TestTheLastBridgeIsReachedSlowlyAfterABreak(t *testing.T) {
	playBridged(t, 1, lte, func(s *stage) {
		cut := s.Confine(s.from)
		s.Run(minute)
		s.Censor(s.from, true)
		s.Sever(s.from, s.Bridges[0], s.Bridges[1])
		s.from.Delay = 2500 * milli
		cut.Heal()
		s.Await("a link through a bridge", minute, func() bool { return s.from.Status().Ways.Way.Kind == report.Bridge })
	})
}
