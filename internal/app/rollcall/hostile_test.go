package rollcall_test

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAQuestionThatNamesTooManyAnswersCanBeAnsweredOften(t *testing.T) {
	s := newScene(t)
	s.On(s.caller, func() { s.caller.RollCalls.AskNaming(s.her.Identity.Name, 32) })
	s.Await("the question", time.Minute, func() bool { return len(s.her.RollCalls.List()) == 1 })
	s.id = s.her.RollCalls.List()[0].ID
	for range 40 {
		s.answer(rollcall.Help)
	}
	if got := len(s.at(s.her).Answers); got != 40 {
		t.Errorf("she has %d answers", got)
	}
}

func TestNobodyMakesUpACallInAnothersName(t *testing.T) {
	s := newScene(t)
	s.replaceCaller()
	s.On(s.her, func() { s.her.RollCalls.AnswerUnasked(s.caller.Identity.Name, "Go to the dam", false) })
	s.Run(time.Minute)
	if calls := s.caller.RollCalls.List(); len(calls) > 0 {
		t.Errorf("the name has a call that it never started: %+v", calls)
	}
}

// claim has her phone answer a call of which it has no warrant, as one of release 3.0.0 or an altered one would.
func (s *scene) claim(by *sim.Device, help bool) {
	s.On(by, func() { s.id = by.RollCalls.AnswerUnasked(s.caller.Identity.Name, "Go to the dam", help) })
	s.Run(5 * time.Second)
}

func TestACallWithoutAWarrantShowsItsCallsForHelpAndGoesToNobodyNew(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe) // she has a true warrant, for another call
	s.claim(s.her, true)
	if call := s.at(s.caller); !call.Unconfirmed || call.Counts[rollcall.Help] != 1 || len(s.caller.RollCalls.List()) != 2 {
		t.Fatalf("the caller has %+v", call)
	}
	s.her.Destroy()
	s.her = s.her.Replace()
	s.PublishCards(s.her.Card)
	s.awaitRow(rollcall.Help, rollcall.NewPhone)
	names := []string{"newcomer"}
	s.On(s.caller, func() {
		s.Must(s.caller.RollCalls.Remind(s.id, nil))
		if err := s.caller.RollCalls.Remind(s.id, names); !errors.Is(err, rollcall.ErrInvalid) {
			t.Errorf("adding someone gives %v", err)
		}
	})
	s.wantInbox(s.her, "Are you safe?")
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.RemindOf(s.id, "Go to the dam", names)) })
	s.wantInbox(s.her, "Are you safe?", "Go to the dam")
}

func TestTwoPhonesWithoutWarrantsBringACallBackUnconfirmed(t *testing.T) {
	s := newScene(t)
	s.claim(s.her, false)
	s.claim(s.stranger(nil), false)
	if calls := s.caller.RollCalls.List(); len(calls) != 1 || !calls[0].Unconfirmed {
		t.Errorf("the caller has %+v", calls)
	}
}

func TestAWarrantOutlastsTwoOfTheCallersPhones(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	for range 2 {
		s.cutOff(s.her).Heal()
		s.replaceCaller()
		s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		if calls := s.caller.RollCalls.List(); len(calls) != 1 || calls[0].Unconfirmed {
			t.Errorf("the caller has %+v", calls)
		}
	}
}

func TestAWarrantCountsThoughItsSignerWasReplacedBeforeTheQuestionCame(t *testing.T) {
	s := newScene(t)
	s.her.Kill()
	s.On(s.caller, func() {
		s.id, _ = s.caller.RollCalls.Start(rollcall.Question{Text: "Are you safe?", To: []string{s.her.Identity.Name}})
	})
	s.Run(10 * time.Second)
	s.replaceCaller()
	s.her.Start()
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	if calls := s.caller.RollCalls.List(); len(calls) != 1 || calls[0].Unconfirmed {
		t.Errorf("the caller has %+v", calls)
	}
}
