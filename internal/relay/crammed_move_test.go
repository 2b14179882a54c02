package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

// mailBesideStrandedMail retires a cell that holds saved mail for lost phones. Then a living phone of that cell is restored, and gets a text.
func mailBesideStrandedMail(t *testing.T, limits relay.Limits) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Devices: 16, Limits: limits})
	backup := sim.BackUpAndRestart(to)
	old := to.Home()[0].Cell
	var lost []*sim.Device
	for _, d := range n.Devices {
		if d != from && d != to && d.Home()[0].Cell == old {
			d.Destroy()
			lost = append(lost, d)
		}
	}
	for _, d := range lost {
		n.AwaitSaved(minute, from.Send(d, 800))
	}
	from.Destroy()
	from = from.Replace()
	for _, d := range lost {
		d.Replace()
	}
	n.Run(minute)
	n.RetireCell(old)
	n.Publish()
	sim.AwaitRoster(n, minute, from, to)
	to.Restore(backup)
	next := from.Send(to, 100)
	n.AwaitSaved(minute, next)
	n.AwaitReceived(70*second, next)
}

func TestSavedMailPassesStrandedMailThatHasMoved(t *testing.T) {
	mailBesideStrandedMail(t, relay.Limits{})
}

func TestSavedMailPassesAMoveThatAQuotaHoldsUp(t *testing.T) {
	mailBesideStrandedMail(t, relay.Limits{SenderBytes: 200})
}
