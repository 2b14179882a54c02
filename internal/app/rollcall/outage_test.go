package rollcall_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (s *scene) takeCallersCellDown() {
	s.PowerDown(s.caller.Home()...)
	s.Await("the caller to know", sim.OutageNotice, func() bool { return s.caller.Status().HomeDown })
}

func TestACallerWhoseCellIsDownDoubtsASafeUntilThatPhoneIsHeard(t *testing.T) {
	for _, latest := range []rollcall.State{rollcall.Help, rollcall.Safe} {
		t.Run(latest.String(), func(t *testing.T) {
			s := newScene(t)
			s.start(0)
			s.awaitOwed()
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			s.caller.Kill()
			if latest == rollcall.Help {
				s.answer(latest)
				s.Await("it to be saved", time.Minute, func() bool { return s.at(s.her).Delivery == report.Saved })
			}
			s.her.Kill()
			s.PowerDown(s.caller.Home()...)
			s.Run(time.Minute)
			s.caller.Start()
			s.awaitRow(rollcall.Seen, rollcall.CellDown)
			s.caller.Kill()
			s.caller.Start()
			s.Never("she is safe again, unheard", 5*time.Minute, func() bool { return s.row().State == rollcall.Safe })
			s.her.Start()
			s.awaitRow(latest, rollcall.NoDoubt)

			s.her.Kill()
			s.caller.Kill()
			s.caller.Start()
			s.Never("one outage is allowed for twice", 2*time.Minute, func() bool { return s.row().State != latest })
		})
	}
}

func TestARollCallThatStartsWhileItsCallersCellIsDownGetsItsAnswers(t *testing.T) {
	s := newScene(t)
	s.takeCallersCellDown()
	s.start(0)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestARollCallReachesSomeoneWhoseCellIsDownAndSaysWhyItHasNot(t *testing.T) {
	s := newScene(t)
	s.her.Kill()
	s.PowerDown(s.her.Home()...)
	s.start(0)
	s.Await("the row to say why", 2*time.Minute, func() bool { return s.row().Reason == report.CellDownReason })
	s.her.Start()
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

// A third of the people live in the cell that is down. Either the caller does too, or he does not.
func TestALargeRollCallGetsThroughAnOutageOnASlowLink(t *testing.T) {
	for _, whose := range []string{"the caller's", "another"} {
		t.Run(whose, func(t *testing.T) {
			t.Parallel()
			n, caller, her := sim.Script(t, sim.Config{Cells: 3, Devices: 240, RollCalls: true, LeastCrowd: 32})
			s := &scene{Network: n, caller: caller, her: her}
			caller.Kill()
			sim.Radio(caller, 256, 300*time.Millisecond)
			caller.Start()
			s.PowerDown(map[string]*sim.Device{"the caller's": caller, "another": her}[whose].Home()...)
			s.Run(sim.OutageNotice)
			others := slices.DeleteFunc(slices.Clone(s.Devices), func(d *sim.Device) bool { return d == caller })
			var names []string
			for _, d := range others {
				names = append(names, d.Identity.Name)
			}
			s.start(0, names...)
			s.Await("all to be reached", 30*time.Second, func() bool { return s.at(caller).Counts[rollcall.Reached] == len(names) })
			for _, d := range others {
				d.Do(func() { s.Must(d.RollCalls.Answer(s.id, false, "", nil)) })
			}
			s.Await("all to be safe", 30*time.Second, func() bool { return s.at(caller).Counts[rollcall.Safe] == len(names) })
		})
	}
}

// leaveHelpInCallersCell has her safe in his table, and her call for help saved for him. Both phones are then off.
func (s *scene) leaveHelpInCallersCell() {
	s.caller.Kill()
	s.answer(rollcall.Help)
	s.Await("it to be saved", time.Minute, func() bool { return s.at(s.her).Delivery == report.Saved })
	s.her.Kill()
}

func TestACallerDoubtsASafeThoughOneOfItsRelaysStillServesIt(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	home := s.caller.Home()
	away := s.Confine(home[0])
	s.leaveHelpInCallersCell()
	s.PowerDown(home[1:]...)
	s.Run(time.Minute)
	away.Heal()
	s.caller.Start()
	s.awaitRow(rollcall.Seen, rollcall.CellDown)
	s.her.Start()
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)

	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.her.Kill()
	s.caller.Kill()
	s.caller.Start()
	s.Never("one outage is allowed for twice", 2*time.Minute, func() bool { return s.row().State != rollcall.Safe })
}

func TestACallerWhoWasOffWhileItsCellWasLostAndReplacedDoubtsASafe(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.leaveHelpInCallersCell()
	s.loseCallersCell()
	s.caller.Start()
	s.awaitRow(rollcall.Seen, rollcall.CellDown)
	s.her.Start()
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func (s *scene) loseCallersCell() {
	home := s.caller.Home()
	sim.DestroyAll(home)
	s.ReplaceCell(home[0].Cell)
	s.Publish()
	s.Run(time.Minute)
}

func TestNeitherOneBurnNorTheEndOfAKnownOutageCastsANewDoubt(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	isDoubted := func() bool { return s.row().State != rollcall.Safe }
	for seat := range 2 {
		s.Burn(s.caller.Home()[seat])
		s.Publish()
		s.Never("a burn casts a doubt", 2*time.Minute, isDoubted)
	}
	s.takeCallersCellDown()
	s.Run(time.Minute)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.her.Kill()
	s.loseCallersCell()
	s.Never("the replacement casts a doubt", 2*time.Minute, isDoubted)
}

func TestAMoveCastsADoubtUnlessTheCallerWasServedUntilThen(t *testing.T) {
	t.Run("away from a cell that is down", func(t *testing.T) {
		s := newScene(t)
		s.startAndAnswer(0, rollcall.Safe)
		s.leaveHelpInCallersCell()
		s.PowerDown(s.caller.Home()...)
		sim.AddHomeFor(s.Network, s.caller)
		s.Publish()
		s.Run(time.Minute)
		s.caller.Start()
		s.awaitRow(rollcall.Seen, rollcall.CellDown)
		s.her.Start()
		s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	})
	t.Run("served", func(t *testing.T) {
		s := newScene(t)
		s.startAndAnswer(0, rollcall.Safe)
		s.her.Kill()
		s.Run(time.Minute)
		cell := sim.AddHomeFor(s.Network, s.caller)
		s.Publish()
		s.Never("the move casts a doubt", 2*time.Minute, func() bool { return s.row().State != rollcall.Safe })
		if s.caller.Status().Cell != cell {
			t.Error("it has not moved")
		}
	})
}
