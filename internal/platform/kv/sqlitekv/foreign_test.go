package sqlitekv

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

// age adds long rows, each under a log of its own.
func age(t *testing.T, db *DB, tag string, logs int) {
	for i := range logs {
		must(t, db.Commit([]kv.Write{noise(fmt.Sprint("i", tag, i), 9000)}))
		must(t, db.Erase())
	}
}

func expectNoLossBeside(t *testing.T, db *DB, list []byte) {
	rows := contents(t, db)
	must(t, db.Close())
	got, _ := repaired(t, spoiled(t, db.dir(), "ages", func([]byte) []byte { return list }))
	if delete(got, "repaired"); !maps.Equal(got, rows) {
		t.Errorf("it has %d of %d rows", len(got), len(rows))
	}
}

func TestAnotherDevicesListOfAgesCostsNoRow(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	options := optionsIn(dir, durabletest.Hasty{})
	options.Key = box.NewKey()
	must(t, Create(storeIn(dir), options, nil))
	other, err := Open(storeIn(dir), options)
	must(t, err)
	for range 5 {
		must(t, other.Commit([]kv.Write{noise("count", 8)}))
		must(t, other.Erase())
	}
	age(t, other, "theirs", 10)
	must(t, other.Close())
	db := open(t, create(t), durabletest.Hasty{})
	age(t, db, "ours", 30)
	expectNoLossBeside(t, db, readFile(t, filepath.Join(dir, "ages")))
}

func TestAListOfAgesFromBeforeASalvageCostsNoRow(t *testing.T) {
	t.Parallel()
	db := open(t, create(t), durabletest.Hasty{})
	age(t, db, "before", 10)
	stale := readFile(t, db.AgesPath)
	db.writing.Lock()
	err := db.use(func() error { _, err := db.salvage(kv.ErrDamaged); return err })
	db.writing.Unlock()
	must(t, err)
	age(t, db, "after", 30)
	expectNoLossBeside(t, db, stale)
}

func TestAStoreThatIsOpenedWithoutItsKeyKeepsItsLog(t *testing.T) {
	t.Parallel()
	db := open(t, create(t), durabletest.Hasty{})
	age(t, db, "old", 2)
	must(t, db.Commit([]kv.Write{noise("only in the log", 8)}))
	killed := spoiled(t, db.dir(), "store", func(data []byte) []byte { return data })
	options := optionsIn(killed, durabletest.Hasty{})
	options.Key, options.Repair = box.NewKey(), func(*DB) error { return nil }
	if _, err := Open(storeIn(killed), options); err == nil {
		t.Fatal("another key opens it")
	}
	if got, _ := repaired(t, killed); !maps.Equal(got, contents(t, db)) {
		t.Errorf("under its own key it then has %d rows", len(got))
	}
}
