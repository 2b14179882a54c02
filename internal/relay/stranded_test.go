package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func replaced(n *sim.Network, d *sim.Device) *sim.Device {
	d.Destroy()
	next := d.Replace()
	next.Kill()
	n.PublishCards(next.Card)
	n.Run(sim.Soon)
	return next
}

func awaitGap(n *sim.Network, d *sim.Device) {
	n.Await("a gap to be reported", minute, func() bool { return len(d.Gaps()) > 0 })
}

func TestStrandedMailIsReportedByOwnersThatAreNewSinceTheLoss(t *testing.T) {
	for name, move := range map[string]func(*sim.Network, *sim.Device){
		"in a replaced cell":   func(n *sim.Network, d *sim.Device) { n.ReplaceCell(d.Home()[0].Cell) },
		"after a retired cell": func(n *sim.Network, d *sim.Device) { n.RetireCell(d.Home()[0].Cell) },
		"in an added cell":     func(n *sim.Network, d *sim.Device) { sim.AddHomeFor(n, d) },
		"after two burns": func(n *sim.Network, d *sim.Device) {
			n.Burn(d.Home()[0])
			n.Publish()
			sim.AwaitSettled(n)
			n.Burn(d.Home()[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			sim.SaveAndVanish(n, from, to, 3)
			n.PublishCards(from.Revoke())
			next := replaced(n, to)
			move(n, next)
			n.Publish()
			sim.AwaitSettled(n)
			next.Start()
			awaitGap(n, next)
		})
	}
}

func TestStrandedMailIsReportedThoughItsRestoredSenderWritesOn(t *testing.T) {
	for name, writesToTheLostPhone := range map[string]bool{"to the replacement": false, "to both phones": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			sim.AwaitDelivered(n, from.Send(to, 100))
			to.Kill()
			backup := from.Backup()
			n.AwaitSaved(sim.Soon, sim.SendSome(from, to, 3, 100)...)
			from.Restore(backup)
			if writesToTheLostPhone {
				n.AwaitSaved(minute, from.Send(to, 100))
			}
			next := replaced(n, to)
			next.Start()
			n.Run(minute)
			n.AwaitReceived(minute, from.Send(next, 100))
			awaitGap(n, next)
		})
	}
}

func TestAFileThatALostPhoneAwaitedIsReportedUnlessItComesAgain(t *testing.T) {
	for _, senderStays := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.SetFetchLimit(1000)
		photo := from.SendFile(to, sim.PhotoSize)
		n.AwaitReceived(sim.Soon, photo)
		n.AwaitSaved(sim.Soon, photo)
		n.Run(sim.Soon)
		if !senderStays {
			from.Destroy()
		}
		next := replaced(n, to)
		next.Start()
		n.Run(2 * minute)
		if told := len(next.Gaps()) > 0; told == senderStays {
			t.Errorf("its sender stays: %v. The gaps are %+v", senderStays, next.Gaps())
		}
	}
}
