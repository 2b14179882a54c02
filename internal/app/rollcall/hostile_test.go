package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/known"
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

func TestKnownNobodyMakesUpACallInAnothersName(t *testing.T) {
	known.Bug(t, "A made-up roll call is shown as recovered", "has a call that it never started")
	s := newScene(t)
	s.replaceCaller()
	s.On(s.her, func() { s.her.RollCalls.AnswerUnasked(s.caller.Identity.Name, "Go to the dam") })
	s.Run(time.Minute)
	if calls := s.caller.RollCalls.List(); len(calls) > 0 {
		t.Errorf("the name has a call that it never started: %+v", calls)
	}
}
