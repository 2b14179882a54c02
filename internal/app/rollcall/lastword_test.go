package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (s *scene) answerSafeAndDelete() {
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.On(s.her, func() { s.Must(s.her.RollCalls.Delete(s.id)) })
	s.Run(time.Second)
}

func TestAPhoneConfirmsHerSafeInARollCallThatSheHasDeleted(t *testing.T) {
	for _, when := range []string{"before her answer", "after it", "after the close"} {
		t.Run("the caller's backup is from "+when, func(t *testing.T) {
			s := newScene(t)
			s.ByCommand = true
			s.start(0)
			s.awaitOwed()
			backup := sim.BackUpAndRestart(s.caller)
			if s.answerSafeAndDelete(); when == "after the close" {
				s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "")) })
				s.Run(time.Minute)
			}
			if when != "before her answer" {
				backup = s.caller.Backup()
			}
			s.caller.Restore(backup)
			s.Run(time.Minute)
			if s.awaitRow(rollcall.Safe, rollcall.NoDoubt); len(s.her.RollCalls.List()) > 0 || len(s.row().Answers) != 1 {
				t.Errorf("her phone shows %+v, and her row is %+v", s.her.RollCalls.List(), s.row())
			}
		})
	}
}

func TestARestoredPhoneAsksHerAgainOfARollCallThatSheHasDeleted(t *testing.T) {
	s := newScene(t)
	s.ByCommand = true
	s.start(0)
	s.answerSafeAndDelete()
	hers, his := s.her.Backup(), s.caller.Backup()
	s.her.Restore(hers)
	s.Run(time.Minute)
	s.caller.Restore(his)
	s.awaitOwed()
	s.Never("she is safe", time.Minute, func() bool { return s.row().State == rollcall.Safe })
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}
