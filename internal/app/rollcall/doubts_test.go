package rollcall_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

func TestAnswersUnderAnExpiredRosterLeaveAfterTheRenewal(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.Sign(func(r *roster.Roster) { r.Expires = r.Issued.Add(time.Minute) })
	s.Publish()
	s.Await("the expiry", 3*time.Minute, func() bool { return s.her.Status().Expired && s.caller.Status().Expired })
	s.answer(rollcall.Safe)
	s.answer(rollcall.Help)
	s.Run(time.Second)
	s.her.CutPower()
	s.her.Start()
	s.Never("an answer leaves", 2*time.Minute, func() bool { return len(s.row().Answers) > 1 })
	if hers := s.at(s.her); hers.Hindrance != endpoint.RosterExpired || hers.Delivery != report.Queued {
		t.Errorf("her phone shows %+v", hers)
	}
	if his := s.at(s.caller); his.Hindrance != endpoint.RosterExpired || his.Counts[rollcall.Safe] != 0 || s.row().Doubt != rollcall.NotReceiving {
		t.Errorf("the caller shows %+v with %+v", his, s.row())
	}
	s.Renew()
	s.Publish()
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestASecondCopyOfTheCallerHidesNoCallForHelp(t *testing.T) {
	for left := range 2 {
		for _, said := range []rollcall.State{rollcall.Help, rollcall.Safe} {
			t.Run(fmt.Sprint(left, said), func(t *testing.T) {
				s := newScene(t)
				s.startAndAnswer(0, rollcall.Safe)
				copies := []*sim.Device{s.caller, s.caller.Copy(sim.BackUpAndRestart(s.caller))}
				s.caller = copies[left]
				answerWithout := func(absent *sim.Device, state rollcall.State) {
					defer s.Confine(absent).Heal()
					s.answer(state)
					s.Await("the other copy to take it", 2*time.Minute, func() bool { return s.at(s.her).Delivery == report.Delivered })
				}
				s.Run(time.Minute)
				answerWithout(copies[1-left], rollcall.Safe)
				s.Run(2 * time.Minute)
				answerWithout(s.caller, said)
				if s.row().State == rollcall.Safe {
					t.Error("she is safe, though her latest answer went to the other copy")
				}
				s.Confine(copies[1-left])
				s.Run(2 * time.Minute)
				s.awaitRow(said, rollcall.NoDoubt)
			})
		}
	}
}

// lackOne leaves the caller a new phone, which has her row and knows of one more person. That one's phone is off.
func (s *scene) lackOne() (missing *sim.Device) {
	missing = sim.Bystander(s.Network, s.caller, s.her)
	s.start(0, missing.Identity.Name)
	s.Await("the question", time.Minute, func() bool { return s.at(missing).Owed && s.at(s.her).Owed })
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	missing.CutPower()
	s.replaceCaller()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	return missing
}

func (s *scene) add(people ...*sim.Device) {
	var names []string
	for _, d := range people {
		names = append(names, d.Identity.Name)
	}
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, names)) })
}

func (s *scene) stranger(to *sim.Device) *sim.Device {
	for _, d := range s.Devices {
		if d != s.her && d != to && d.Identity.Name != s.caller.Identity.Name {
			return d
		}
	}
	return nil
}

func TestANewcomerStandsForNobodyWhoIsMissing(t *testing.T) {
	s := newScene(t)
	missing := s.lackOne()
	newcomer := s.stranger(missing)
	s.add(newcomer)
	s.Never("the count of the unknown changes", time.Minute, func() bool { return s.at(s.caller).Unknown != 1 })
	s.add(s.her, missing)
	if call := s.at(s.caller); call.Unknown != 0 || call.Asked != 3 {
		t.Errorf("with the first list too, the call is %+v", call)
	}
}

func TestThePhonesSortOutAListThatHasChanged(t *testing.T) {
	s := newScene(t)
	missing := s.lackOne()
	s.add(s.her, missing, s.stranger(missing))
	missing.Start()
	s.Run(time.Minute)
	if call := s.at(s.caller); call.Unknown != 0 || call.Asked != 3 {
		t.Errorf("the call is %+v", call)
	}
}

func TestTheEndReachesThoseWhoHadNoRow(t *testing.T) {
	for _, by := range []string{"her own phone", "the list"} {
		t.Run(by, func(t *testing.T) {
			s := newScene(t)
			missing := s.lackOne()
			s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "The road is mined")) })
			if by == "the list" {
				s.add(s.her, missing)
				s.Run(10 * time.Second)
				s.caller.CutPower()
			}
			missing.Start()
			s.Await("the end", 2*time.Minute, func() bool { return s.at(missing).ClosingText == "The road is mined" })
		})
	}
}

func TestSomeoneWhoseAnswersHaveNoKnownOrderIsAskedAgain(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.her.Destroy()
	s.her = s.her.Replace()
	s.PublishCards(s.her.Card)
	s.awaitOwed()
	s.Run(5 * time.Second)
	away := s.cutOff(s.her)
	s.answer(rollcall.Help)
	away.Heal()
	s.awaitRow(rollcall.Help, rollcall.OrderUnknown)
	s.awaitOwed()
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestAnEndedCallForHelpBringsNoDeletedCallBack(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.closeAndDelete()
	s.On(s.caller, func() { s.caller.RollCalls.Gap(s.her.Identity.Name) })
	s.Never("it comes back", time.Minute, func() bool { return len(s.caller.RollCalls.List()) > 0 })
}

func (s *scene) closeAndDelete() {
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "")) })
	s.Run(15 * time.Second)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Delete(s.id)) })
}

func TestADeletedCallsKeyStartsNothing(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.closeAndDelete()
	s.On(s.caller, func() {
		if _, err := s.caller.RollCalls.Start(rollcall.Question{Text: "Are you safe?", To: []string{s.her.Identity.Name}, Key: "flood"}); err == nil {
			t.Error("everyone is asked again")
		}
	})
}

func TestNoCopyOfACancelledAnswerLeaves(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	away := s.cutOff(s.her)
	s.answer(rollcall.Help)
	s.answer(rollcall.Help)
	s.cancel(s.her, 2)
	s.cancel(s.her, 1)
	away.Heal()
	s.Never("the caller has an answer", 2*time.Minute, func() bool { return len(s.row().Answers) > 0 })
}
