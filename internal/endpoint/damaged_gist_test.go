package endpoint_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/index"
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

// A gist outlasts its mark at the owners, and then only its store's report can tell.
func TestARepeatIsMarkedIfTheStoreHasReportedItsGistLost(t *testing.T) {
	for _, itsReport := range []string{"names it", "named nothing, and has ended", "names nothing", "has ended"} {
		n, hq, her := sim.Script(t, sim.Config{Cells: 1, Life: 30 * day})
		hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
		send := func(key string) {
			n.On(hq, func() {
				hq.Endpoint.SendWith(her.Identity.Name, []byte(key), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
			})
			n.Run(2 * minute)
		}
		standby := sim.BackUpAndRestart(hq)
		send("order")
		for range 2 {
			n.Skip(16 * day)
			n.Renew()
			n.Publish()
			n.Run(minute)
		}
		her.Kill()
		var lost [][]byte
		for key := range her.Disk.Table() {
			if key[0] == rows.GistTable {
				lost = append(lost, []byte(key))
				delete(her.Disk.Table(), key)
			}
		}
		her.Start()
		n.Run(minute)
		n.On(her, func() {
			switch itsReport {
			case "names it":
				her.Endpoint.Index().Loss = func() index.Loss { return index.Loss{Keys: lost} }
			case "names nothing":
				her.Endpoint.Index().Loss = func() index.Loss { return index.Loss{Unnamed: true} }
			case "named nothing, and has ended":
				her.Endpoint.Index().Loss = func() index.Loss { return index.Loss{Unnamed: true} }
				her.Endpoint.NoteLostGists(nil)
				her.Endpoint.Index().Loss = nil
			default:
				her.Endpoint.NoteLostGists(lost)
			}
		})
		hq.Restore(standby)
		n.Run(minute)
		send("another")
		send("order")
		var marks []bool
		for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
			marks = append(marks, m.MayRepeat)
		}
		if !slices.Equal(marks, []bool{false, strings.Contains(itsReport, "nothing"), true}) {
			t.Errorf("if the report %s, the marks are %v", itsReport, marks)
		}
	}
}
