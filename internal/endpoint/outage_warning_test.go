package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestTheWarningOfADeadCellLastsUntilOwnersServeHer(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		cut := s.takeDown()
		for _, r := range s.Seated() {
			if !slices.Contains(s.to.Home(), r) {
				r.Kill()
				r.Start()
				s.Never("the warning lapses", 3*second, func() bool { return !s.to.Status().HomeDown })
			}
		}
		s.bringBack(cut)
		s.Await("the warning to end", minute, func() bool { return !s.to.Status().HomeDown })
	})
}
