package pebblekv

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func TestASalvagedStoreGivesAllButWhatOneBadSectorHides(t *testing.T) {
	const inTables, inLog = 200, 60
	valueOf := func(key []byte) []byte { return bytes.Repeat(key, 100) }
	for name, c := range map[string]struct {
		files, row string
		fails      bool // or it reads wrongly
		least      int
	}{
		"a table":              {"*" + tableFile, "row 0 0100", false, inTables + inLog - 20},
		"a table's start":      {"*" + tableFile, "row 0 0000", false, inTables + inLog - 20},
		"a table, with errors": {"*" + tableFile, "row 0 0100", true, inTables + inLog - 20},
		"the log":              {"commits-[ab]", "row 1 0030", false, inTables + inLog/3},
		"the log, with errors": {"commits-[ab]", "row 1 0030", true, inTables + inLog/3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			for part, rows := range []int{inTables, inLog} { // the second start writes the first's rows into a table
				db, err := Open(dir, Options{})
				kvtest.Must(t, err)
				kvtest.Must(t, db.Commit([]kv.Write{{Key: []byte{byte(part)}, Value: []byte{1}}}))
				for i := range rows {
					key := fmt.Appendf(nil, "row %d %04d", part, i)
					kvtest.Must(t, db.Commit([]kv.Write{{Key: key, Value: valueOf(key)}}))
				}
				kvtest.Must(t, db.Close())
			}
			var path string
			var data []byte
			paths, _ := filepath.Glob(filepath.Join(dir, c.files))
			for _, p := range paths {
				if found, _ := os.ReadFile(p); bytes.Contains(found, valueOf([]byte(c.row))) {
					path, data = p, found
				}
			}
			sector := int64(bytes.Index(data, valueOf([]byte(c.row)))) &^ 4095
			options := Options{ReadOnly: true, TrustLog: true, Salvage: true, LossRow: []byte("lost")}
			if c.fails {
				options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && op.Path == path && sector-8192 < op.Offset && op.Offset <= sector {
						return syscall.EIO
					}
					return nil
				}))
			} else {
				clear(data[sector : sector+4096])
				kvtest.Must(t, os.WriteFile(path, data, 0o600))
			}

			db, err := Open(dir, options)
			kvtest.Must(t, err)
			defer db.Close()
			var keys [][]byte
			kvtest.Must(t, db.Scan([]byte("row"), nil, func(key, _ []byte) bool {
				keys = append(keys, bytes.Clone(key))
				return true
			}))
			for _, key := range keys {
				if value, err := db.Get(key); err != nil || !bytes.Equal(value, valueOf(key)) {
					t.Fatalf("%s reads as %.20q, %v", key, value, err)
				}
			}
			if lost, _ := db.Get(options.LossRow); len(keys) < c.least || len(keys) == inTables+inLog || lost == nil {
				t.Errorf("it gives %d rows, and its row of loss is %v", len(keys), lost)
			}
			if inTable := strings.HasSuffix(path, tableFile); db.Lacks([]byte("row 0")) != inTable || db.Lacks([]byte("row 1")) || db.Lacks([]byte{0}) {
				t.Errorf("its holes are %q", db.holes)
			}
		})
	}
}
