package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Until it answers, such a mirror looks as it did in all the wakes before.
func TestKnownAWakeWaitsForAMirrorThatHasComeBackSlow(t *testing.T) {
	known.Bug(t, "A mirror that comes back slow is not waited for", "under the old roster")
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.to.Kill()
		s.from.Kill()
		cut := s.Sever(s.from, s.Mirror)
		s.wakesToSave(sleeps["killed"])
		cut.Heal()
		s.hideAtASlowMirrorAlone()
		s.from.Start()
		s.expectRosterFirst(100, minute)
	})
}
