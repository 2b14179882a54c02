package sqlitekv

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// openAsLastRelease knows nothing of a squeeze, as release 2.0.0 does. It returns nil if that would refuse the store.
func openAsLastRelease(t *testing.T, dir string) *DB {
	options := optionsIn(dir, durabletest.Hasty{})
	options.AgesPath, options.ReservePath = "", ""
	db := newDB(storeIn(dir), options)
	must(t, db.openFiles(0))
	t.Cleanup(func() { db.Close() })
	_, err := db.log.measure()
	must(t, err)
	if db.conn, err = connect(db.main, db.log, settings); errors.Is(err, kv.ErrDamaged) {
		_, err = db.salvage(err)
	}
	must(t, err)
	version, err := db.number("PRAGMA user_version")
	if must(t, err); version != 1 {
		must(t, db.closeFiles())
		return nil
	}
	return db
}

func TestTheLastReleaseRefusesAHalfUnjammedStoreOrReadsItWhole(t *testing.T) {
	t.Parallel()
	dir, rows := jammedByLastRelease(t, 10)
	disk, chance, refused := fullDisk(t, dir), rand.New(rand.NewPCG(7, 8)), 0
	disk.Before(func(op, _ string) error {
		if op != "sync" && op != "truncate" {
			return nil
		}
		for range 3 {
			image := disk.Cut(chance)
			if old := openAsLastRelease(t, image); old == nil {
				refused++
			} else if got := contents(t, old); !maps.Equal(got, rows) {
				t.Fatalf("it has %d of %d rows", len(got), len(rows))
			} else {
				must(t, old.Close())
			}
			must(t, os.RemoveAll(image))
		}
		return nil
	})
	db := open(t, dir, disk)
	disk.Before(nil)
	must(t, db.Close())
	if after := openAsLastRelease(t, dir); refused == 0 || after == nil {
		t.Errorf("it was refused %d times midway, and at the end: %v", refused, after == nil)
	}
}

func TestAHalfUnjammedStoreThatLosesItsLogIsRepaired(t *testing.T) {
	t.Parallel()
	dir, rows := jammedByLastRelease(t, 10)
	disk := fullDisk(t, dir)
	disk.Before(func(string, string) error { disk.Leave(0); return nil })
	must(t, open(t, dir, disk).Close())
	if !isMidway(t, dir) {
		t.Fatal("it is not midway")
	}
	got, damage := repaired(t, spoiled(t, dir, "store"+LogSuffix, func([]byte) []byte { return nil }))
	if len(got) >= len(rows) || !damage.Unnamed {
		t.Errorf("it has %d of %d rows, and reports %+v", len(got), len(rows), damage)
	}
}
