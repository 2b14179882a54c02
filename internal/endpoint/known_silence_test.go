package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// This is a limit, and no bug: a censor can drop all that follows a handshake, and promise 3 then needs the bridges.
func TestAStallOfAllRelaysIsTakenForABlock(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		calls := s.calls(s.from, sim.Parties(s.Bridges)...)
		for _, r := range s.Relays {
			r.Pause()
		}
		s.Await("a call to a bridge", minute, func() bool { return *calls > 0 })
	})
}
