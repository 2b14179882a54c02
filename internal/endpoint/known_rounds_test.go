package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
)

// The simulation has no name servers, so a round trip of 5 s stands for a slow look-up and a slow connection.
// With no bridge blocked it passes.
func TestKnownTheLastBridgeIsReachedSlowlyAfterABreak(t *testing.T) {
	known.Bug(t, "After a break, a slow phone can miss its last bridge", "in vain for a link through a bridge")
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
