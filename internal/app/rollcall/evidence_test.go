package rollcall_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestOnlyHerPresentPhoneEndsHerCallForHelp(t *testing.T) {
	for _, revokedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(revokedFirst), func(t *testing.T) {
			s := newScene(t)
			s.startAndAnswer(0, rollcall.Help)
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			if revokedFirst {
				s.PublishCards(s.her.Revoke())
				s.awaitRow(rollcall.Help, rollcall.NoDoubt)
			}
			s.her = s.her.Replace()
			s.PublishCards(s.her.Card)
			s.awaitOwed()
			s.awaitRow(rollcall.Help, rollcall.NewPhone)
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}

func TestSheCanEndAStandbysCallForHelpInACallThatSheHasDeleted(t *testing.T) {
	for _, closed := range []bool{false, true} {
		t.Run(fmt.Sprint(closed), func(t *testing.T) {
			s := newScene(t)
			s.startAndAnswer(0, rollcall.Help)
			backup := sim.BackUpAndRestart(s.caller)
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			if closed {
				s.closeAndDelete()
			}
			s.On(s.her, func() { s.Must(s.her.RollCalls.Delete(s.id)) })
			s.ByCommand = true
			s.caller.Restore(backup)
			s.Await("the call to come back", time.Minute, func() bool { return s.at(s.her).ID != "" })
			if hers := s.at(s.her); hers.Owed == closed {
				t.Errorf("her phone shows %+v", hers)
			}
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}

func TestAStandbysReminderWaitsForAPhoneThatIsOff(t *testing.T) {
	for _, said := range []rollcall.State{rollcall.Reached, rollcall.Help} {
		t.Run(said.String(), func(t *testing.T) {
			s := newScene(t)
			s.start(0)
			s.awaitOwed()
			if said == rollcall.Help {
				s.answer(said)
			}
			s.awaitRow(said, rollcall.NoDoubt)
			s.her.CutPower()
			s.ByCommand = true
			s.caller.Restore(sim.BackUpAndRestart(s.caller))
			for range 2 { // the second finds the first on its way
				s.Run(15 * time.Second)
				s.add()
			}
			s.her.Start()
			s.Run(time.Minute)
			s.wantInbox(s.her, "Are you safe?", "Are you safe?")
		})
	}
}

func TestACancelledReminderKeepsTheEndFromNobodyWhoMayHaveTheQuestion(t *testing.T) {
	s := newScene(t)
	missing := s.lackOne()
	away := s.Confine(s.caller)
	s.Run(2 * time.Minute)
	s.add(s.her, missing)
	s.Run(5 * time.Second)
	s.cancel(s.caller, s.caller.Status().OutboxPos)
	away.Heal()
	s.Run(time.Minute)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "The road is mined")) })
	s.Run(time.Minute)
	s.caller.CutPower()
	missing.Start()
	s.Await("the end", 2*time.Minute, func() bool { return s.at(missing).ClosingText == "The road is mined" })
}

func TestSheIsNotSafeWhileHerMailWaitsAtTheCaller(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	for _, next := range []rollcall.State{rollcall.Safe, rollcall.Help} {
		s.caller.CutPower()
		s.On(s.her, func() { s.her.RollCalls.Outbox.SendFields([8]byte{}, s.caller.Identity.Name, make([]byte, 4<<20), nil) })
		s.Run(time.Minute)
		s.answer(next) // it cannot pass the long text
		s.Run(time.Minute)
		s.caller.Start()
		s.Await("the doubt", time.Minute, func() bool { return s.row().Doubt.String() == "mail_waiting" && s.row().State == rollcall.Seen })
		s.awaitRow(next, rollcall.NoDoubt)
	}
}

func TestThoseWhomAStandbyAddsHideNobodyWhomItsLostStoreAdded(t *testing.T) {
	t.Run("her phone has heard", func(t *testing.T) { addAtBothStores(newScene(t), false) })
	t.Run("her older answer comes first", func(t *testing.T) { addAtBothStores(newScene(t), true) })
}

func addAtBothStores(s *scene, answersUnaware bool) {
	t := s.T
	s.startAndAnswer(0, rollcall.Safe)
	backup := sim.BackUpAndRestart(s.caller)
	remind := func(names ...string) {
		s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, names)) })
		s.Run(30 * time.Second)
	}
	if answersUnaware {
		away := s.cutOff(s.her)
		s.answer(rollcall.Safe)
		s.Run(time.Second)
		s.her.CutPower()
		away.Heal()
		remind("lost")
	} else {
		remind("lost")
		s.her.CutPower()
	}
	s.ByCommand = true
	s.caller.Restore(backup)
	s.Run(5 * time.Second)
	remind("new1", "new2")
	s.her.Start()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	if call := s.at(s.caller); call.Unknown != 1 {
		t.Fatalf("the call is %+v", call)
	}
	remind(s.her.Identity.Name, "lost")
	if call := s.at(s.caller); call.Unknown != 0 || call.Asked != 4 {
		t.Errorf("with the lost list too, the call is %+v", call)
	}
}

func TestAnUpgradedTableCountsAsItsRowsRead(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	s.On(s.caller, func() { s.caller.RollCalls.StoreAsRelease3(s.id, s.her.Identity.Name, rollcall.Revoked) })
	s.Run(time.Second)
	s.cutOff(s.caller)
	s.Run(time.Second)
	if counts := s.at(s.caller).Counts; counts[rollcall.Help] != 1 || counts[rollcall.Revoked] != 0 {
		t.Errorf("her row is %v, and the counts are %v", s.row().State, counts)
	}
}

func TestACallForHelpThatStandsAgainAlertsAndUndoesPuttingAway(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.On(s.caller, func() {
		s.Must(s.caller.RollCalls.Close(s.id, ""))
		s.Must(s.caller.RollCalls.PutAway(s.id))
	})
	s.Run(5 * time.Second)
	before := s.at(s.caller).Alerts
	s.PublishCards(s.her.Revoke())
	s.On(s.caller, func() { // a closed call checks nobody, so the caller hears of it by writing to her
		_, err := s.caller.RollCalls.Start(rollcall.Question{Text: "And now?", To: []string{s.her.Identity.Name}})
		s.Must(err)
	})
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	if call := s.at(s.caller); before != 1 || call.Alerts != 2 || call.PutAway || !call.LateHelp {
		t.Errorf("with %d alerts before, the call is %+v", before, call)
	}
}
