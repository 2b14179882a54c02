package pebblekv

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func TestALastCommitThatWasConfirmedIsMissed(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		disk, lossRow := vfs.NewMem(), []byte("loss")
		overwrite := func(name string, data []byte, at int64) {
			file, err := disk.OpenReadWrite(disk.PathJoin("store", name), vfs.WriteCategoryUnspecified)
			kvtest.Must(t, err)
			_, err = file.WriteAt(data, at)
			kvtest.Must(t, errors.Join(err, file.Close()))
		}
		db := open(t, "store", disk)
		kvtest.Must(t, db.Commit([]kv.Write{{Key: []byte("first"), Value: []byte("value")}}))
		earlierEnd, err := readFile(disk, disk.PathJoin("store", endName))
		kvtest.Must(t, err)
		kvtest.Must(t, errors.Join(db.Commit([]kv.Write{{Key: []byte("last"), Value: []byte("value")}}), db.Close()))
		overwrite(logNames[1], make([]byte, blockSize), blockSize)
		if !confirmed { // the power went during its write
			overwrite(endName, earlierEnd, 0)
		}

		for range 2 { // the finding outlasts a start that does nothing about it
			db, err := Open("store", Options{FS: disk, LossRow: lossRow})
			kvtest.Must(t, err)
			for key, want := range map[string]bool{"first": true, "last": false, "loss": confirmed} {
				if value, err := db.Get([]byte(key)); err != nil || (value != nil) != want {
					t.Errorf("confirmed %v: %s is %q, %v", confirmed, key, value, err)
				}
			}
			kvtest.Must(t, db.Close())
		}
	}
}

type tightDisk struct{ vfs.FS }

func (tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 100 << 20}, nil
}

func TestOnATightDiskEvenAFifthOfTheStoreComesBack(t *testing.T) {
	t.Parallel()
	db := open(t, "store", tightDisk{vfs.NewMem()})
	defer db.Close()
	backlog := kvtest.History{Keys: 250, Size: 4000}
	var deletions []kv.Write
	for n := 1; n <= 40; n++ {
		writes := backlog.Commit(n)
		kvtest.Must(t, db.Commit(writes))
		for _, w := range writes[:50] {
			deletions = append(deletions, kv.Write{Key: w.Key})
		}
	}
	checkpoint(db)
	db.compact(t.Context())
	full := db.pebble.Metrics().Total().TablesSize
	kvtest.Must(t, db.Commit(deletions))
	awaitSize(t, db, full*7/8)
}
