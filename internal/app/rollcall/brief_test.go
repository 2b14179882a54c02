package rollcall_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// startLarge asks her among many who have no phones, until the lot lets her answer briefly.
func (s *scene) startLarge() {
	names := []string{s.her.Identity.Name}
	for i := range 520 {
		names = append(names, fmt.Sprint("absent", i))
	}
	for s.id == "" || s.caller.RollCalls.AnswersInFull(s.id, s.her.Identity.Name) {
		s.On(s.caller, func() {
			var err error
			s.id, err = s.caller.RollCalls.Start(rollcall.Question{Text: "Are you safe?", To: names})
			s.Must(err)
		})
	}
	s.awaitOwed()
}

func TestInALargeCallOnlyAPlainSafeIsBrief(t *testing.T) {
	s := newScene(t)
	s.startLarge()
	var largest int
	sim.Tally(s.Network, func(from, _ *world.Node, f wire.Frame) int {
		if upload, ok := f.(*wire.Upload); ok && from == s.her.Node {
			largest = max(largest, len(upload.Letter.Seal))
		}
		return 0
	})
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	brief := largest
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	if brief > 120 || largest < brief+len("Are you safe?") {
		t.Errorf(`"safe" took %d bytes, and "help" %d`, brief, largest)
	}
}

func TestACallerThatHasLostItsCallGetsItBackFromABriefAnswer(t *testing.T) {
	s := newScene(t)
	backup := s.caller.Backup()
	s.startLarge()
	s.caller.Kill()
	s.answer(rollcall.Safe)
	s.Run(10 * time.Second)
	s.her.Kill()
	s.caller.Restore(backup)
	s.Run(time.Minute)
	if row := s.row(); row.State == rollcall.Safe {
		t.Errorf("an answer from before the restore makes her %+v", row)
	}
	s.wantInbox(s.caller)
	s.her.Start()
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	if call := s.at(s.caller); call.Text != "Are you safe?" || call.Unconfirmed || call.Asked != 521 {
		t.Errorf("the call is %+v", call)
	}
}

func TestACallForHelpInALargeCallAlertsACallerThatHasLostIt(t *testing.T) {
	s := newScene(t)
	backup := s.caller.Backup()
	s.startLarge()
	s.caller.Kill()
	s.answer(rollcall.Help)
	s.Run(10 * time.Second)
	s.her.Kill()
	s.caller.Restore(backup)
	s.Await("her call for help", time.Minute, func() bool { return s.row().State == rollcall.Help })
	if s.wantInbox(s.caller, "HELP"); s.at(s.caller).Text != "Are you safe?" {
		t.Errorf("the call is %+v", s.at(s.caller))
	}
	s.her.Start()
	s.Await("the call to be confirmed", time.Minute, func() bool { return !s.at(s.caller).Unconfirmed })
}
