package sqlitekv

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestABulkFolderThatIsAwayCostsNoRow(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 0)
	bulk, away := filepath.Join(dir, "bulk"), filepath.Join(dir, "away")
	must(t, os.Rename(bulk, away))
	db := open(t, dir, durabletest.Hasty{})
	written := db.Commit([]kv.Write{noise("iphoto", 100<<10)})
	read := db.Scan(nil, nil, func(_, _ []byte) bool { return true })
	must(t, db.Close())
	if written == nil || read == nil {
		t.Fatalf("without the folder a commit gives %v, and a scan %v", written, read)
	}
	must(t, os.Rename(away, bulk))
	if got, damage := repaired(t, dir); !maps.Equal(got, rows) || !damage.At.IsZero() {
		t.Errorf("%d of %d rows are left, and it reports %+v", len(got), len(rows), damage)
	}
}
