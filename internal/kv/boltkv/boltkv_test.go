package boltkv

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/kv"
	"tideline.example/driftwood/internal/kv/kvtest"
)

func open(t *testing.T, dir string) *DB {
	db, err := Open(filepath.Join(dir, "store"))
	kvtest.Must(t, err)
	return db
}

func TestAgreesWithAMap(t *testing.T) {
	dir := t.TempDir()
	kvtest.AgreesWithAMap(t, func() kv.Backend { return open(t, dir) })
}

func TestASecondOpenerIsTurnedAway(t *testing.T) {
	dir := t.TempDir()
	defer open(t, dir).Close()
	if _, err := Open(filepath.Join(dir, "store")); !errors.Is(err, ErrInUse) {
		t.Fatal(err)
	}
}

func TestTheLargestValue(t *testing.T) {
	db := open(t, t.TempDir())
	defer db.Close()
	photo := bytes.Repeat([]byte("photo..."), 1<<20)
	kvtest.Must(t, db.Commit([]kv.Write{{Key: []byte("k"), Value: photo}}))
	if got, err := db.Get([]byte("k")); !bytes.Equal(got, photo) || db.Room() <= 0 {
		t.Fatal(len(got), err, db.Room())
	}
}

func TestDamageIsNoticed(t *testing.T) {
	dir, history := t.TempDir(), kvtest.History{Keys: 10, Size: 100}
	db := open(t, dir)
	for n := range 30 {
		kvtest.Must(t, db.Commit(history.Commit(n+1)))
	}
	kvtest.Must(t, db.Close())
	history.DamageIsNoticed(t, dir, 600, func(dir string) (kv.Backend, error) { return Open(filepath.Join(dir, "store")) })
}
