package sqlitekv

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func TestAStoreWithChecksumsAgreesWithAMap(t *testing.T) {
	t.Parallel()
	dir := create(t)
	kvtest.AgreesWithAMap(t, func() kv.Backend {
		db := open(t, dir, nil)
		must(t, db.AddChecksums())
		return db
	})
}

func TestEarlierRowsGetChecksumsAcrossAnyPowerCut(t *testing.T) {
	t.Parallel()
	dir, rows := filled(t, 2)
	disk, chance := durabletest.New(t, dir), rand.New(rand.NewPCG(1, 2))
	finish := func(db *DB) {
		expectWhole(t, db, rows)
		must(t, db.AddChecksums())
		expectWhole(t, db, rows)
		if lacking, _, err := db.lackingChecksums(0); len(lacking) > 0 || err != nil || db.storedFormat != formatChecksum {
			t.Fatalf("%d rows lack one, in format %d: %v", len(lacking), db.storedFormat, err)
		}
		must(t, db.Close())
	}
	db := open(t, dir, disk)
	if lacking, _, _ := db.lackingChecksums(0); len(lacking) == 0 || db.storedFormat != formatPlain {
		t.Fatal("opening the store has changed its format")
	}
	disk.Before(func(op, _ string) error {
		if op == "sync" {
			finish(open(t, disk.Cut(chance), durabletest.Hasty{}))
		}
		return nil
	})
	finish(db)
}

func TestAnIndexOfAnotherMomentGivesNoKeyAnotherRowsValue(t *testing.T) {
	t.Parallel()
	dir := create(t)
	db := open(t, dir, durabletest.Hasty{})
	must(t, errors.Join(db.Commit([]kv.Write{{Key: []byte("i1"), Value: []byte("first")}}), db.Erase()))
	early := readFile(t, storeIn(dir))
	must(t, db.Commit([]kv.Write{{Key: []byte("i1")}, {Key: []byte("i2"), Value: []byte("second")}})) // which takes the same id
	must(t, errors.Join(db.Close(), os.Remove(filepath.Join(dir, "ages"))))
	for at := 0; at < len(early); at += pageSize {
		putBack := func(data []byte) []byte { copy(data[at:][:pageSize], early[at:]); return data }
		db := open(t, spoiled(t, dir, "store", putBack), durabletest.Hasty{})
		for key, own := range map[string]string{"i1": "first", "i2": "second"} {
			if value, _ := db.Get([]byte(key)); value != nil && string(value) != own {
				t.Errorf("with the page at %d put back, %s is %q", at, key, value)
			}
		}
		got, _ := repaired(t, spoiled(t, dir, "store", putBack))
		delete(got, "repaired")
		if !maps.Equal(got, map[string]string{"i1": "first"}) && !maps.Equal(got, map[string]string{"i2": "second"}) {
			t.Errorf("with the page at %d put back, it has %v", at, got)
		}
	}
}
