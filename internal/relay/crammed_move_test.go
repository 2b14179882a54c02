package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

// mailBesideStrandedMail retires a cell that holds saved mail for lost phones. Then a living phone of that cell is restored, and gets a text.
// The cell that remains has the given limits.
func mailBesideStrandedMail(t *testing.T, limits relay.Limits) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Devices: 16})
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
		n.AwaitSaved(minute, from.Send(d, 2000), from.Send(d, 800))
	}
	n.Config.Limits = limits
	for _, r := range n.Relays {
		if r.Cell != old {
			r.Kill()
			r.Start()
			n.Run(sim.Soon)
		}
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
	if isHeldUp := !n.Settled(); isHeldUp != (limits != relay.Limits{}) {
		t.Errorf("the move is held up: %v", isHeldUp)
	}
}

func TestSavedMailPassesStrandedMailThatHasMoved(t *testing.T) {
	mailBesideStrandedMail(t, relay.Limits{})
}

func TestSavedMailPassesAMoveThatAQuotaHoldsUp(t *testing.T) {
	mailBesideStrandedMail(t, relay.Limits{SenderBytes: 200})
}

// Each letter was let in past a full quota, since its recipient was enrolled then. A new owner must find room for them all too.
func TestStrandedMailThatWasSavedPastAQuotaMoves(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{SenderBytes: 200}})
	var next []*sim.Device
	for _, d := range n.Devices {
		if d != from {
			d.Destroy()
			n.AwaitSaved(minute, from.Send(d, 2000))
			next = append(next, d)
		}
	}
	from.Destroy()
	for i, d := range next {
		next[i] = d.Replace()
		n.PublishCards(next[i].Card)
		next[i].Kill()
	}
	n.Run(sim.Soon)
	n.ReplaceCell(to.Home()[0].Cell)
	n.Publish()
	n.Await("the new cell to settle", 2*minute, n.Settled)
	for _, d := range next {
		d.Start()
		n.Await("a gap to be reported", 2*minute, func() bool { return len(d.Gaps()) > 0 })
	}
}
