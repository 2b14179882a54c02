package endpoint_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Rule 6: the home cell is wholly captured, answers every keep-alive, and says that nothing is new.
func TestARosterFindsAnyHonestPath(t *testing.T) {
	paths := map[string]func(n *sim.Network, d *sim.Device) []sim.Party{
		"one relay of another cell": func(n *sim.Network, d *sim.Device) []sim.Party {
			return []sim.Party{n.Relays[slices.IndexFunc(n.Relays, func(r *sim.Relay) bool { return r.Honest() })]}
		},
		"a mirror":           func(n *sim.Network, _ *sim.Device) []sim.Party { return []sim.Party{n.Mirror} },
		"a recovery address": func(n *sim.Network, _ *sim.Device) []sim.Party { return []sim.Party{n.Recovery} },
		"a chain of four neighbours": func(n *sim.Network, d *sim.Device) []sim.Party {
			chain := append([]*sim.Device{d}, slices.DeleteFunc(slices.Clone(n.Devices), func(other *sim.Device) bool { return other == d })[:4]...)
			for i, link := range chain[:4] {
				link.Meet(chain[i+1])
				if i > 0 {
					n.Confine(link, chain[i-1], chain[i+1])
				}
			}
			return []sim.Party{chain[1]}
		},
	}
	for name, path := range paths {
		t.Run(name, func(t *testing.T) {
			n, d, _ := sim.Script(t, sim.Config{Cells: 4})
			captured := d.Home()
			for _, r := range captured {
				r.Turn("freeze")
			}
			n.Confine(d, append(path(n, d), sim.Parties(captured)...)...)
			n.Run(2 * minute)
			n.ReplaceCell(captured[0].Cell)
			n.Publish()
			sim.AwaitRoster(n, 45*second, d)
		})
	}
}

// Rules 6 and 7, and P4: a relay that freezes a device can't also show it "saved".
func TestAFrozenDeviceKnowsItAndStopsAtExpiry(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3, Life: 10 * minute})
	liar := d.Home()[0]
	liar.Turn("freeze", "drop", "rollback")
	cut := n.Confine(d, liar)
	n.Run(minute)
	expires := n.Bundle.Roster.Expires
	n.Config.Life = day
	n.Burn(liar)
	n.Publish()
	n.Run(second)

	kept := []*sim.Message{d.Send(to, 100), d.Send(d, 100)}
	n.Await("the device to say that it may be cut off", minute, func() bool { return d.Status().CutOff })
	n.Never("mail was called saved on a liar's word", expires.Sub(n.Time()), func() bool { return kept[0].Saved || kept[1].Saved })

	for _, mishap := range []func(){func() {}, d.Kill, func() { d.Skew = -day }, d.CutPower} {
		mishap()
		d.Start()
		late := d.Send(to, 100)
		n.Run(5 * second)
		if !errors.Is(late.Err, endpoint.ErrExpired) || !d.Status().Expired {
			t.Fatalf("past the expiry a send gave %v, with the status %+v", late.Err, d.Status())
		}
	}

	peer := sim.Bystander(n, d, to)
	cut.Heal()
	n.Confine(d, liar, peer)
	d.Meet(peer)
	sim.AwaitRoster(n, minute, d)
	n.Settle()
	n.AwaitReceived(0, kept...)
}

// Rule 7: two burned keys of one cell prove nothing to a device that missed the news.
func TestTwoBurnedKeysCannotShowSaved(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 3})
	burned := d.Home()[:2]
	away := n.Confine(d)
	for _, r := range burned {
		r.Turn("freeze", "drop")
	}
	for _, r := range burned {
		n.Burn(r)
		n.Publish()
	}
	n.Run(minute)
	away.Heal()
	n.Confine(d, sim.Parties(burned)...)
	d.NetworkChanged()
	m := d.Send(d, 100)
	n.Never("two burned relays showed mail saved", 3*minute, func() bool { return m.Saved })
	n.Settle()
}

// Rule 7: a receipt under a roster that the sender lacks does not count until it has it.
func TestAReceiptFromTheFutureWaitsForItsRoster(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	n.Confine(to)
	from.Hold.Set(true)
	n.Renew()
	n.Publish()
	sim.AwaitSettled(n)
	m := from.Send(to, 100)
	n.Never("a receipt for another roster counted", minute, func() bool { return m.Saved })
	from.Hold.Set(false)
	n.AwaitSaved(sim.Soon, m)
}

func TestADeviceWorksThroughAnotherCellsRelay(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 3})
	n.Confine(d, other.Home()[0])
	n.AwaitReceived(2*minute, d.Send(other, 100), other.Send(d, 100))
	n.AwaitReceived(sim.Soon, d.Send(other, 50_000), other.Send(d, 50_000))
}

// loneReceipt leaves the sender with one receipt, from the first owner, and the others stopped.
func loneReceipt(n *sim.Network, from, to *sim.Device) *sim.Message {
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	n.Confine(to)
	to.Home()[1].Kill()
	to.Home()[2].Kill()
	m := from.Send(to, 100)
	n.Never("one receipt was enough", sim.Soon, func() bool { return m.Saved })
	return m
}

// Rule 7: only the owners of the sender's current roster count.
func TestAReceiptDiesWithItsRelaysSeat(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b := to.Home()[0], to.Home()[1]
	m := loneReceipt(n, from, to)
	a.Destroy()
	fresh := n.Burn(a)
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, from)
	n.Sever(fresh, from, from.Home()[0], from.Home()[1], from.Home()[2])
	b.Start()
	n.Never("a burned relay's receipt counted", minute, func() bool { return m.Saved && !fresh.Holds(m) })
	n.Settle()
}

// A relay that lost its disk makes its cell safe again by refilling, which does not bring back a
// letter that only it had.
func TestALoneReceiptDoesNotOutliveALostDisk(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	m := loneReceipt(n, from, to)
	away := n.Confine(from)
	a.LoseDisk()
	for _, r := range to.Home() {
		r.Start()
	}
	sim.AwaitSettled(n)
	n.Run(2 * minute)
	n.Sever(b, a, c)
	n.Sever(a, sim.OtherCells(n, a)...)
	n.Sever(c, sim.OtherCells(n, c)...)
	away.Heal()
	n.Never("a receipt from the lost disk counted", 2*minute, func() bool { return m.Saved && !a.Holds(m) && !c.Holds(m) })
	n.Settle()
}

// The upload reaches the second owner late, when the first has lost its disk and been refilled.
func TestAReceiptFromBeforeALostDiskPairsWithNoneFromAfter(t *testing.T) {
	t.Run("two cells", func(t *testing.T) { loseADiskBetweenReceipts(t, 2) })
	// A third cell keeps giving freshness proofs, and the sender has no way round its home relays.
	t.Run("three cells", func(t *testing.T) { loseADiskBetweenReceipts(t, 3) })
}

func loseADiskBetweenReceipts(t *testing.T, cells int) {
	n, from, to := sim.Script(t, sim.Config{Cells: cells})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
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
	if a.Holds(m) || b.Holds(m) {
		t.Fatal("the letter outlived the disk")
	}
	n.Sever(b, a, c)
	late.Heal()
	n.Never("a receipt from the lost disk counted", minute, func() bool { return m.Saved })
	n.Settle()
}
