package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The mail and its copies leave at the quick link's pace, and the simulation's link drops nothing.
func TestKnownALinkThatSlowsUnderMailGetsTheRosterInAMinute(t *testing.T) {
	known.Bug(t, "A link that slows and drops nothing", "in vain for the roster")
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.put(lte, s.from)
		s.from.Radio.Rate = thinnest.kbit * 125
		for range 8 {
			s.from.Send(s.to, 3000)
		}
		s.Run(2 * second)
		s.hideAtOneRelay(s.from, s.foreign(s.from)[4])
		s.Await("the roster", minute, s.from.Current)
	})
}
