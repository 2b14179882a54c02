package sqlitekv

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAListOfAgesFromATwinFolderCostsNoRow(t *testing.T) {
	known.Bug(t, "An ages file from a twin folder can cost mail", `it has \d+ of \d+ rows`)
	dir, _ := filled(t, 0)
	twin, db := open(t, spoiled(t, dir, "ages", slices.Clone), durabletest.Hasty{}), open(t, dir, durabletest.Hasty{})
	for range 5 {
		age(t, twin, "same", 1)
	}
	age(t, twin, "theirs", 10)
	must(t, twin.Close())
	age(t, db, "ours", 30)
	expectNoLossBeside(t, db, readFile(t, twin.AgesPath))
}

func TestKnownOnePageThatTheLastReleaseRewroteIsNoDamage(t *testing.T) {
	known.Bug(t, "Going back to 2.0.0 can hold up or repeat queued mail", "a sound store reports damage")
	dir, _ := filled(t, 0)
	before := readFile(t, storeIn(dir))
	clear(before[:pageSize]) // so that only the first page counts as rewritten
	dropAges(t, dir, before)
	if _, damage := repaired(t, dir); !damage.At.IsZero() {
		t.Error("a sound store reports damage")
	}
}
