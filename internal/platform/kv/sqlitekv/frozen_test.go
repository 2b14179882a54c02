package sqlitekv

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

// Between reads of odd sizes, rows are deleted, and the file shrinks and grows again.
func TestDeletionsAreErasedWhileASnapshotIsReadAndItStaysWhole(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		dir, copied, rows := create(t), t.TempDir(), manyRows("i")
		secret, photo := kv.Write{Key: []byte("iz"), Value: []byte("Gate code 4471")}, noise("iphoto", 100<<10)
		disk := durabletest.New(t, dir)
		db := open(t, dir, disk)
		must(t, errors.Join(db.Commit(rows), db.Commit([]kv.Write{photo, secret})))
		db.keepUp()
		if full {
			disk.Leave(0)
		}
		truth := contents(t, db)
		must(t, db.Snapshot(func(path string, file io.Reader) error {
			var data bytes.Buffer
			for round := 0; path == db.path && round < 3; round++ {
				if _, err := io.CopyN(&data, file, 10_001); err != nil {
					return err
				}
				writes := []kv.Write{{Key: secret.Key}, {Key: photo.Key}, noise("new", 900)}
				for _, w := range rows[round*len(rows)/3:][:len(rows)/3] {
					writes = append(writes, kv.Write{Key: w.Key})
				}
				must(t, db.Commit(writes))
				db.keepUp()
				if left := kvtest.Recover(t, dir, testKey); bytes.Contains(left, secret.Value) || bytes.Contains(left, photo.Key) {
					t.Fatal("a deleted row can still be recovered")
				}
				must(t, db.Erase())
			}
			_, err := data.ReadFrom(file)
			to := filepath.Join(copied, strings.TrimPrefix(path, dir))
			return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to, data.Bytes(), 0o600))
		}))
		if got, damage := repaired(t, copied); !maps.Equal(got, truth) || !damage.At.IsZero() {
			t.Errorf("the snapshot has %d of %d rows, and reports %+v", len(got), len(truth), damage)
		}
	}
}
