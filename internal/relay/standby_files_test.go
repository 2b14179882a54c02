package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster/rostertest"
)

// tryStandby has a standby run while the first laptop, which has put a file off, is switched off.
func tryStandby(t *testing.T, size int, byCommand bool) (n *sim.Network, from, to *sim.Device) {
	n, from, to = sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{DiskReserve: smallReserve}})
	backup := sim.BackUpAndRestart(to)
	to.SetFetchLimit(1000)
	m := from.SendFile(to, size)
	n.AwaitSaved(2*minute, m)
	n.AwaitReceived(minute, m)
	n.Run(sim.Soon)
	from.Kill()
	to.Kill()
	if byCommand {
		backup.Disk.Table()[string(rows.Restored.Key())] = []byte{1}
	}
	standby := to.Copy(backup)
	n.Run(2 * minute)
	standby.Destroy()
	return n, from, to
}

func TestAStandbyLeavesTheFileOfALaptopThatIsOff(t *testing.T) {
	t.Run("copied", func(t *testing.T) { fetchAfterATrial(t, false) })
	t.Run("restored", func(t *testing.T) { fetchAfterATrial(t, true) })
}

func fetchAfterATrial(t *testing.T, byCommand bool) {
	n, from, to := tryStandby(t, sim.PhotoSize, byCommand)
	from.Destroy()
	for _, r := range to.Home() {
		r.Kill()
		r.Start()
	}
	to.Start()
	to.SetFetchLimit(1000)
	n.Run(5 * minute)
	if file := to.Endpoint.Inbox(0, 1)[0].Attachments[0]; file.State != report.Pending {
		t.Errorf("nobody would ask for a file that shows as %s", file.State)
	}
	to.SetFetchLimit(0)
	n.Run(minute)
	if file := to.Endpoint.Inbox(0, 1)[0].Attachments[0]; file.State != report.Complete {
		t.Errorf("the file is lost, and shows as %s", file.State)
	}
}

func TestAFileThatAStandbyMissedGivesUpItsRoom(t *testing.T) {
	const size = 1_500_000
	for _, byCommand := range []bool{false, true} {
		n, from, to := tryStandby(t, size, byCommand)
		leaveRoomForBlobs(n.Relays, size/2)
		from.Start()
		n.AwaitSaved(5*minute, from.SendFile(to, size))
	}
}

func TestAFileThatAStandbyMissedGoesAfterARostersLife(t *testing.T) {
	for _, byCommand := range []bool{false, true} {
		n, _, _ := tryStandby(t, sim.PhotoSize, byCommand)
		grow(n, rostertest.MaxLife+2*day)
		for _, r := range n.Relays {
			n.Await("the file to go", 5*minute, func() bool { return r.BlobBytes() == 0 })
		}
	}
}
