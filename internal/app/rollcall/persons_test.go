package rollcall_test

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// withLaptop starts a call that reaches her phone, and a laptop that the caller has yet to hear of.
func (s *scene) withLaptop() *sim.Device {
	laptop := s.AddDevice(s.her.Identity.Name)
	s.Run(time.Second)
	laptop.Start()
	s.Run(sim.Soon)
	s.start(0)
	s.awaitOwed()
	s.Await("her laptop to be asked", time.Minute, func() bool { return s.at(laptop).Owed })
	return laptop
}

func (s *scene) answerOn(d *sim.Device, state rollcall.State) (err error) {
	s.On(d, func() { err = d.RollCalls.Answer(s.id, state == rollcall.Help, "", nil) })
	return err
}

func TestOneAnswerDoesForAllHerDevices(t *testing.T) {
	s := newScene(t)
	laptop := s.withLaptop()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	if call := s.at(s.caller); call.Asked != 1 || call.Counts != [len(call.Counts)]int{rollcall.Safe: 1} || s.at(laptop).Owed {
		t.Errorf("the table is %+v, and her laptop has %+v", call, s.at(laptop))
	}
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, nil)) })
	s.wantInbox(laptop, "Are you safe?")

	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	s.On(s.caller, func() { s.Must(s.caller.RollCalls.Remind(s.id, nil)) })
	s.Await("her laptop to ask again", time.Minute, func() bool { return s.at(laptop).Owed })
}

func TestHerLaptopsSafeCountsThoughHerNewPhoneHasYetToAnswer(t *testing.T) {
	s := newScene(t)
	laptop := s.withLaptop()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	next := s.her.Replace()
	s.her.Destroy()
	s.PublishCards(next.Card)
	next.Start()
	s.awaitRow(rollcall.Reached, rollcall.NewPhone)
	s.Must(s.answerOn(laptop, rollcall.Safe))
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestOnlyItsOwnDeviceEndsACallForHelp(t *testing.T) {
	s := newScene(t)
	laptop := s.withLaptop()
	away := s.Confine(laptop)
	s.answer(rollcall.Help)
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	s.Must(s.answerOn(laptop, rollcall.Safe))
	away.Heal()
	s.Never("she is safe", 2*time.Minute, func() bool { return s.row().State != rollcall.Help })
	if err := s.answerOn(laptop, rollcall.Safe); !errors.Is(err, rollcall.ErrHelpElsewhere) || len(s.row().Answers) != 2 {
		t.Errorf("once the laptop knows, its answer gives %v, and her row has %+v", err, s.row().Answers)
	}
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestARestoredCallerShowsNobodySafeUntilEachOfHerDevicesHasSpoken(t *testing.T) {
	s := newScene(t)
	laptop := s.withLaptop()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	backup := s.caller.Backup()
	s.Must(s.answerOn(laptop, rollcall.Help))
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
	laptop.Kill()
	s.ByCommand = true
	s.caller.Restore(backup)
	s.Never("she is safe", 2*time.Minute, func() bool { return s.row().State == rollcall.Safe })
	laptop.Start()
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}

func TestACallerWhoseCellIsDownShowsNobodySafeUntilEachOfHerDevicesHasSpoken(t *testing.T) {
	s := newScene(t)
	laptop := s.withLaptop()
	s.caller.Kill()
	away := s.Confine(s.her)
	s.Must(s.answerOn(laptop, rollcall.Help))
	s.Await("it to be saved", time.Minute, func() bool { return s.at(laptop).Delivery == report.Saved })
	laptop.Kill()
	s.PowerDown(s.caller.Home()...)
	s.answer(rollcall.Safe)
	s.Run(time.Minute)
	s.caller.Start()
	away.Heal()
	s.Await("her phone's answer", 5*time.Minute, func() bool { return len(s.row().Answers) > 0 })
	s.Never("she is safe", 5*time.Minute, func() bool { return s.row().State == rollcall.Safe })
	laptop.Start()
	s.awaitRow(rollcall.Help, rollcall.NoDoubt)
}
