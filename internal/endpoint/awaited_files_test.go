package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The relays lack the rest of the file, as they would if the lost folder had fetched it.
func TestARestoredPhoneWaitsForTheFileOfASenderThatIsAway(t *testing.T) {
	for _, when := range []string{"before the text", "after the text"} {
		t.Run(when, func(t *testing.T) {
			n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
			n.ByCommand, n.Life = true, func(*sim.Message) time.Duration { return 10 * second }
			if when == "before the text" {
				to.Restore(sim.BackUpAndRestart(to))
				n.Run(sim.Soon)
			}
			photo := from.SendFile(to, sim.PhotoSize)
			n.Run(4 * second)
			from.Kill()
			n.Run(minute)
			if backup := sim.BackUpAndRestart(to); when == "after the text" {
				to.Restore(backup)
			}
			n.Run(5 * minute)
			if inbox := to.Endpoint.Inbox(1, 9); len(inbox) != 1 || inbox[0].Attachments[0].State != report.Pending {
				t.Fatalf("the inbox is %+v", inbox)
			}
			from.Start()
			sim.AwaitFiles(n, 5*minute, photo)
		})
	}
}

func TestAJumpOfTheClockEndsNoWaitForAFile(t *testing.T) {
	for _, restart := range []bool{false, true} {
		n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "sender")
		n.Life = func(*sim.Message) time.Duration { return 10 * second }
		photo := from.SendFile(to, sim.PhotoSize)
		n.Run(4 * second)
		from.Kill()
		to.Skew = 4 * day
		if restart {
			to.Kill()
			to.Start()
		}
		n.Run(2 * minute)
		to.Skew = 0
		n.Run(2 * minute)
		if inbox := to.Endpoint.Inbox(1, 9); len(inbox) != 1 || inbox[0].Attachments[0].State != report.Pending {
			t.Fatalf("the inbox is %+v", inbox)
		}
		from.Start()
		sim.AwaitFiles(n, 5*minute, photo)
	}
}

func TestNewOwnersThatLackASavedFileDoNotMakeItLost(t *testing.T) {
	n, from, to := timed(t, 20*second)
	limit := func(bytes int64) { to.Do(func() { to.Endpoint.Attachments().SetLimit(bytes) }) }
	limit(1000)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, photo)
	n.Run(minute)
	from.Destroy()
	to.CutPower()
	to.Skew = 4 * day // as if it had been off so long
	old := to.Home()
	for _, r := range old {
		r.Kill()
	}
	n.ReplaceCell(n.Bundle.Roster.Cells[n.Bundle.Roster.Home(to.Identity.Name)].Name)
	n.Publish()
	to.Start()
	limit(1000)
	n.Await("the roster", 2*minute, to.Current)
	limit(0)
	n.Run(5 * minute)
	if inbox := to.Endpoint.Inbox(0, 9); len(inbox) != 1 || inbox[0].Attachments[0].State != report.Pending {
		t.Fatalf("the inbox is %+v", inbox)
	}
	for _, r := range old {
		r.Start()
	}
	n.Await("the file", 10*minute, func() bool { return to.Endpoint.Inbox(0, 9)[0].Attachments[0].State == report.Complete })
}
