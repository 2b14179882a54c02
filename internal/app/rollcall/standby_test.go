package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
)

// The caller is never restarted, so it hears of its standby in the middle of a run. It must doubt her row even if no gap in her mail shows.
func TestACallerThatWakesBesideItsStandbyKeepsNobodySafeUntilHerPhoneHasAnswered(t *testing.T) {
	for _, latest := range []rollcall.State{rollcall.Safe, rollcall.Help} {
		t.Run(latest.String(), func(t *testing.T) {
			s := newScene(t)
			s.startAndAnswer(0, rollcall.Safe)
			s.Run(time.Hour)
			asleep := s.Confine(s.caller)
			standby := s.caller.Copy(s.caller.Snapshot())
			if s.Run(time.Minute); latest == rollcall.Help {
				s.answer(latest)
			}
			s.Run(time.Minute)
			s.her.CutPower()
			standby.Kill()
			s.Run(time.Minute)
			asleep.Heal()
			s.Await("the caller to hear of its copy", 5*time.Minute, func() bool { return s.caller.Status().Restored })
			s.Never("she is safe", time.Minute, func() bool { return s.row().State == rollcall.Safe })
			s.her.Start()
			s.awaitRow(latest, rollcall.NoDoubt)
		})
	}
}
