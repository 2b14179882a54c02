package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// P3: the way to the one honest relay is down just while the device first visits it.
func TestARelayThatMissedItsVisitIsAskedAgainWithinAKeepAlive(t *testing.T) {
	play(t, sim.Config{Cells: 5}, func(s *stage) {
		visits, honest := s.watch(lte, s.from), s.foreign(s.from)[4]
		s.publishToOne(s.from, honest)
		cut := s.Sever(s.from, honest)
		*visits = nil
		s.Await("a dial", minute, func() bool {
			return slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial && v.relay == honest.Name })
		})
		s.Run(6 * second)
		cut.Heal()
		s.Await("the roster", 24*second, s.from.Current)
	})
}
