package sqlitekv

import (
	"errors"
	"os"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// No damage to any file shows a value that was never written.
func FuzzDamage(f *testing.F) {
	dir, rows := filled(f, 3)
	files := filesWithData(f, dir)
	for file := range uint8(3) {
		f.Add(file, uint32(5000), []byte("noise"), file == 1)
	}
	f.Fuzz(func(t *testing.T, file uint8, at uint32, noise []byte, cutShort bool) {
		clone := spoiled(t, dir, files[int(file)%len(files)], func(data []byte) []byte {
			at := int(at % uint32(len(data)))
			if copied := copy(data[at:], noise); cutShort {
				return data[:at+copied]
			}
			return data
		})
		defer os.RemoveAll(clone)
		db, err := Open(storeIn(clone), optionsIn(clone, durabletest.Hasty{}))
		if err == nil {
			defer db.Close()
			err = db.Scan(nil, nil, func(key, value []byte) bool {
				// The count changes with each commit, and the log's last ones may be lost.
				if string(key) != "count" && rows[string(key)] != string(value) {
					t.Errorf("%q has changed", key)
				}
				return true
			})
		}
		if !errors.Is(err, kv.ErrDamaged) {
			must(t, err)
		}
	})
}
