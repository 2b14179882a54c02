package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The machines boot from snapshots while they are cut off from the cell that has their later stamps.
func TestACellThatNoOtherHasSeenSinceItStartedEarnsNoVerdict(t *testing.T) {
	for name, burn := range map[string]func(*sim.Network, []*sim.Relay){
		"all replaced": func(n *sim.Network, old []*sim.Relay) { n.ReplaceCell(old[0].Cell) },
		"one burned":   func(n *sim.Network, old []*sim.Relay) { n.Burn(old[0]); old[0].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.Run(sim.Soon)
			old := to.Home()
			var snapshots, whole []sim.Folder
			for _, r := range old {
				snapshots = append(snapshots, r.Folder())
			}
			messages, _, away := saveForAbsent(n, from, to)
			n.Lossy = true
			for i, r := range old {
				whole = append(whole, r.Folder())
				r.PutBack(snapshots[i])
			}
			var cuts []*sim.Cut
			for _, r := range old {
				cuts = append(cuts, n.Sever(r, sim.OtherCells(n, r)...))
			}
			startAll(old)
			burn(n, old)
			n.Publish()
			n.Never("a verdict was given", 2*minute, func() bool {
				survey := n.Survey()
				return survey.Cell(old[0].Cell).Safe || survey.Relay(old[0].Name).SafeToDestroy
			})
			for i, r := range old {
				r.PutBack(whole[i])
				cuts[i].Heal()
			}
			startAll(old)
			away.Heal()
			to.Import(n.Bundle)
			n.AwaitReceived(3*minute, messages...)
		})
	}
}

// The third owner is off, and the sender is gone, so no running machine has the mail.
func TestRelaysMissTheMailOfTwoNewVolumesThatAreTakenOut(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Run(sim.Soon)
	home, away := to.Home(), n.Confine(to)
	home[2].Kill()
	for _, r := range home[:2] {
		r.Unmount()
	}
	startAll(home[:2])
	n.Await("the stand-ins to be ready", minute, func() bool { return home[0].Status().Ready && home[1].Status().Ready })
	sim.SaveAndVanish(n, from, to, 3)
	n.Lossy = true // or the ledger would speak first
	for _, r := range home[:2] {
		r.SwapBack()
	}
	startAll(home)
	away.Heal()
	n.Run(2 * minute)
	for _, r := range home[:2] {
		if r.Status().LostStore.IsZero() {
			t.Errorf("%s calls its store whole", r)
		}
	}
}

// A sameLuck host gives each run the same seed for its choices, and so the same incarnation.
type sameLuck struct {
	host.Host
	seeded bool
}

func (h *sameLuck) Random(p []byte) {
	if h.Host.Random(p); !h.seeded {
		h.seeded = true
		clear(p)
	}
}

func TestARelayThatDrawsItsNumberAgainCannotPairAnOldReceipt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	a.Kill()
	a.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine { return start(&sameLuck{Host: h}) }
	a.Start()
	sim.AwaitSettled(n)
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(from, sim.Parties(from.Home())...)
	n.Confine(to)
	n.Sever(c, sim.OtherCells(n, c)...)
	late := n.Sever(b, sim.OtherCells(n, b)...)
	m := from.Send(to, 100)
	for !a.Holds(m) {
		n.Run(time.Millisecond)
	}
	n.Run(20 * time.Millisecond)
	n.Sever(a, sim.OtherCells(n, a)...)
	a.LoseDisk()
	a.Start()
	sim.AwaitSettled(n)
	n.Sever(b, a, c)
	late.Heal()
	n.Never("a receipt from the lost disk counted", minute, func() bool { return m.Saved })
}
