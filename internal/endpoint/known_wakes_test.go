package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A phone opens its device as one that runs on, though the system may stop it within seconds.
func TestKnownAPhonesShortWakeShowsNothingSavedBeforeItsSearch(t *testing.T) {
	known.Bug(t, "A phone's short wake can show `saved` on burned relays", "under the old roster")
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.Run(minute)
		hidingPlaces["at one relay"](s)
		s.from.Start()
		m := s.from.Send(s.to, 100)
		s.Await("the roster", minute, func() bool { return m.Saved || s.from.Current() })
		if !s.from.Current() {
			t.Error("it showed mail as saved under the old roster")
		}
	})
}
