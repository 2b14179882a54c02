package blobstore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Most of these files wait for their turn on the link for far longer than a source may be silent.
func TestARefillGoesAtThePaceOfTheLink(t *testing.T) {
	const rate = 250_000
	for _, c := range []struct{ files, size int }{{1024, 30_000}, {48, 700_000}} {
		t.Run(fmt.Sprint(c.files), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			n.Confine(to)
			for range c.files / 16 {
				n.AwaitSaved(10*time.Minute, from.SendFiles(slices.Repeat([]int{c.size}, 16), to)...)
			}
			n.Run(sim.Soon)
			from.Destroy()

			burned := to.Home()[0]
			burned.Destroy()
			fresh := n.Burn(burned)
			fresh.Radio = &world.Radio{Rate: rate}
			sent := sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
				if chunks, ok := f.(*wire.Chunks); ok && to == fresh.Node {
					return len(chunks.Data)
				}
				return 0
			})
			n.Publish()
			total, began := c.files*c.size, n.Elapsed()
			n.Await("the refill", 10*time.Minute, func() bool { return len(fresh.Disk.Files().Synced()) == c.files || *sent > 3*total })
			took, needed := n.Elapsed()-began, time.Duration(total/rate)*time.Second
			t.Logf("%d of %d files have come after %v and %d MB; all need %v and %d MB", len(fresh.Disk.Files().Synced()), c.files, took, *sent/1e6, needed, total/1e6)
			if *sent > total*3/2 || took > 2*needed {
				t.Error("the link was wasted")
			}
		})
	}
}

// Each claim takes its letter along, so a manifest needs longer on this link than a round lasts.
func TestFilesFollowTheirMailboxToACellWithSlowLinks(t *testing.T) {
	const files, rate = 80, 64_000
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Confine(to)
	var mail []*sim.Message
	for range files {
		mail = append(mail, from.SendLongWithFile(to, 3500, 1000))
	}
	n.AwaitSaved(10*time.Minute, mail...)
	n.Run(sim.Soon)
	from.Destroy()

	next := n.Cell(sim.AddHomeFor(n, to))
	for _, r := range next {
		r.Radio = &world.Radio{Rate: rate}
	}
	sent := sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if _, hands := f.(*wire.ClaimManifest); hands && to == next[0].Node {
			return len(wire.Append(nil, f))
		}
		return 0
	})
	n.Publish()
	began := n.Elapsed()
	n.Await("the move to settle", 4*time.Minute, n.Settled)
	t.Logf("that took %v, and %d kB of manifests for one relay", n.Elapsed()-began, *sent/1000)
}

// The other cellmate is busy with this relay's other files, which is no excuse for the one that has stopped.
func TestARefillGoesOnWhenOneCellmateFreezes(t *testing.T) {
	const runs = 8
	var lost time.Duration
	for seed := range uint64(runs) {
		lost += refillPastAFrozenCellmate(t, seed) / runs
	}
	if t.Log(lost); lost > timers.BusySource*5/4 {
		t.Errorf("a refill took %v longer than its link needs, on average", lost)
	}
}

func refillPastAFrozenCellmate(t *testing.T, seed uint64) (lost time.Duration) {
	const files, size, rate = 144, 250_000, 3_750_000
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Seed: seed})
	n.Confine(to)
	for range files / 16 {
		n.AwaitSaved(10*time.Minute, from.SendFiles(slices.Repeat([]int{size}, 16), to)...)
	}
	n.Run(sim.Soon)
	from.Destroy()
	burned, frozen, other := to.Home()[0], to.Home()[1], to.Home()[2]
	burned.Destroy()
	fresh := n.Burn(burned)
	fresh.Radio = &world.Radio{Rate: rate}
	other.Delay += 20 * time.Millisecond // so the one that freezes is asked first
	sim.Tally(n, func(_, b *world.Node, f wire.Frame) int {
		if _, asks := f.(*wire.Fetch); asks && b == frozen.Node && !frozen.Paused() {
			frozen.Pause()
		}
		return 0
	})
	n.Publish()
	began := n.Elapsed()
	n.Await("the refill", time.Minute, func() bool { return len(fresh.Disk.Files().Synced()) == files })
	return n.Elapsed() - began - files*size*time.Second/rate
}
