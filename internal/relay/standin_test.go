package relay_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// retireOntoStandIns retires the recipient's cell. Some of its new owners run without their volumes,
// and the others are off.
func retireOntoStandIns(n *sim.Network, to *sim.Device, count int) (standIns []*sim.Relay) {
	n.RetireCell(to.Home()[0].Cell)
	standIns = to.Home()[:count]
	for _, r := range to.Home() {
		r.Kill()
	}
	for _, r := range standIns {
		r.Unmount()
	}
	startAll(standIns)
	n.Publish()
	return standIns
}

// Rule 9. The new volumes are taken away again, with all that they confirmed.
func TestAHandOffOutlastsTheReturnOfItsOwnersVolumes(t *testing.T) {
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			messages, old, away := saveForAbsent(n, from, to)
			standIns := retireOntoStandIns(n, to, count)
			n.Await("the stand-ins to have the mail", minute, func() bool { return standIns[0].Holds(messages[4]) && standIns[1].Holds(messages[4]) })
			n.Run(minute)
			sim.DestroyAll(slices.DeleteFunc(slices.Clone(old), func(r *sim.Relay) bool { return !r.Status().Settled }))
			for _, r := range standIns {
				r.SwapBack()
			}
			startAll(to.Home())
			away.Heal()
			to.Import(n.Bundle)
			n.AwaitReceived(2*minute, messages...)
			n.WriteOffLosses()
			sim.AwaitSettled(n)
		})
	}
}

// The old owners keep their seats here, so they are settled, and go on offering the mail.
func TestAMovedMailboxIsHandedOffAgainWhenAllThreeVolumesReturn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	messages, _, away := saveForAbsent(n, from, to)
	added := n.Cell(sim.AddHomeFor(n, to))
	for _, r := range n.Relays[:len(n.Relays)-len(added)] {
		r.Hold.Set(true)
	}
	n.Publish()
	n.Run(minute)
	for _, r := range added {
		r.Unmount()
	}
	startAll(added)
	for _, r := range n.Relays {
		r.Hold.Set(false)
	}
	n.Publish()
	n.WriteOffLosses()
	n.Await("the stand-ins to have the mail", 2*minute, func() bool { return added[0].Holds(messages[4]) && added[1].Holds(messages[4]) })
	sim.AwaitSettled(n)
	n.Lossy = true // the operator has written off what the stand-ins hold
	for _, r := range added {
		r.SwapBack()
	}
	startAll(added)
	away.Heal()
	to.Import(n.Bundle)
	n.AwaitReceived(2*minute, messages...)
}

func TestAHandOffEndsThoughNoVolumeEverReturns(t *testing.T) {
	for name, c := range map[string]struct {
		standIns int
		mend     func(*sim.Network, *sim.Device, *sim.Cut)
	}{
		"the third owner starts": {2, func(_ *sim.Network, to *sim.Device, _ *sim.Cut) { startAll(to.Home()) }},
		"an owner is replaced":   {3, func(n *sim.Network, to *sim.Device, _ *sim.Cut) { n.Burn(to.Home()[0]); n.Publish() }},
		"the mail is delivered":  {3, func(n *sim.Network, to *sim.Device, away *sim.Cut) { away.Heal(); to.Import(n.Bundle) }},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			_, old, away := saveForAbsent(n, from, to)
			retireOntoStandIns(n, to, c.standIns)
			n.Run(minute)
			c.mend(n, to, away)
			n.Await("the old owners to settle", 2*minute, func() bool {
				return !slices.ContainsFunc(old, func(r *sim.Relay) bool { return !r.Status().Settled })
			})
		})
	}
}

// The old owners still keep the mail, but they hold up no cell.
func TestWritingOffLostStoresEndsTheWaitForAHandOffToThem(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	saveForAbsent(n, from, to)
	retireOntoStandIns(n, to, 3)
	n.Never("the cell was called safe", minute, n.Settled)
	n.WriteOffLosses()
	sim.AwaitSettled(n)
}

// Rule 22. The third owner never has the mail, and the sender is gone.
func TestMailSavedOnStandInsOutlastsTheReturnOfTheVolumes(t *testing.T) {
	for name, unmount := range map[string]func(*sim.Network, []*sim.Relay){
		"together": func(_ *sim.Network, relays []*sim.Relay) {
			for _, r := range relays {
				r.Unmount()
			}
			startAll(relays)
		},
		"in turn, each made good": func(n *sim.Network, relays []*sim.Relay) {
			for _, r := range relays {
				r.Unmount()
				r.Start()
				n.Run(second)
				sim.AwaitSettled(n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			n.AwaitReceived(sim.Soon, from.Send(to, 100))
			home, away := to.Home(), n.Confine(to)
			messages := []*sim.Message{from.Send(to, 100), from.Send(to, 20_000)}
			n.AwaitSaved(sim.Soon, messages...)
			n.Run(sim.Soon)
			unmount(n, home[:2])
			n.Await("the stand-ins to be ready", minute, func() bool { return home[0].Status().Ready && home[1].Status().Ready })
			home[2].Kill()
			messages = append(messages, from.Send(to, 30_000), from.Send(to, 100))
			n.AwaitSaved(2*minute, messages...)
			from.Destroy()
			for _, r := range home[:2] {
				r.Remount()
			}
			startAll(home)
			sim.AwaitSettled(n) // with no write-off, since nothing is lost
			away.Heal()
			n.AwaitReceived(2*minute, messages...)
		})
	}
}

func TestMailDeliveredFromAStandInDoesNotComeBackWithTheVolume(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	home, away := to.Home(), n.Confine(to)
	messages := sim.SendSome(from, to, 5, 100)
	n.AwaitSaved(sim.Soon, messages...)
	n.Run(sim.Soon)
	home[0].Unmount()
	home[0].Start()
	sim.AwaitSettled(n)
	away.Heal()
	sim.AwaitDelivered(n, messages[4])
	n.Run(minute)
	home[0].Remount()
	n.Confine(home[0]) // so that nobody can show it the acks again
	home[0].Start()
	n.Run(2 * second)
	if len(home[0].Rows) > 0 || home[0].Status().Queued > 0 {
		t.Errorf("%d delivered letters are on the volume", len(home[0].Rows))
	}
}
