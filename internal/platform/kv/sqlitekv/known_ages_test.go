package sqlitekv

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
)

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
