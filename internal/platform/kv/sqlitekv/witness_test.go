package sqlitekv

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// The store is killed after its upgrade, before any page bears an age.
func TestALogThatTheLastReleaseEmptiedIsToldFromALostOne(t *testing.T) {
	t.Parallel()
	dir, _ := filled(t, 0)
	dropAges(t, dir, nil)
	must(t, os.Remove(filepath.Join(dir, "ages")))
	db := open(t, dir, durabletest.Hasty{})
	db.writing.Lock() // which keeps its upkeep from emptying the log
	for _, w := range []kv.Write{noise("ilast", 9000), noise("count", 2)} {
		must(t, db.commitWrites([]kv.Write{w}, 0))
	}
	emptied, lost := spoiled(t, dir, "ages", slices.Clone), spoiled(t, dir, "store"+LogSuffix, func([]byte) []byte { return nil })
	db.writing.Unlock()

	asLastRelease(t, emptied, func(*DB) {})
	for range 2 {
		if got, damage := repaired(t, emptied); !maps.Equal(got, contents(t, db)) || !damage.At.IsZero() {
			t.Errorf("a sound store has %d rows, and reports %+v", len(got), damage)
		}
	}
	if _, damage := repaired(t, lost); !damage.Unnamed {
		t.Error("a lost log is not reported")
	}
}
