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
