package blobstore_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A slowReader is a busy relay, which reads only so much of each link in a round. The rest waits in the kernel, where no sender sees it.
type slowReader struct {
	host.Machine
	host   host.Host
	readTo map[host.Link]time.Duration
}

func (r *slowReader) Received(l host.Link, f wire.Frame) {
	const roundTime, bytesARound = 50 * milli, 32 << 10
	now := r.host.Now()
	r.readTo[l] = max(r.readTo[l], now) + time.Microsecond + time.Duration(len(wire.Append(nil, f)))*roundTime/bytesARound
	r.host.After(r.readTo[l]-now, func() { r.Machine.Received(l, f) })
}

func (r *slowReader) Closed(l host.Link, err error) {
	r.host.After(max(r.readTo[l]-r.host.Now(), 0)+time.Microsecond, func() { r.Machine.Closed(l, err) })
}

func readSlowly(r *sim.Relay) {
	r.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		return &slowReader{Machine: start(h), host: h, readTo: make(map[host.Link]time.Duration)}
	}
	r.Kill()
	r.Start()
}

// The long texts need half a minute of these links. Each step of a round, and each receipt, used to wait behind all of them.
func TestChunksHoldUpNeitherABurnNorAShortText(t *testing.T) {
	const writers = 40
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Devices: writers + 3})
	for _, r := range n.Relays {
		readSlowly(r)
		n.Run(time.Minute)
	}
	var others []*sim.Device
	for _, d := range n.Devices {
		if d != from && d != to {
			others = append(others, d)
		}
	}
	others[0].Kill()
	burned := n.Relays[0]
	burned.Destroy()
	n.Run(time.Second)
	for _, d := range others[1:] {
		d.Send(others[0], 900_000)
	}
	n.Run(time.Second)
	began := n.Elapsed()
	n.AwaitSaved(time.Minute, from.Send(to, 100))
	text := n.Elapsed() - began

	readSlowly(n.Burn(burned))
	n.Publish()
	began = n.Elapsed()
	n.Await("the cell to settle", 5*time.Minute, n.Settled)
	if burn := n.Elapsed() - began; text > time.Second || burn > 10*time.Second {
		t.Errorf("the text took %v, and the burn %v", text, burn)
	}
}

func TestAnOverloadedCellSendsALongTextOnlyToItsOwners(t *testing.T) {
	const size = 900_000
	n, from, to := apart(t, lte)
	for _, r := range from.Home() {
		r.Disk.Backlog = 9 << 20
		r.Delay += 20 * milli
	}
	n.AwaitSaved(time.Minute, from.Send(to, 5000))
	n.Run(5 * time.Second)
	bytes, uploaded := betweenRelays(n, chunkBytes), sim.ChunkBytes(n, from)
	n.AwaitSaved(time.Minute, from.Send(to, size))
	n.Run(5 * time.Second)
	if *bytes != 3*size || *uploaded != size {
		t.Errorf("%d bytes went up, and %d between relays", *uploaded, *bytes)
	}

	// The other two have none of it, and the upload begins again.
	var entry *sim.Relay
	sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
		if chunks, ok := f.(*wire.Chunks); ok && a == from.Node && chunks.First > 400 && entry == nil {
			entry = b.Role.(*sim.Relay)
			n.After(0, entry.CutPower)
		}
		return 0
	})
	n.AwaitReceived(10*time.Second, from.Send(to, size+1))
}
