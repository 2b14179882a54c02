package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The first new link may open just before the checks on the others begin or run out, and bring no frame meanwhile.
// Heartbeats fall that way about once in a thousand rounds.
func TestLinksThatFallSilentTogetherAreAllReplacedWheneverTheFirstOpens(t *testing.T) {
	for seed := range uint64(10) {
		play(t, sim.Config{Cells: 1, Seed: seed}, func(s *stage) {
			s.put(lte, s.from)
			for round := range 60 {
				s.Run(30*second + time.Duration(round)*milli*470)
				renewed := s.silence(s.from, s.from.Home())
				s.Await("new links", 30*second, func() bool { return *renewed >= 3 })
			}
		})
	}
}
