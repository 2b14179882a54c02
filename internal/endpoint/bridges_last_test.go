package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
)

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
