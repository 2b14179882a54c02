package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster/rostertest"
)

// A thief's roster removes one cell, whose relays tell the other cell that they have handed over.
// After the succession they have their seats, and new mail, when the operator removes them herself.
func TestAHandOverUnderAThiefsRosterCountsForNoLaterRemoval(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	old, thief := to.Home(), *n.Root
	wish := rostertest.Next(n.Bundle, n.Time().Truncate(time.Second))
	gone := sim.Unseat(&wish, old[0].Cell)
	wish.Cells, wish.Expires = slices.Delete(wish.Cells, gone, gone+1), n.Bundle.Roster.Expires
	stolen := thief.Sign(wish)
	n.Bundles, n.Signed[stolen.Sum()] = append(n.Bundles, stolen), true
	for _, r := range n.Relays {
		r.Do(func() { r.Machine.Offer(stolen.Bytes(), nil) })
	}
	n.Run(minute)
	seen := ops.Judge(stolen, n.Statuses(), n.Time())
	n.Operator.Memory.Reconcile(seen)
	if !seen.Relay(old[0].Name).SafeToDestroy {
		t.Fatal("the cell did not hand over")
	}

	n.Succeed()
	n.Publish()
	sim.AwaitRoster(n, minute, n.Devices...)
	sim.AwaitSettled(n)
	messages, _, away := saveForAbsent(n, from, to)
	for _, r := range old {
		r.Kill()
	}
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	n.Never("relays with the only copies were called safe to destroy", minute, func() bool { return n.Survey().Relay(old[0].Name).SafeToDestroy })
	startAll(old)
	n.Await("the old relays to hand over", 3*minute, n.Settled)
	sim.DestroyAll(old)
	away.Heal()
	to.Import(n.Bundle)
	n.AwaitReceived(minute, messages...)
}

// A relay whose folder went back starts on a slow disk, just as its cellmate is burned. The links that
// it dials stall before its stamp is through, so nobody can tell it of the loss.
func TestARelayWhoseStampIsUncheckedMendsNoBurn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	n.Confine(to)
	before := b.Folder()
	b.Kill()
	b.Start()
	n.Run(sim.Soon)
	c.Kill()
	sim.SaveAndVanish(n, from, to, 3)
	a.Kill()
	b.PutBack(before)
	n.Burn(a)
	for _, r := range []*sim.Relay{b, c} {
		n.Must(trust.Pin(r.Disk, n.Bundle, host.Reading{Wall: n.Time()}))
	}
	c.Start()
	n.Run(sim.Soon)
	b.Disk.Latency = 2 * second
	stalled := make(map[host.Link]bool)
	b.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		_, isStamp := f.(*wire.OwnStamp)
		stalled[l] = stalled[l] || isStamp
		if !stalled[l] {
			l.Send(f)
		}
	}}).Layer
	b.Start()
	n.Never("the burned relay, which has the only copies, was not needed", minute, func() bool {
		return len(c.Status().Mended) > 0 || n.Survey().Relay(a.Name).SafeToDestroy
	})
}

func TestNoVerdictRestsOnRelaysWithoutTheirBlobs(t *testing.T) {
	for _, count := range []int{1, 3} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.Confine(to)
		n.AwaitSaved(sim.Soon, from.SendFile(to, sim.PhotoSize))
		n.Run(minute)
		from.Destroy()
		n.Lossy = true
		for _, r := range to.Home()[:count] {
			r.Kill()
			n.Must(r.Disk.Files().Remove(r.Disk.Files().Synced()[0]))
		}
		startAll(to.Home())
		if count == 3 {
			n.Never("a cell that has lost a saved photo was called safe", minute, n.Settled)
			continue
		}
		sim.AwaitSettled(n)
		if len(to.Home()[0].Disk.Files().Synced()) != 1 {
			t.Error("the cell is safe, and the relay is not refilled")
		}
	}
}
