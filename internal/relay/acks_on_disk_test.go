package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestMailThatWasShownAsDeliveredDoesNotComeAgainAfterItsCellCrashes(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := to.Backup()
	to.Kill()
	mail := sim.SendSome(from, to, 5, 100)
	n.AwaitSaved(minute, mail...)
	n.Run(sim.Soon)
	for _, r := range to.Home() {
		r.Disk.Latency = 100 * time.Millisecond
	}
	to.Start()
	for began := n.Elapsed(); !mail[4].Delivered; n.Run(time.Millisecond) {
		if n.Elapsed() > began+minute {
			t.Fatal("the mail is not delivered")
		}
	}
	to.Kill()
	for _, r := range to.Home() {
		r.CutPower()
		r.Start()
	}
	to.Restore(backup)
	n.Run(2 * minute)
	sim.WantInbox(t, to)
}
