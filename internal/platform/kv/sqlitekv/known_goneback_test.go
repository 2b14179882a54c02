package sqlitekv

import (
	"maps"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownATurnOnAnOldReleaseDoesNotExcuseALogThatItNeverHad(t *testing.T) {
	known.Bug(t, "Running 2.0.0 can hide a lost log", "the last commit is lost, and that is not reported")
	dir, _ := filled(t, 0)
	db := open(t, dir, durabletest.Hasty{})
	killed, want := killedAfter(t, db, noise("count", 2))
	lost := spoiled(t, killed, "store"+LogSuffix, func([]byte) []byte { return nil })
	before := readFile(t, storeIn(lost))
	clear(before[len(before)-2*pageSize:]) // so that the last two pages count as rewritten
	dropAges(t, lost, before)
	got, damage := repaired(t, lost)
	delete(got, "repaired")
	if !maps.Equal(got, want) && !damage.Unnamed {
		t.Error("the last commit is lost, and that is not reported")
	}
}
