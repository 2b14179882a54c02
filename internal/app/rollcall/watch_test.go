package rollcall_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

// wakeUntil runs a device only as a phone's system does: briefly, and until it has no more to do.
func (s *scene) wakeUntil(d *sim.Device, what string, done func() bool) {
	s.T.Helper()
	for range 30 {
		d.Start()
		s.Run(time.Second)
		s.Await("the wake's work", 20*time.Second, func() bool { return !d.RollCalls.Busy() && !d.Endpoint.Saving() })
		s.Run(time.Second)
		d.CutPower()
		s.Run(10 * time.Second)
	}
	d.Start()
	if !done() {
		s.Failf("30 wakes did not bring %s", what)
	}
}

func TestShortWakesTakeACallForHelpToTheCallersNewPhone(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Help)
	s.her.CutPower()
	s.replaceCaller()
	s.wakeUntil(s.her, "her call for help", func() bool { return s.row().State == rollcall.Help })
}

func TestShortWakesReachTheEndOfTheList(t *testing.T) {
	s := newScene(t)
	var names []string
	for _, d := range s.Devices {
		if d != s.caller {
			names, s.her = append(names, d.Identity.Name), d
		}
	}
	s.start(0, names...)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.caller.CutPower()
	s.PublishCards(s.her.Revoke())
	s.wakeUntil(s.caller, "her revocation", func() bool { return s.row().State == rollcall.Revoked })
}

func TestNamesWithoutPhonesHideNoRevocation(t *testing.T) {
	s := newScene(t)
	var absent []string
	for i := range 600 {
		absent = append(absent, fmt.Sprint("absent", i))
	}
	s.start(0, absent...)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	s.PublishCards(s.her.Revoke())
	s.awaitRow(rollcall.Revoked, rollcall.NoDoubt)
}
