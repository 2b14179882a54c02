package rollcall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAStartThatAStandbyRepeatsIsTheSameCall(t *testing.T) {
	for _, idle := range []time.Duration{0, time.Minute} { // in a minute, the answers bring the call back first
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			s := newScene(t)
			backup, silent := sim.BackUpAndRestart(s.caller), s.stranger(nil)
			s.start(time.Hour, silent.Identity.Name)
			s.awaitOwed()
			s.answer(rollcall.Help)
			s.awaitRow(rollcall.Help, rollcall.NoDoubt)
			first := s.id
			s.caller.Restore(backup)
			s.Run(idle)
			s.start(time.Hour, silent.Identity.Name)
			s.awaitRow(rollcall.Help, rollcall.NoDoubt)
			s.wantInbox(s.her, "Are you safe?")
			s.wantInbox(silent, "Are you safe?")
			if calls := s.caller.RollCalls.List(); len(calls) != 1 || calls[0].ID != first || calls[0].Unknown != 0 || calls[0].Counts[rollcall.Reached] != 1 {
				t.Errorf("the standby has %+v", calls)
			}
		})
	}
}

func TestAnotherQuestionUnderALostStoresKeyIsAnotherCall(t *testing.T) {
	s := newScene(t)
	backup, opening := sim.BackUpAndRestart(s.caller), strings.Repeat("Flooding. ", 15)
	for _, order := range []string{"Go north", "Go south"} {
		s.On(s.caller, func() {
			s.id, _ = s.caller.RollCalls.Start(rollcall.Question{Text: opening + order, To: []string{s.her.Identity.Name}, Key: "17"})
		})
		s.awaitOwed()
		s.answer(rollcall.Safe)
		s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		s.caller.Restore(backup)
	}
	s.wantInbox(s.her, opening+"Go north", opening+"Go south")
}

func TestAReminderAndAnEndThatAStandbyRepeatsAreShownOnce(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	backup := sim.BackUpAndRestart(s.caller)
	for _, key := range []string{"noon", "noon", "dusk"} {
		s.On(s.caller, func() {
			s.Must(s.caller.RollCalls.Once(s.id, key, "", func() error { return s.caller.RollCalls.Remind(s.id, nil) }))
		})
		s.Run(time.Minute)
		s.caller.Restore(backup)
	}
	for range 2 {
		s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "Stand down")) })
		s.Run(time.Minute)
		s.caller.Restore(backup)
	}
	s.wantInbox(s.her, "Are you safe?", "Are you safe?", "Are you safe?", "Stand down")
}

func TestAnAnswerThatARestoredPhoneRepeatsIsShownOnceAndEndsNoLaterHelp(t *testing.T) {
	for _, repeated := range []rollcall.State{rollcall.Safe, rollcall.Help} {
		t.Run(repeated.String(), func(t *testing.T) {
			s := newScene(t)
			s.start(0)
			s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
			backup := sim.BackUpAndRestart(s.her)
			answer := func(state rollcall.State) {
				s.On(s.her, func() {
					calls := s.her.RollCalls
					s.Must(calls.Once(s.id, state.String(), "", func() error { return calls.Answer(s.id, state == rollcall.Help, "here", nil) }))
				})
				s.Run(time.Minute)
			}
			answer(rollcall.Safe)
			answer(rollcall.Help)
			s.her.Restore(backup)
			s.Run(time.Minute)
			answer(repeated)
			s.wantInbox(s.caller, "SAFE: here", "HELP: here")
			if row := s.row(); row.State != rollcall.Help {
				t.Errorf("her row is %+v", row)
			}
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}

// The caller's phone can work out an id from a guess at the key and the question.
func TestADeletedCallLeavesNoIDToTestAGuessAgainst(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "")) })
	s.Run(5 * time.Second)
	for _, d := range []*sim.Device{s.caller, s.her} {
		s.On(d, func() { s.Must(d.RollCalls.Delete(s.id)) })
		s.Run(time.Second)
		s.cutOff(d).Heal()
		if d.RollCalls.Stores(s.id) {
			t.Errorf("%s still has the id", d)
		}
	}
}

func TestARepeatThatIsOnItsWayStandsInForNoReminder(t *testing.T) {
	s := newScene(t)
	s.ByCommand = true
	backup := sim.BackUpAndRestart(s.caller)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	s.her.Kill()
	s.caller.Restore(backup)
	s.start(0)
	s.Run(time.Minute)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, nil)) })
	s.her.Start()
	s.Run(time.Minute)
	s.wantInbox(s.her, "Are you safe?", "Are you safe?")
}

func TestAnEndThatIsRepeatedAfterSheHasDeletedTheCallIsMarked(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	backup := sim.BackUpAndRestart(s.caller)
	end := func() {
		s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "Go home")) })
		s.Run(time.Minute)
	}
	end()
	s.On(s.her, func() { s.Must(s.her.RollCalls.Delete(s.id)) })
	s.caller.Restore(backup)
	end()
	if inbox := s.her.Endpoint.Inbox(0, 9); len(inbox) != 3 || inbox[1].MayRepeat || !inbox[2].MayRepeat {
		t.Errorf("she has %+v", inbox)
	}
}
