package ops

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// The roster that added the cell may never have been live.
func TestAYoungCellClearsNoNameOfABurnedRelay(t *testing.T) {
	const day = 24 * time.Hour
	for age, want := range map[time.Duration]Exposure{time.Second: MaybeExposed, 400 * day: NotExposed} {
		r := roster.Roster{Issued: rostertest.Epoch}
		r.Cells, _ = rostertest.Cells(rand.Reader, 2)
		r.Cells[1].Added = r.Issued.Add(-age)
		spare, _ := rostertest.NewRelay(rand.Reader, "spare")
		rostertest.Burn(&r, 3, 0, 0, spare)
		b, burn := rostertest.New(rand.Reader, "tideline").Sign(r), r.Removed[0]
		noted := &Memory{Dir: t.TempDir(), Failed: func(err error) { t.Error(err) }}
		noted.Reconcile(Unasked(b))
		for _, m := range []*Memory{nil, noted} {
			sure, possible := m.cellsBefore(b, burn)
			for i := range 20 {
				name := fmt.Sprint("n", i)
				if got := exposure(sure, possible, burn)(name); got != []Exposure{Exposed, want}[r.Home(name)] {
					t.Errorf("with a cell of %v, %s of cell %d has the exposure %d", age, name, r.Home(name), got)
				}
			}
		}
	}
}
