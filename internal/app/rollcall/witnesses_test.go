package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (s *scene) isDone(state report.State) bool {
	next, _, err := s.caller.RollCalls.Lagging(s.id, "", state)
	s.Must(err)
	return next == ""
}

func TestAReminderIsDoneOnlyOnceAStandbyWouldMissThoseWhomItAdded(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	backup, added := sim.BackUpAndRestart(s.caller), s.stranger(nil)
	s.her.Kill()
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, []string{added.Identity.Name})) })
	s.Await("the reminder", time.Minute, func() bool { return s.isDone(report.Delivered) })
	added.Kill()
	s.caller.Restore(backup)
	s.her.Start()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.Await("one to be unknown", time.Minute, func() bool { return s.at(s.caller).Unknown == 1 })
}

func TestAStandbysEndIsNotDoneUntilAPhoneHasSaidHowManyWereAsked(t *testing.T) {
	s := newScene(t)
	s.ByCommand = true
	s.startAndAnswer(0, rollcall.Safe)
	backup, added := sim.BackUpAndRestart(s.caller), s.stranger(nil)
	s.add(added)
	s.Run(time.Minute)
	s.her.Kill()
	added.Kill()
	s.caller.Restore(backup)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "Stand down")) })
	s.Never("the end to be done", time.Minute, func() bool { return s.isDone(report.Saved) || !s.at(s.caller).Uncounted })
	s.her.Start()
	s.Await("the end", time.Minute, func() bool { return s.isDone(report.Saved) })
	if call := s.at(s.caller); call.Unknown != 1 || call.Uncounted {
		t.Errorf("the standby has %+v", call)
	}
}

func TestAPhoneThatHasACopyVouchesForNoEarlierAnswer(t *testing.T) {
	s := newScene(t)
	s.ByCommand = true
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	backup, first := sim.BackUpAndRestart(s.caller), s.her
	second := first.Copy(sim.BackUpAndRestart(first))
	s.Run(time.Minute)
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.her = second
	s.answer(rollcall.Help)
	s.Await("her call for help", 2*time.Minute, func() bool { return s.row().State == rollcall.Help })
	second.Kill()
	s.her = first
	s.caller.Restore(backup)
	s.Never("her to be safe", 2*time.Minute, func() bool { return s.row().State == rollcall.Safe })
	s.awaitOwed()
}
