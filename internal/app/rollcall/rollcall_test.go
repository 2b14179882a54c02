package rollcall_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A scene is a caller and one person, in virtual time. The simulation's TestRollCalls mixes restores and replacements at random.
type scene struct {
	*sim.Network
	caller, her *sim.Device
	id          string
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	n, caller, her := sim.Script(t, sim.Config{Cells: 2, Devices: 6, RollCalls: true})
	return &scene{Network: n, caller: caller, her: her}
}

func (s *scene) start(validFor time.Duration, others ...string) {
	s.On(s.caller, func() {
		var err error
		s.id, err = s.caller.RollCalls.Start(rollcall.Question{Text: "Are you safe?", To: append(others, s.her.Identity.Name), ValidFor: validFor, Key: "flood"})
		s.Must(err)
	})
}

// cutOff restarts a device with no network, and so without the relays' time.
func (s *scene) cutOff(d *sim.Device) *sim.Cut {
	d.CutPower()
	defer d.Start()
	return s.Confine(d)
}

func (s *scene) at(d *sim.Device) rollcall.Call {
	call, _ := d.RollCalls.Find(s.id)
	return call
}

func (s *scene) awaitOwed() {
	s.T.Helper()
	s.Await("her to owe an answer", time.Minute, func() bool { return s.at(s.her).Owed })
}

func (s *scene) answer(state rollcall.State) {
	s.On(s.her, func() { s.Must(s.her.RollCalls.Answer(s.id, state == rollcall.Help, "", nil)) })
}

func (s *scene) row() rollcall.Person {
	people, _ := s.caller.RollCalls.People(s.id, []string{s.her.Identity.Name})
	return append(people, rollcall.Person{State: rollcall.NotReached})[0]
}

func (s *scene) awaitRow(state rollcall.State, doubt rollcall.Doubt) {
	s.T.Helper()
	if !s.Within(time.Minute, func() bool { return s.row().State == state && s.row().Doubt == doubt }) {
		s.Failf("her row is %+v, want %v with the doubt %q", s.row(), state, doubt)
	}
	s.Run(time.Second)
}

func (s *scene) wantInbox(d *sim.Device, want ...string) {
	s.T.Helper()
	s.Run(5 * time.Second)
	var bodies []string
	for _, m := range d.Endpoint.Inbox(0, 100) {
		bodies = append(bodies, string(m.Body))
	}
	if !slices.Equal(bodies, want) {
		s.Failf("%s has %q, want %q", d, bodies, want)
	}
}

func TestOnlyTheSilentAreReminded(t *testing.T) {
	s := newScene(t)
	remind := func() { s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, nil)) }) }
	away := s.Confine(s.her)
	s.start(0)
	s.Run(time.Second)
	remind() // the first is still on its way
	away.Heal()
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	remind()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	remind()
	s.wantInbox(s.her, "Are you safe?", "Are you safe?")
	s.wantInbox(s.caller)
}

func TestARevocationEndsSafetyAndHidesNoCallForHelp(t *testing.T) {
	for said, shown := range map[rollcall.State][2]rollcall.State{rollcall.Safe: {rollcall.Revoked, rollcall.Reached}, rollcall.Help: {rollcall.Help, rollcall.Help}} {
		t.Run(said.String(), func(t *testing.T) {
			s := newScene(t)
			s.start(0)
			s.awaitOwed()
			s.answer(said)
			s.awaitRow(said, rollcall.NoDoubt)
			s.PublishCards(s.her.Revoke())
			s.Await("the caller to find out", time.Minute, func() bool { return s.row().Revoked })
			s.awaitRow(shown[0], rollcall.NoDoubt)
			s.her = s.her.Replace()
			s.PublishCards(s.her.Card)
			s.awaitOwed()
			s.awaitRow(shown[1], rollcall.NewPhone)
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}

func TestAnOldSafeFromABackupHidesNoLaterHelp(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	silent, away := sim.BackUpAndRestart(s.her), s.cutOff(s.her)
	s.her.Skew = time.Hour // so that the answer looks like the later one, and is not marked late
	s.answer(rollcall.Safe)
	s.her.Skew = 0
	unsent := sim.BackUpAndRestart(s.her)
	s.ByCommand = true
	s.her.Restore(silent)
	away.Heal()
	s.Run(5 * time.Second)
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)

	s.her.Restore(unsent)
	s.awaitRow(rollcall.Help, rollcall.OrderUnknown)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestARestoredCallerShowsNobodyAsSafeOnItsBackupsWord(t *testing.T) {
	s := newScene(t)
	before := sim.BackUpAndRestart(s.caller)
	s.start(0, "absent")
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	during := sim.BackUpAndRestart(s.caller)
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)

	s.ByCommand = true
	s.caller.Restore(during)
	if row := s.row(); row.State == rollcall.Safe || row.Doubt != rollcall.MailLost {
		t.Errorf("before it has connected, her row is %+v", row)
	}
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	s.wantInbox(s.caller, "HELP")

	s.caller.Restore(before)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	s.wantInbox(s.caller, "HELP")
	if call := s.at(s.caller); !call.Recovered || call.Unknown != 1 || call.Text != "Are you safe?" || len(s.row().Answers) != 2 {
		t.Errorf("from before the call, it recovers %+v with %+v", call, s.row())
	}
	s.wantInbox(s.her, "Are you safe?")
}

func TestAGapMakesSafetyDoubtfulUntilHerPhoneConfirmsIt(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	away := s.cutOff(s.her)
	s.On(s.caller, func() { s.caller.RollCalls.Gap(s.her.Identity.Name) })
	s.awaitRow(rollcall.Seen, rollcall.MailLost)
	away.Heal()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestWrongClocksNeitherEndNorProlongACall(t *testing.T) {
	for _, skew := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			s := newScene(t)
			for _, d := range []*sim.Device{s.caller, s.her} {
				d.CutPower()
				d.Skew, skew = skew, -skew
				d.Start()
			}
			s.start(10 * time.Minute) // before the caller has heard the time
			s.awaitOwed()
			s.Never("the call ends early", 9*time.Minute, func() bool { return !s.at(s.her).Owed || s.at(s.caller).Phase != rollcall.Open })
			told := false
			s.her.Hear = func(e report.Event) { told = told || e.Kind == report.RollCallChanged }
			s.Run(2 * time.Minute)
			if mark := s.her.Endpoint.Inbox(0, 1)[0].RollCall; mark.State != "expired" || s.at(s.her).Owed || !told {
				t.Errorf("after its time, the question is marked %+v, and an event has come: %v", mark, told)
			}
		})
	}
}

func TestACrashWhileAskingLeavesNobodyOutAndAPromptAnswerSparesASeenNote(t *testing.T) {
	s := newScene(t)
	var others []string
	for i := range 3000 {
		others = append(others, fmt.Sprint("absent", i))
	}
	away := s.cutOff(s.caller)
	s.start(0, others...)
	if !s.caller.RollCalls.Busy() {
		t.Fatal("everyone was asked before the crash")
	}
	s.caller.CutPower()
	away.Heal()
	s.caller.Start()
	s.awaitOwed()
	s.On(s.her, func() { s.Must(s.her.RollCalls.See(s.id)) })
	s.Run(time.Second)
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.Run(2 * time.Second)
	if asked, said := s.caller.Status().OutboxPos, s.her.Status().OutboxPos; asked != 3001 || said != 1 {
		t.Errorf("the caller has sent %d messages, and she %d", asked, said)
	}
}

func TestAnAnswerThatIsCancelledIsOwedAgain(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	s.cutOff(s.her)
	s.answer(rollcall.Help)
	s.On(s.her, func() { s.her.Endpoint.Cancel(1, func(_ report.Outgoing, err error) { s.Must(err) }) })
	s.awaitOwed()
}

func TestOnlyACallForHelpBringsBackADeletedCall(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "")) })
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Delete(s.id)) })
	s.answer(rollcall.Safe)
	s.Never("it comes back", 5*time.Second, func() bool { return len(s.caller.RollCalls.List()) > 0 })
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestABadQuestionStoresNothing(t *testing.T) {
	s := newScene(t)
	s.start(0)
	her := []string{s.her.Identity.Name}
	for _, q := range []rollcall.Question{
		{Text: " ", To: her}, {Text: "\xff", To: her}, {Text: strings.Repeat("x", rollcall.MaxText+1), To: her},
		{Text: "?", To: []string{s.caller.Identity.Name}}, {Text: "?", To: []string{"no name"}}, {Text: "?", To: her, ValidFor: -time.Hour},
		{Text: "Another question", To: her, Key: "flood"}, {Text: "Are you safe?", To: []string{"another"}, Key: "flood"},
	} {
		s.On(s.caller, func() {
			_, err := s.caller.RollCalls.Start(q)
			if (!errors.Is(err, rollcall.ErrInvalid) && !errors.Is(err, report.ErrKeyReused)) || len(s.caller.RollCalls.List()) != 1 {
				t.Errorf("%.20q to %v gives %v", q.Text, q.To, err)
			}
		})
	}
}

// copyAll has a third device send copies of all that one device has sent.
func (s *scene) copyAll(third, of, to *sim.Device) {
	s.Run(5 * time.Second)
	s.On(third, func() {
		for _, m := range s.Letters {
			if m.Sent.From == of.Identity.Name {
				third.RollCalls.Outbox.SendFields([8]byte{}, to.Identity.Name, m.Label.Data, m.Label.Fields)
			}
		}
	})
	s.Run(5 * time.Second)
}

func TestNobodyClosesOrAnswersForAnother(t *testing.T) {
	s := newScene(t)
	third := sim.Bystander(s.Network, s.caller, s.her)
	s.start(0)
	s.awaitOwed()
	s.answer(rollcall.Help)
	s.copyAll(third, s.her, s.caller)
	people, _ := s.caller.RollCalls.People(s.id, []string{third.Identity.Name})
	if people[0].State != rollcall.Help || !people[0].Unasked || len(s.row().Answers) != 1 {
		t.Errorf("a copy of her answer gives the rows %+v and %+v", people[0], s.row())
	}

	s.her.CutPower()
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Close(s.id, "")) })
	s.copyAll(third, s.caller, s.caller)
	if calls := s.caller.RollCalls.List(); len(calls) != 2 || calls[0].ID == calls[1].ID || calls[0].Caller == calls[1].Caller {
		t.Errorf("copies of the caller's messages are not a call of their own: %+v", calls)
	}
}

func TestOneCallerCannotFillAPhoneWithCalls(t *testing.T) {
	s := newScene(t)
	for range 300 {
		s.On(s.caller, func() {
			s.id, _ = s.caller.RollCalls.Start(rollcall.Question{Text: "?", To: []string{s.her.Identity.Name}})
		})
	}
	s.awaitOwed()
	if held := len(s.her.RollCalls.List()); held != 256 {
		t.Errorf("she holds %d calls", held)
	}
}
