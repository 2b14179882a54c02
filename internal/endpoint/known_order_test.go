package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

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
