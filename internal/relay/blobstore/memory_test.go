package blobstore_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A slowDisk does one job on a file at a time, and notes the chunks that its relay is sent.
type slowDisk struct {
	host.Host
	freeAt   time.Duration
	received map[[16]byte]bool // by their first bytes; one that comes again from a second source is not kept
}

func (d *slowDisk) InLane(lane host.Lane, work, done func()) {
	if lane != host.FileLane {
		d.Host.InLane(lane, work, done)
		return
	}
	d.freeAt = max(d.freeAt, d.Now()) + 100*time.Millisecond
	d.After(d.freeAt-d.Now(), func() { d.Host.InLane(lane, work, done) })
}

type chunkCounter struct {
	host.Machine
	disk *slowDisk
}

func (c chunkCounter) Received(link host.Link, frame wire.Frame) {
	if chunks, ok := frame.(*wire.Chunks); ok {
		for chunk := range slices.Chunk(chunks.Data, wire.ChunkSize) {
			c.disk.received[[16]byte(chunk)] = true
		}
	}
	c.Machine.Received(link, frame)
}

func TestARefillGoesAtThePaceOfTheDisk(t *testing.T) {
	const files, size = 96, 1 << 20
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Confine(to)
	for range files / 16 {
		n.AwaitSaved(10*time.Minute, from.SendFiles(slices.Repeat([]int{size}, 16), to)...)
	}
	n.Run(sim.Soon)
	from.Destroy()

	burned, disk := to.Home()[0], &slowDisk{received: make(map[[16]byte]bool)}
	burned.Destroy()
	fresh := n.Burn(burned)
	fresh.Kill()
	fresh.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		disk.Host = h
		return chunkCounter{start(disk), disk}
	}
	fresh.Start()
	n.Publish()
	most := 0
	n.Await("the refill", 10*time.Minute, func() bool {
		_, written := fresh.Machine.Blobs()
		most = max(most, len(disk.received)*wire.ChunkSize-int(written))
		return len(fresh.Disk.Files().Synced()) == files
	})
	if most < 32<<20 || most > 64<<20 {
		t.Errorf("up to %d MiB waited for the disk", most>>20)
	}
}

func TestAllLinksReadersTogetherHaveABound(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 4})
	victim := n.Relays[0]
	var rogues []*sim.Rogue
	for _, seized := range n.Relays[3:] {
		seized.Kill()
		rogue := sim.DialAs(n, seized.Key, victim)
		var fetches []wire.Frame
		for i := range 16_000 {
			fetches = append(fetches, &wire.Fetch{Handle: uint64(i), Blob: &wire.Blob{Size: int64(1 + i)}})
		}
		rogue.Say(fetches...)
		rogues = append(rogues, rogue)
	}
	n.Run(time.Second)
	if open := len(slices.DeleteFunc(rogues, func(r *sim.Rogue) bool { return r.Dropped })); open != 8 {
		t.Errorf("%d of 9 links still have all their readers", open)
	}
}
