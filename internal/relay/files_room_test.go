package relay_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

const smallReserve = 400_000

// leaveRoomForBlobs shrinks the disks, so that so much is left above what letters keep.
func leaveRoomForBlobs(relays []*sim.Relay, bytes int64) {
	for _, r := range relays {
		r.Disk.Capacity = r.Disk.Used() + 2*smallReserve + bytes
	}
}

func TestFilesThatDoNotFitTogetherAllArrive(t *testing.T) {
	const size = 1_500_000
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{DiskReserve: smallReserve}})
	leaveRoomForBlobs(n.Relays, 2*size)
	var films []*sim.Message
	for _, from := range n.Devices {
		if from != to {
			from.Rate = 200_000
			films = append(films, from.SendFile(to, size))
		}
	}
	sim.AwaitFiles(n, 10*minute, films...)
}

func TestPartsThatStandStillGiveWay(t *testing.T) {
	const size = 1_500_000
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{DiskReserve: smallReserve}})
	leaveRoomForBlobs(n.Relays, size*3/2)
	gone := sim.Bystander(n, from, to)
	gone.Rate = 200_000
	gone.SendFile(to, size)
	n.Await("most of it to be uploaded", minute, func() bool { return n.Relays[0].BlobBytes() > size*3/4 })
	gone.Destroy()
	sim.AwaitFiles(n, 5*minute, from.SendFile(to, size))
}

func TestFilesThatWereHandedOffGiveUpTheirRoom(t *testing.T) {
	const size = 1_500_000
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{DiskReserve: smallReserve}})
	old := to.Home()
	leaveRoomForBlobs(old, size*3/2)
	n.Confine(to)
	n.AwaitSaved(minute, from.SendFile(to, size))
	n.Run(sim.Soon)
	sim.AddHomeFor(n, to)
	n.Publish()
	sim.AwaitSettled(n)
	stayer := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != from && d.Home()[0] == old[0] })]
	sim.AwaitFiles(n, 2*minute, from.SendFile(stayer, size))
}

func TestAFolderThatTakesNoWritesRefusesFilesAndResumes(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	for _, r := range n.Relays {
		r.Disk.FilesUnwritable = true
	}
	uploaded, photo := sim.ChunkBytes(n, from), from.SendFile(to, sim.PhotoSize)
	n.Run(minute)
	if reason := photo.Outgoing().Reason; reason != wire.DiskFull.String() || *uploaded > 3*sim.PhotoSize {
		t.Errorf("%d bytes were uploaded, and the reason is %q", *uploaded, reason)
	}
	for _, r := range n.Relays {
		r.Disk.FilesUnwritable = false
	}
	sim.AwaitFiles(n, 5*minute, photo)
}

// A jobCounter counts the jobs that a relay has off the loop at once.
type jobCounter struct {
	host.Host
	now, most int
}

func (c *jobCounter) Background(work, done func()) { c.InLane(host.CommonLane, work, done) }

func (c *jobCounter) InLane(lane host.Lane, work, done func()) {
	c.now++
	c.most = max(c.most, c.now)
	c.Host.InLane(lane, work, func() { c.now--; done() })
}

func TestAFloodOfFetchesQueuesNoWork(t *testing.T) {
	n, to, photo, away := savePhoto(t)
	victim, liar, jobs := to.Home()[0], to.Home()[1], new(jobCounter)
	victim.Kill()
	victim.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine { jobs.Host = h; return start(jobs) }
	victim.Start()
	n.Burn(liar)
	n.Publish()
	sim.AwaitSettled(n)
	liar.Destroy()

	fetch := &wire.Fetch{Blob: new(photo.Blobs()[0]), Until: photo.Blobs()[0].Chunks(), Run: wire.MaxRun}
	rogue := sim.DialAs(n, liar.Key, victim)
	rogue.Say(slices.Repeat([]wire.Frame{fetch}, 2000)...)
	n.Run(sim.Soon)
	if jobs.most > 8 {
		t.Errorf("%d jobs were queued at once", jobs.most)
	}
	if !slices.ContainsFunc(rogue.Heard, func(f wire.Frame) bool { c, ok := f.(*wire.Chunks); return ok && len(c.Data) > 0 }) {
		t.Error("the last request was not served")
	}
	away.Heal()
	sim.AwaitFiles(n, minute, photo)
}

func TestFullRelaysDeleteTheFilesThatHaveBeenFetched(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{DiskReserve: smallReserve}})
	to.Kill()
	film := from.SendFile(to, 1_500_000)
	n.AwaitSaved(minute, film)
	n.Run(sim.Soon)
	for _, r := range to.Home() {
		r.Disk.Capacity = r.Disk.Used() + smallReserve/32
	}
	to.Start()
	sim.AwaitFiles(n, minute, film)
	sim.AwaitDelivered(n, film)
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Await("the owners to delete it", minute, func() bool {
		return !slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return r.BlobBytes() > 0 })
	})
}
