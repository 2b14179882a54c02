package rollcall_test

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (s *scene) cancel(d *sim.Device, pos uint64) {
	s.Run(5 * time.Second)
	s.On(d, func() { d.Endpoint.Cancel(pos, func(_ report.Outgoing, err error) { s.Must(err) }) })
}

// Her second phone, a witness's note and a restore would each tell her of it.
func TestNoNoteCarriesACancelledQuestion(t *testing.T) {
	s := newScene(t)
	s.her.Destroy()
	s.her = s.her.Replace()
	s.PublishCards(s.her.Card)
	s.Run(5 * time.Second)
	away := s.Confine(s.caller)
	s.Run(2 * time.Minute)
	s.start(0)
	s.Run(time.Second)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, []string{"absent"})) })
	s.cancel(s.caller, 1)
	away.Heal()
	s.Run(time.Minute)
	s.ByCommand = true
	s.caller.Restore(sim.BackUpAndRestart(s.caller))
	s.Never("she has it", time.Minute, func() bool { return len(s.her.RollCalls.List()) > 0 })
	s.add()
	s.wantInbox(s.her, "Are you safe?")
}

func TestAQueuedCallForHelpShowsAsQueuedAfterALaterAnswerIsCancelled(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	s.cutOff(s.her)
	s.answer(rollcall.Help)
	s.answer(rollcall.Safe)
	s.cancel(s.her, 2)
	s.Never("another state", time.Minute, func() bool { return s.at(s.her).Delivery != report.Queued })
}

func TestACallThatSheHasDeletedComesBackOnlyByAReminder(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.On(s.her, func() {
		if err := s.her.RollCalls.Delete(s.id); !errors.Is(err, rollcall.ErrNeedsHelp) {
			s.Failf("deleting her own call for help gives %v", err)
		}
	})
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.On(s.her, func() { s.Must(s.her.RollCalls.Delete(s.id)) })
	sim.BackUpAndRestart(s.her)
	s.ByCommand = true
	s.caller.Restore(sim.BackUpAndRestart(s.caller))
	s.Never("it comes back", time.Minute, func() bool { return len(s.her.RollCalls.List()) > 0 })
	s.wantInbox(s.her, "Are you safe?")
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)

	s.her.Kill() // so that her row stays in doubt, and she is reminded
	s.caller.Restore(sim.BackUpAndRestart(s.caller))
	s.awaitRow(rollcall.Seen, rollcall.MailLost)
	s.add()
	s.her.Start()
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestARestoredCallerDoesNotReopenWhatSheHasDeleted(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	backup := sim.BackUpAndRestart(s.caller)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "Stand down")) })
	s.Run(10 * time.Second)
	s.On(s.her, func() { s.Must(s.her.RollCalls.Delete(s.id)) })
	s.ByCommand = true
	s.caller.Restore(backup)
	s.Never("it comes back", time.Minute, func() bool { return len(s.her.RollCalls.List()) > 0 })
	s.wantInbox(s.her, "Are you safe?", "Stand down")
}

func TestARevokedPhonesSafeEndsNoCallForHelp(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestAStickBringsTheTimeThatEndsACall(t *testing.T) {
	for validFor, onArrival := range map[time.Duration]rollcall.Phase{10 * time.Minute: rollcall.Expired, 30 * time.Minute: rollcall.Open} {
		t.Run(validFor.String(), func(t *testing.T) {
			s := newScene(t)
			town, stick := sim.Bystander(s.Network, s.caller, s.her), new(sim.Stick)
			s.NewCamp(s.her, town)
			s.Confine(s.her)
			s.Run(2 * time.Minute)
			s.her.Swap(stick)
			s.her.CutPower()
			s.start(validFor)
			s.Run(20 * time.Minute)
			town.Swap(stick)
			s.her.Start()
			s.her.Swap(stick)
			s.wantPhase(onArrival)
			s.Run(11 * time.Minute)
			s.her.CutPower()
			s.her.Start()
			s.wantPhase(rollcall.Expired)
		})
	}
}

func (s *scene) close(text string) {
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, text)) })
	s.Run(5 * time.Second)
}

func TestNoNoteCarriesACancelledEnd(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	away := s.Confine(s.caller)
	s.Run(2 * time.Minute)
	s.close("All clear")
	closing := s.caller.Status().OutboxPos
	restate := func() {
		s.On(s.caller, func() { s.caller.RollCalls.WentBack() })
		s.Run(5 * time.Second)
	}
	restate()
	s.cancel(s.caller, closing)
	away.Heal()
	restate()
	s.Never("her roll call ends", time.Minute, func() bool { return !s.at(s.her).Owed })
	s.close("Stay inside")
	s.wantInbox(s.her, "Are you safe?", "Stay inside")
}

func TestNoEndCarriesACancelledQuestion(t *testing.T) {
	s := newScene(t)
	away := s.Confine(s.caller)
	s.Run(2 * time.Minute)
	s.start(0)
	s.Run(time.Second)
	s.close("Sent by mistake")
	s.cancel(s.caller, 1)
	away.Heal()
	s.Never("she has it", time.Minute, func() bool { return len(s.her.RollCalls.List()) > 0 })
}

func TestACancelledPostTakesBackWhatIsStillOwed(t *testing.T) {
	for _, order := range []string{"open", "closed", "told of the end"} {
		t.Run(order, func(t *testing.T) {
			s := newScene(t)
			away := s.Confine(s.caller)
			s.Run(2 * time.Minute)
			calls := s.caller.RollCalls
			withdraw := func() { calls.Withdraw(calls.PostOf(s.id, "Leave now")) }
			s.On(s.caller, func() {
				var err error
				s.id, err = calls.Start(rollcall.Question{Text: "Leave now", To: []string{s.her.Identity.Name}})
				if s.Must(err); order != "open" {
					s.Must(calls.Close(s.id, "Sent by mistake"))
				}
				if order != "told of the end" {
					withdraw()
				}
			})
			s.Run(5 * time.Second)
			s.On(s.caller, withdraw)
			away.Heal()
			s.Never("she has it", time.Minute, func() bool { return len(s.her.RollCalls.List()) > 0 })
		})
	}
}

func TestACancelledEndTakesBackWhatIsStillOwed(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitOwed()
	s.On(s.caller, func() {
		s.Must(s.caller.RollCalls.Close(s.id, "All clear"))
		s.caller.RollCalls.Withdraw(s.caller.RollCalls.PostOf(s.id, "All clear"))
		s.caller.RollCalls.WentBack()
	})
	s.Never("her roll call ends", time.Minute, func() bool { return !s.at(s.her).Owed })
	s.close("")
	if s.wantInbox(s.her, "Are you safe?"); s.at(s.her).Owed {
		t.Error("her roll call is still open")
	}
}

func TestACallHasOneClosingText(t *testing.T) {
	s := newScene(t)
	him := sim.Bystander(s.Network, s.caller, s.her)
	s.start(0, him.Identity.Name)
	s.Run(sim.Soon)
	away := s.Confine(s.caller)
	s.Run(2 * time.Minute)
	s.close("Go home")
	for _, sent := range s.caller.Endpoint.Index().Sent(report.Filter{To: s.her.Identity.Name, States: []report.State{report.Queued}}, 0, 1) {
		s.cancel(s.caller, sent.Pos)
	}
	away.Heal()
	s.On(s.caller, func() {
		if err := s.caller.RollCalls.Close(s.id, "Stay where you are"); !errors.Is(err, rollcall.ErrEnded) {
			s.Failf("another text gives %v", err)
		}
	})
	s.close("")
	s.Run(time.Minute)
	s.wantInbox(him, "Are you safe?", "Go home")
	if s.wantInbox(s.her, "Are you safe?"); s.at(s.her).Owed || s.at(s.caller).ClosingText != "Go home" {
		t.Errorf("she has %+v, and the caller %+v", s.at(s.her), s.at(s.caller))
	}
}

func TestACancelledEndGoesToNoRowThatIsMadeLater(t *testing.T) {
	s := newScene(t)
	missing := s.lackOne()
	s.On(s.caller, func() {
		s.Must(s.caller.RollCalls.Close(s.id, "All clear"))
		s.caller.RollCalls.Withdraw(s.caller.RollCalls.PostOf(s.id, "All clear"))
	})
	missing.Start()
	s.Await("his row", 5*time.Minute, func() bool { return s.at(s.caller).Unknown == 0 })
	s.Never("his roll call ends", time.Minute, func() bool { return s.at(missing).ClosingText != "" })
	s.close("All clear")
	s.Await("the end", time.Minute, func() bool { return s.at(missing).ClosingText == "All clear" })
}

func TestARepeatOfACallForHelpBringsNoDeletedCallBack(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.close("")
	s.On(s.caller, func() {
		s.Must(s.caller.RollCalls.DeleteDespiteHelp(s.id))
		s.caller.RollCalls.Gap(s.her.Identity.Name)
	})
	s.Never("it comes back", time.Minute, func() bool { return len(s.caller.RollCalls.List()) > 0 })
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestAnEndThatWasCancelledTooLateAndGivenAgainGoesToARowThatIsMadeLater(t *testing.T) {
	s := newScene(t)
	missing := s.lackOne()
	s.close("All clear")
	s.Await("her end", time.Minute, func() bool { return s.at(s.her).ClosingText == "All clear" })
	s.On(s.caller, func() { s.caller.RollCalls.Withdraw(s.caller.RollCalls.PostOf(s.id, "All clear")) })
	s.close("All clear")
	missing.Start()
	s.Await("his end", 5*time.Minute, func() bool { return s.at(missing).ClosingText == "All clear" })
	s.wantInbox(s.her, "Are you safe?", "All clear")
}
