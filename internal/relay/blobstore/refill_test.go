package blobstore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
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
