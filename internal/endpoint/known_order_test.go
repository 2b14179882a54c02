package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownARestoredPhoneWaitsForTheLastHolderOfABody(t *testing.T) {
	known.Bug(t, "Two bad disks in a cell can put a long text out of order", `the inbox of \w+ is \[m1\S+ m0`)
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	backup, home := sim.BackUpAndRestart(to), to.Home()
	to.Kill()
	home[2].Kill()
	long, short := from.Send(to, sim.PhotoSize), from.Send(to, 100)
	n.AwaitSaved(2*minute, long, short)
	from.Destroy()
	n.Run(15 * minute)
	home[1].Disk.FilesUnreadable = true
	home[0].LoseDisk()
	home[0].Start()
	home[2].Start()
	to.Restore(backup)
	n.Run(5 * minute)
	home[1].Disk.FilesUnreadable = false
	n.AwaitReceived(5*minute, long, short)
	sim.WantInbox(t, to, long, short)
}

func TestKnownALongTextKeepsItsPlaceOverTheShortestWakes(t *testing.T) {
	known.Bug(t, "Very short wakes can put a long text out of order", `the inbox of \w+ is \[m1\S+ m0`)
	fetchOverWakes(t, 6*second)
}

func TestKnownALongTextKeepsItsPlaceOverWakesOfEightSeconds(t *testing.T) {
	known.Bug(t, "Very short wakes can put a long text out of order", `the inbox of \w+ is \[m1\S+ m0`)
	untilASeedFails(t, func() { fetchOverWakes(t, 8*second) })
}

// untilASeedFails is for a fault that only some seeds show.
func untilASeedFails(t *testing.T, scenario func()) {
	first := *sim.FirstSeed
	defer func() { *sim.FirstSeed = first }()
	for ; *sim.FirstSeed < first+60 && !t.Failed(); *sim.FirstSeed++ {
		scenario()
	}
}

func TestKnownAStandbyLeavesTheFileOfALaptopThatIsOff(t *testing.T) {
	known.Bug(t, "Trying a standby can cost a file that the first device awaits", "the file is lost")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(to)
	to.SetFetchLimit(1000)
	m := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(2*minute, m)
	n.AwaitReceived(minute, m)
	n.Run(sim.Soon)
	from.Destroy()
	to.Kill()
	standby := to.Copy(backup)
	n.Run(2 * minute)
	standby.Destroy()
	to.Start()
	to.SetFetchLimit(0)
	n.Run(5 * minute)
	if file := to.Endpoint.Inbox(0, 1)[0].Attachments[0]; file.State != report.Complete {
		t.Errorf("the file is lost, and shows as %s", file.State)
	}
}

func TestKnownAFastClockAndOneRelayKeepARestoredPhonesOrder(t *testing.T) {
	known.Bug(t, "A restored phone with a fast clock and one relay can reorder its mail", `received m1\S+ after m2`)
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	hello := from.Send(to, 100)
	sim.AwaitDelivered(n, hello)
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	cut, apart := n.Confine(from, from.Home()[0]), n.Sever(from.Home()[0], from.Home()[1], from.Home()[2])
	from.Skew = time.Hour
	from.Restore(backup)
	order := from.Send(to, 100)
	n.AwaitSaved(3*minute, order)
	from.Kill()
	cut.Heal()
	apart.Heal()
	from.Skew = 0
	from.Restore(backup)
	withdrawal := from.Send(to, 100)
	n.AwaitSaved(3*minute, withdrawal)
	to.Start()
	n.AwaitReceived(minute, order, withdrawal)
	sim.WantInbox(t, to, hello, order, withdrawal)
}

func TestKnownATextInAFolderThatIsPutBackByHandIsLate(t *testing.T) {
	known.Bug(t, "A folder that is put back by hand can send an old text unmarked", "follows its correction with no mark")
	sendCancelledTextFromBackup(t, func(d *sim.Device) { boot(d, time.Hour) }, func(d *sim.Device, b sim.Backup) {
		d.Destroy()
		d.Copy(b).Unwatched = true
	})
}
