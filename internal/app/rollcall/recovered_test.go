package rollcall_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAnAnswerWithoutTheRelaysTimeSaysWhoseItHas(t *testing.T) {
	for skew, want := range map[time.Duration]rollcall.Clock{0: rollcall.ByPhone, 5 * time.Hour: rollcall.ByArrival} {
		t.Run(skew.String(), func(t *testing.T) {
			s := newScene(t)
			s.start(0)
			s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
			s.her.Skew = skew
			away := s.cutOff(s.her)
			s.answer(rollcall.Safe)
			s.Run(20 * time.Minute)
			away.Heal()
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			if got := s.row().Answer; got.TimeBy != want || got.Time.Equal(s.at(s.her).Answers[0].Time) != (want == rollcall.ByPhone) {
				t.Errorf("the table has %+v", got)
			}
		})
	}
}

func TestNobodyIsAddedWithHalfAQuestion(t *testing.T) {
	s := newScene(t)
	order := strings.Repeat("Drive north. ", 12) + "ONLY IF the bridge is dry"
	s.On(s.caller, func() {
		s.id, _ = s.caller.RollCalls.Start(rollcall.Question{Text: order, To: []string{s.her.Identity.Name}})
	})
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.replaceCaller()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	newcomer := s.stranger(nil)
	s.On(s.caller, func() {
		names := []string{newcomer.Identity.Name}
		for _, text := range []string{"", "Another order"} {
			if err := s.caller.RollCalls.RemindOf(s.id, text, names); !errors.Is(err, rollcall.ErrInvalid) {
				t.Errorf("a reminder with %q gives %v", text, err)
			}
		}
		s.Must(s.caller.RollCalls.RemindOf(s.id, order, names))
	})
	s.wantInbox(newcomer, order)
}

func TestAnAnswerUnderAKeyIsGivenOnce(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitOwed()
	answer := func(text string, want error) {
		s.On(s.her, func() {
			calls := s.her.RollCalls
			if err := calls.Once(s.id, "key", text, func() error { return calls.Answer(s.id, true, text, nil) }); err != want {
				t.Errorf("%q gives %v", text, err)
			}
		})
		s.Run(time.Second)
	}
	answer("two injured", nil)
	s.cutOff(s.her).Heal()
	answer("two injured", nil)
	answer("three injured", report.ErrKeyReused)
	s.wantInbox(s.caller, "HELP: two injured")
}

// Her phone forgets an answer that only the caller's lost phone could open, and she gives the other to his new one.
func TestAnAnswerThatIsRecoveredLateMakesNobodySafe(t *testing.T) {
	for first, second := range map[rollcall.State]rollcall.State{rollcall.Help: rollcall.Safe, rollcall.Safe: rollcall.Help} {
		t.Run(first.String(), func(t *testing.T) {
			s := newScene(t)
			s.ByCommand = true
			s.start(0)
			s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
			lost, his, hers := s.caller, sim.BackUpAndRestart(s.caller), sim.BackUpAndRestart(s.her)
			s.Run(sim.Soon)
			lost.Kill()
			s.answer(first)
			s.Run(sim.Soon)
			s.her.Restore(hers)
			s.replaceCaller()
			s.Run(time.Minute)
			s.answer(second)
			s.awaitRow(second, rollcall.NoDoubt)
			if _, err := s.caller.Recover(lost, his); err != nil || len(s.row().Answers) != 2 {
				t.Fatalf("the recovery gave %v, and her row is %+v", err, s.row())
			}
			s.Never("she is safe", time.Minute, func() bool { return s.row().State != rollcall.Help })
			s.awaitRow(rollcall.Help, rollcall.OrderUnknown)
			s.awaitOwed()
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}
