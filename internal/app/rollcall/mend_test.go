package rollcall_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func (s *scene) replaceCaller() {
	s.caller.Destroy()
	s.caller = s.caller.Replace()
	s.PublishCards(s.caller.Card)
}

// startAndAnswer leaves her answer in the caller's table.
func (s *scene) startAndAnswer(validFor time.Duration, state rollcall.State) {
	s.start(validFor)
	s.awaitOwed()
	s.answer(state)
	s.awaitRow(state, rollcall.NoDoubt)
}

func TestACancelledAnswerIsNeverRepeated(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	backup, away := sim.BackUpAndRestart(s.caller), s.cutOff(s.her)
	s.answer(rollcall.Safe)
	s.Run(time.Second)
	last := s.her.Status().OutboxPos
	s.On(s.her, func() { s.her.Endpoint.Cancel(last, func(_ report.Outgoing, err error) { s.Must(err) }) })
	away.Heal()
	s.ByCommand = true
	s.caller.Restore(backup)
	s.Never("it ends her call for help", 2*time.Minute, func() bool { return s.row().State != rollcall.Help })
	if own := s.at(s.her); len(own.Answers) != 1 || own.Delivery != report.Delivered || !own.Owed {
		t.Errorf("her own phone shows %+v", own)
	}
}

func TestPeopleWhoWereAddedAreMissedByACallerThatLostThem(t *testing.T) {
	for _, fate := range []string{"restored", "replaced"} {
		t.Run(fate, func(t *testing.T) {
			s := newScene(t)
			s.startAndAnswer(0, rollcall.Safe)
			backup := sim.BackUpAndRestart(s.caller)
			add := func() { s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, []string{"absent"})) }) }
			add()
			s.Run(10 * time.Second)
			if fate == "restored" {
				s.ByCommand = true
				s.caller.Restore(backup)
			} else {
				s.replaceCaller()
			}
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			if call := s.at(s.caller); call.Unknown != 1 {
				t.Errorf("the table reads as if everyone were safe: %+v", call)
			}
			add()
			if call := s.at(s.caller); call.Unknown != 0 || call.Counts[rollcall.NotReached] != 1 {
				t.Errorf("after the same reminder, the call is %+v", call)
			}
			s.wantInbox(s.her, "Are you safe?")
		})
	}
}

func TestACallForHelpReachesTheCallersNewPhoneAfterTheEnd(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(time.Minute, rollcall.Help)
	s.Run(2 * time.Minute)
	s.replaceCaller()
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestNobodyGivesARecoveredCallAnotherQuestion(t *testing.T) {
	s := newScene(t)
	third := sim.Bystander(s.Network, s.caller, s.her)
	s.startAndAnswer(0, rollcall.Safe)
	s.her.CutPower()
	s.replaceCaller()
	s.On(third, func() {
		for _, m := range s.Letters {
			if m.Sent.From == s.her.Identity.Name {
				forged := slices.Clone(m.Label.Fields)
				forged[0].Value = bytes.ReplaceAll(forged[0].Value, []byte("Are you safe?"), []byte("Go to the dam"))
				third.RollCalls.Outbox.SendFields([8]byte{}, s.caller.Identity.Name, m.Label.Data, forged)
			}
		}
	})
	s.Run(10 * time.Second)
	s.her.Start()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	if text := s.at(s.caller).Text; text != "Are you safe?" {
		t.Errorf("a reminder would say %q in the caller's name", text)
	}
}

func TestManyCallsOfOneCallerCostTheLookUpsOfOne(t *testing.T) {
	s := newScene(t)
	third := sim.Bystander(s.Network, s.caller, s.her)
	for _, d := range append(slices.Repeat([]*sim.Device{s.her}, 50), third) {
		s.On(s.caller, func() {
			_, err := s.caller.RollCalls.Start(rollcall.Question{Text: "?", To: []string{d.Identity.Name}})
			s.Must(err)
		})
	}
	s.Run(time.Minute)
	lookups := func(by *sim.Device) *int {
		return sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
			if _, is := f.(*wire.Lookup); is && from == by.Node {
				return 1
			}
			return 0
		})
	}
	many, one := lookups(s.her), lookups(third)
	s.Run(10 * time.Minute)
	if *many == 0 || *many/2 > *one {
		t.Errorf("50 calls cost %d look-ups, and one costs %d", *many, *one)
	}
}

// The lost store may have had a later answer from her in a camp.
func TestAnAnswerFromBeforeARestoreMakesNobodySafe(t *testing.T) {
	for _, when := range []string{"before the start", "after it"} {
		t.Run(when, func(t *testing.T) {
			s := newScene(t)
			backup := sim.BackUpAndRestart(s.caller)
			s.start(0)
			if s.awaitRow(rollcall.Reached, rollcall.NoDoubt); when == "after it" {
				backup = sim.BackUpAndRestart(s.caller)
			}
			s.caller.CutPower()
			s.answer(rollcall.Safe)
			s.Run(10 * time.Second)
			s.her.CutPower()
			s.ByCommand = true
			s.caller.Restore(backup)
			s.Never("she is safe", time.Minute, func() bool { return s.row().State == rollcall.Safe })
			s.awaitRow(rollcall.Seen, rollcall.MailLost)
			s.her.Start()
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}

func TestWhatIsSaidAgainToANewPhoneIsMarked(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	expectMarks := func(d *sim.Device) {
		s.Await("the message", 2*time.Minute, func() bool { return len(d.Endpoint.Inbox(0, 1)) == 1 })
		if in := d.Endpoint.Inbox(0, 1)[0]; !in.MayRepeat || (!in.OrderUnknown && !in.Late) {
			t.Errorf("%s has %+v", d, in)
		}
	}
	s.replaceCaller()
	expectMarks(s.caller)
	s.her.Destroy()
	s.her = s.her.Replace()
	s.PublishCards(s.her.Card)
	expectMarks(s.her)
}

func TestACallForHelpFromACampReachesAStandbyOnceHerPhoneConnects(t *testing.T) {
	s := newScene(t)
	camp := s.NewCamp(s.caller, s.her)
	s.Run(10 * time.Second)
	backup := sim.BackUpAndRestart(s.caller)
	hers, his := camp.Isolate(s.her), camp.Isolate(s.caller)
	s.Run(2 * time.Minute)
	s.startAndAnswer(0, rollcall.Help)
	s.caller.CutPower()
	his.Heal()
	apart := s.Confine(s.her)
	s.ByCommand = true
	s.caller.Restore(backup)
	s.Run(time.Hour)
	hers.Heal()
	apart.Heal()
	s.Await("her call for help", 2*time.Minute, func() bool { return s.row().State == rollcall.Help })
}
