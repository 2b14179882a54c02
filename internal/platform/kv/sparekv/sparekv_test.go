package sparekv

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
)

var key, secret = []byte("key"), []byte("a secret that is kept twice")

// A folder has a store whose spare keeps the rows that start with k.
type folder struct {
	t         *testing.T
	dir       string
	disk      *durabletest.Disk
	recovered []byte // the value that the last spare to be out of step had
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) createStore() {
	kvtest.Must(f.t, sqlitekv.Create(f.path("store"), sqlitekv.Options{Disk: f.disk}, nil))
}

// withSecret returns a folder that has the secret in both files.
func withSecret(t *testing.T) (*folder, *Store) {
	f := &folder{t: t, dir: t.TempDir()}
	f.disk = durabletest.New(t, f.dir)
	f.createStore()
	s, err := f.open(false)
	kvtest.Must(t, err)
	kvtest.Must(t, errors.Join(s.Commit([]kv.Write{{Key: key, Value: secret}}), s.Erase()))
	return f, s
}

func (f *folder) open(damaged bool) (*Store, error) {
	options := sqlitekv.Options{Disk: f.disk}
	db, err := sqlitekv.Open(f.path("store"), options)
	kvtest.Must(f.t, err)
	f.t.Cleanup(func() { db.Close() })
	return Open(db, damaged, Config{
		From: []byte("k"), Limit: []byte("l"), Mark: []byte("kz"), StorePath: f.path("store"), Path: f.path("spare"), Options: options,
		Recover: func(spare *sqlitekv.DB) (err error) { f.recovered, err = spare.Get(key); return err },
	})
}

func (f *folder) wantErased() {
	f.t.Helper()
	if bytes.Contains(kvtest.Recover(f.t, f.dir, box.Key{}), secret) {
		f.t.Error("the folder still has the secret")
	}
}

// failSpare lets the spare's files be removed, and nothing else.
func (f *folder) failSpare(err error) {
	f.disk.Before(func(op, path string) error {
		if strings.HasPrefix(filepath.Base(path), "spare") && op != "remove" {
			return err
		}
		return nil
	})
}

func TestTheSpareOutlivesItsStoreAndAnOpenThatCannotReadIt(t *testing.T) {
	f, s := withSecret(t)
	kvtest.Must(t, s.Close())
	f.createStore()
	f.failSpare(syscall.EMFILE)
	if _, err := f.open(true); err == nil {
		t.Fatal("the empty store opens without its spare")
	}
	f.failSpare(nil)
	if _, err := f.open(true); err != nil || !bytes.Equal(f.recovered, secret) {
		t.Errorf("it recovers %q, %v", f.recovered, err)
	}
}

func TestASpareThatIsLostOrSpoiledIsMadeAgain(t *testing.T) {
	for _, contents := range [][]byte{nil, make([]byte, 40960)} {
		f, s := withSecret(t)
		kvtest.Must(t, errors.Join(s.Close(), os.WriteFile(f.path("spare"), contents, 0o600)))
		s, err := f.open(false)
		kvtest.Must(t, err)
		kvtest.Must(t, s.Close())
		f.createStore()
		if _, err := f.open(true); err != nil || !bytes.Equal(f.recovered, secret) {
			t.Errorf("it recovers %q, %v", f.recovered, err)
		}
	}
}

func TestNoSpareOutlastsAnErasure(t *testing.T) {
	for _, fault := range []error{nil, syscall.ENOSPC, syscall.EIO} {
		f, s := withSecret(t)
		f.failSpare(fault)
		kvtest.Must(t, errors.Join(s.Commit([]kv.Write{{Key: key}}), s.Erase()))
		f.wantErased()
	}
}

func TestASpareThatACrashLeftBehindIsErasedAtTheNextStart(t *testing.T) {
	f, s := withSecret(t)
	s.following.Lock()
	kvtest.Must(t, errors.Join(s.Commit([]kv.Write{{Key: key}}), s.DB.Close()))
	s.takePending()
	s.following.Unlock()
	_, err := f.open(false)
	kvtest.Must(t, err)
	f.wantErased()
}
