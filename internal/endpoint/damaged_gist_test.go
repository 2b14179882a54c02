package endpoint_test

import (
	"fmt"
	"maps"
	"math"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A store keeps a message and its gist only once, and goes on without them if a page is damaged.
func TestARepeatIsHiddenOrMarkedThoughDamageTookItsGist(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
	send := func() {
		for i := range 8 { // the marks of the last four are put off
			key := fmt.Sprint("order", i)
			n.On(hq, func() {
				hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
			})
			n.Run(second / 10)
		}
		n.Await("their delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
	}
	standby := sim.BackUpAndRestart(hq)
	n.Run(minute)
	send()
	her.Kill()
	maps.DeleteFunc(her.Disk.Table(), func(key string, _ []byte) bool { return key[0] == rows.InboxTable || key[0] == rows.GistTable })
	her.Start()
	hq.Restore(standby)
	send()
	for _, m := range her.Endpoint.Inbox(8, math.MaxInt) {
		if !m.MayRepeat {
			t.Errorf("%q is shown again, unmarked", m.Body)
		}
	}
}
