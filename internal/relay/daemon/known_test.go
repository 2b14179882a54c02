package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAStoreThatIsHalfCopiedBackIsLeftAlone(t *testing.T) {
	known.Bug(t, "A store that is put back slowly is set aside", "passes for complete")
	_, s := savedAlone(t)
	store := s.path(dataDir, storeDir)
	tables, err := filepath.Glob(filepath.Join(store, "*.sst"))
	must(t, err)
	must(t, os.Truncate(tables[0], 10))
	if pebblekv.Inspect(store, pebblekv.Options{FS: vfs.Default}) == pebblekv.Complete {
		t.Error("a store with part of a table passes for complete, and so is opened and set aside")
	}
}
