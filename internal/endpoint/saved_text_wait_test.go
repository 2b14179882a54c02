package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// No stopwatch ends the wait for a text that two replies say is saved. So the relays' newer word must, however it comes.
func TestTheWaitForASavedTextEndsWhenItsCellIsLost(t *testing.T) {
	for name, byLink := range map[string]bool{"by a link": true, "by a stick": false} {
		t.Run(name, func(t *testing.T) {
			v := newValley(t, sim.Config{Cells: 1})
			v.ByCommand = true
			from, to := v.town, v.member
			backup := sim.BackUpAndRestart(from)
			v.AwaitSaved(minute, from.Send(to, 3<<20))
			from.Restore(backup)
			later := from.Send(to, 100)
			v.AwaitSaved(minute, later)
			trip := func() {
				to.Swap(v.stick)
				v.Run(10 * minute)
				from.Swap(v.stick)
			}
			trip()
			trip()
			v.Never("it passed the saved text", time.Hour, func() bool { return later.Received })

			v.Lossy = true
			sim.DestroyAll(to.Home())
			v.ReplaceCell(to.Home()[0].Cell)
			v.WriteOffLosses()
			v.Publish()
			from.Import(v.Bundle)
			to.Import(v.Bundle)
			v.Run(5 * minute)
			if byLink {
				v.cut.Heal()
			} else {
				for range 4 {
					trip()
				}
			}
			v.Await("the later mail", 10*minute, func() bool { return later.Received })
			if in := to.Endpoint.Inbox(0, 1)[0]; !in.OrderUnknown {
				t.Error("it passed a lost text with no mark")
			}
		})
	}
}
