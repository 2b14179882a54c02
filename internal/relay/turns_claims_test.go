package relay_test

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A stepCounter finds a machine's longest turn, for work that touches no rows. A look at the clock is a step, and so
// are 512 bytes that are allocated. A job for the disk is four.
type stepCounter struct {
	host.Host
	host.Machine
	looks, most int
}

func (c *stepCounter) count(turn func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.looks = 0
	turn()
	runtime.ReadMemStats(&after)
	c.most = max(c.most, c.looks+int(after.TotalAlloc-before.TotalAlloc)/512)
}

func (c *stepCounter) Now() time.Duration { c.looks++; return c.Host.Now() }

func (c *stepCounter) After(wait time.Duration, f func()) host.Timer {
	return c.Host.After(wait, func() { c.count(f) })
}

func (c *stepCounter) InLane(lane host.Lane, work, done func()) {
	c.looks += 4
	c.Host.InLane(lane, work, func() { c.count(done) })
}

func (c *stepCounter) Received(l host.Link, f wire.Frame) {
	c.count(func() { c.Machine.Received(l, f) })
}

// holdClaims has every owner of a mailbox hold so many claims, on so many files of one byte. It returns their letter.
func holdClaims(n *sim.Network, from, to *sim.Device, count, files int) *wire.Upload {
	n.Lossy = true
	to.Kill()
	th := sim.Steal(n, from)
	first := th.Write(to, wire.Ref{}, nil)
	th.Say(first)
	n.Run(sim.Soon)
	for _, r := range to.Home() {
		r.Kill()
		r.Disk.Edit(func(store *world.Store) {
			for i := range count {
				terms := wire.Claim{Form: wire.Boxed, Route: first.Letter.Route, Date: wire.Date(1 + i), Message: first.Letter.ID, Blob: wire.Blob{Size: 1}}
				binary.BigEndian.PutUint32(terms.Blob.ID[:], uint32(i%files))
				claims.Import(store, terms, from.Key, false, n.Time())
				n.Must(r.Disk.Files().WriteAt(blobstore.FileName(terms.Blob), make([]byte, 64), 0))
				n.Must(r.Disk.Files().Sync(blobstore.FileName(terms.Blob)))
			}
		})
	}
	return first
}

// longestTurn starts some relays, and counts the steps of the first one during a script.
func longestTurn(n *sim.Network, relays []*sim.Relay, script func()) int {
	owner, steps := relays[0], new(stepCounter)
	owner.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		steps.Host = h
		steps.Machine = start(steps)
		return steps
	}
	for _, r := range relays {
		r.Start()
	}
	owner.DearestTurn = 0
	script()
	n.Run(sim.Soon)
	return max(steps.most, owner.DearestTurn)
}

func TestPassesOverClaimsAndFilesGoInShortTurns(t *testing.T) {
	for name, script := range map[string]struct {
		oneFile bool
		run     func(n *sim.Network, owner *sim.Relay, to *sim.Device)
	}{
		"new links and housekeeping": {run: func(n *sim.Network, _ *sim.Relay, _ *sim.Device) { sim.AwaitSettled(n) }},
		"a file is lost": {oneFile: true, run: func(n *sim.Network, owner *sim.Relay, _ *sim.Device) {
			n.Must(owner.Disk.Files().Remove(owner.Disk.Files().Synced()[0]))
			n.Await("the loss to be found", minute, func() bool { return sim.SaysLost(owner) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.ExpectShortTurns(t, 1000, func(count int) int {
				n, from, to := sim.Script(t, sim.Config{Cells: 1})
				holdClaims(n, from, to, count, map[bool]int{true: 1, false: count}[script.oneFile])
				return longestTurn(n, to.Home(), func() { script.run(n, to.Home()[0], to) })
			})
		})
	}
}
