package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Rule 7: the user hears "saved" after the sender's own sync, and a burn may come in between.
func TestSavedIsNotShownOnTheReceiptOfARelayKnownToBeBurned(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, c := to.Home()[0], to.Home()[2]
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(to)
	c.Kill()
	away := n.Sever(a, sim.Parties(n.Relays)...)
	m := from.Send(to, 100)
	n.Run(second)
	quick := from.Disk.Latency
	from.Disk.Latency = minute
	away.Heal()
	n.AwaitSaved(sim.Soon, m)
	a.Destroy()
	fresh := n.Burn(a)
	cut := n.Confine(fresh)
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, from)
	from.Disk.Latency = quick
	shown := func() bool { return from.States[m] >= endpoint.Saved }
	n.Never("it was shown as saved, with one owner's receipt", 10*minute, shown)
	cut.Heal()
	n.Await("it to be saved anew", 2*minute, shown)
	if unsaved := from.Status().Unsaved; unsaved != 0 {
		t.Errorf("%d messages still count as unsaved", unsaved)
	}
	n.Settle()
}

// The sender's disk is so slow that the message is delivered, and an owner burned, before it tells.
func TestDeliveredMailIsNotShownSavedByARelayKnownToBeBurned(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	to.Home()[2].Kill()
	away := n.Sever(to.Home()[0], sim.Parties(n.Relays)...)
	m := from.Send(to, 100)
	n.Run(second)
	quick := from.Disk.Latency
	from.Disk.Latency, n.Steady = 10*minute, true // or one commit in 32 could take hours
	away.Heal()
	n.AwaitSaved(sim.Soon, m)
	to.Start()
	n.AwaitReceived(sim.Soon, m)
	n.Run(sim.Soon)
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitRoster(n, minute, from)
	from.Disk.Latency = quick
	if from.States[m] != endpoint.Queued {
		t.Fatal("the sender told before the burn")
	}
	n.Await("the sender to tell", 20*minute, func() bool { return m.Delivered })
}

// Rule 8: a receipt counts for the letters before it, so those must include any that a burn can
// still take back.
func TestALaterReceiptDoesNotCoverMailWhoseSavingWasTakenBack(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	for range 2 { // the second begins the segment that the rest go on with
		sim.AwaitDelivered(n, from.Send(to, 100))
	}
	n.Confine(to)
	n.Run(second)
	n.Sever(c, a, b)

	// The first is saved without c and not yet shown. Only then does the second get through.
	const slow = 10 * minute
	quick, room, garbled, burned := from.Disk.Latency, c.Disk.Capacity, true, false
	uploads := 0
	c.Disk.Capacity = c.Disk.Used()
	sim.Tally(n, func(sender, _ *world.Node, f wire.Frame) int {
		if upload, ok := f.(*wire.OldUpload); ok && sender == from.Node && upload.Letter.Seq == 3 && garbled {
			upload.Letter.Body[0]++
			from.Disk.Latency = slow
		} else if ok && sender == from.Node && upload.Letter.Seq == 2 && !burned {
			uploads++
			if uploads > 1 {
				upload.Letter.Body[0]++ // or the first would reach c by its second way, or by a retry
			}
		}
		return 0
	})
	first, later := from.Send(to, 100), from.Send(to, 100)
	n.AwaitSaved(sim.Soon, first)
	a.Destroy()
	c.Disk.Capacity, garbled = room, false
	n.Await("the second to reach an owner", sim.Soon, func() bool { return b.Holds(later) })
	n.Run(second)
	if from.States[first] != endpoint.Queued || c.Holds(first) {
		t.Fatal("the first was shown, or reached c, before the burn")
	}

	burned = true
	n.Confine(n.Burn(a))
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, from)
	from.Disk.Latency = quick
	// The commit under way ends first, and the simulated disk now and then takes twenty times its latency.
	committed, stored := false, from.Stored
	from.Stored = func(string, []byte) { committed, from.Stored = true, stored }
	n.Await("the slow commit", 20*slow, func() bool { return committed })
	n.Await("both to be shown as saved", minute, func() bool { return from.States[later] == endpoint.Saved })
	if !c.Holds(first) {
		t.Error("the first is shown as saved, and only one owner has it")
	}
}
