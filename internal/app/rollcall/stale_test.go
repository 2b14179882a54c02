package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Her "safe" waits in a backup, and only her phone's clock shows it to be older than the mail that the caller has since had.
// That earns it no mark of late in the inbox, but it is reason enough not to count her as safe.
func TestABackupsSafeThatSeemsOlderThanHerOtherMailMakesNobodySafe(t *testing.T) {
	for name, hasGap := range map[string]bool{"with no gap": false, "behind a gap": true} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.start(0)
			s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
			silent, away := sim.BackUpAndRestart(s.her), s.cutOff(s.her)
			s.answer(rollcall.Safe)
			unsent := sim.BackUpAndRestart(s.her)
			s.ByCommand = true
			s.her.Restore(silent)
			away.Heal()
			s.Run(2 * time.Minute)
			s.On(s.her, func() {
				s.her.Endpoint.SendWith(s.caller.Identity.Name, []byte("We are trapped"), report.Terms{}, func(_ report.Outgoing, err error) { s.Must(err) })
			})
			s.wantInbox(s.caller, "We are trapped")
			s.her.CutPower()
			if hasGap {
				s.On(s.caller, func() { s.caller.RollCalls.Gap(s.her.Identity.Name) })
			}

			s.her.Restore(unsent)
			s.Never("she is safe", 2*time.Minute, func() bool { return s.row().State == rollcall.Safe })
			s.awaitRow(rollcall.Seen, rollcall.MailLost)
			s.awaitOwed()
			s.answer(rollcall.Safe)
			s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
		})
	}
}

// A phone that has yet to get over one restore can give a backup's mail no time but its own clock's. Hers is fast.
func TestABackupsSafeMakesNobodySafeThoughItsClockWasFast(t *testing.T) {
	s := newScene(t)
	s.start(0)
	s.awaitRow(rollcall.Reached, rollcall.NoDoubt)
	s.ByCommand = true
	silent, away := sim.BackUpAndRestart(s.her), s.cutOff(s.her)
	s.her.Skew = time.Hour
	s.her.Restore(silent)
	s.answer(rollcall.Safe)
	unsent := sim.BackUpAndRestart(s.her)
	s.her.Skew = 0
	s.her.Restore(silent)
	away.Heal()
	s.Run(2 * time.Minute)
	s.On(s.her, func() {
		s.her.Endpoint.SendWith(s.caller.Identity.Name, []byte("We are trapped"), report.Terms{}, func(_ report.Outgoing, err error) { s.Must(err) })
	})
	s.wantInbox(s.caller, "We are trapped")
	s.her.CutPower()
	s.Run(2 * time.Minute)

	s.her.Restore(unsent)
	s.Never("she is safe", 2*time.Minute, func() bool { return s.row().State == rollcall.Safe })
	s.awaitRow(rollcall.Seen, rollcall.MailLost)
	s.awaitOwed()
	s.answer(rollcall.Safe)
	s.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}
