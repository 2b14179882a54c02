package pebblekv

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func TestOneFailedReadCostsNothing(t *testing.T) {
	var once atomic.Bool
	db := open(t, "store", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && once.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	defer db.Close()
	kvtest.Must(t, db.Commit(history.Commit(1)))
	checkpoint(db)
	once.Store(true)
	if n := applied(t, db); n != 1 || once.Load() {
		t.Errorf("the store has %d commits; the read is still to fail: %v", n, once.Load())
	}
}

func TestNothingIsConfirmedIntoFilesThatAreGone(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be removed")
	}
	removeAll := func(pattern string) func(dir string) error {
		return func(dir string) error {
			paths, err := filepath.Glob(filepath.Join(dir, pattern))
			for _, path := range paths {
				err = errors.Join(err, os.Remove(path))
			}
			return err
		}
	}
	for name, fault := range map[string]struct {
		do     func(dir string) error
		atOnce bool
	}{
		"removed": {os.RemoveAll, true},
		"renamed": {func(dir string) error { return os.Rename(dir, dir+".old") }, true},
		"replaced": {func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		}, true},
		"tables":   {removeAll("*.sst"), false},
		"manifest": {removeAll("MANIFEST-*"), false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "store")
			db := open(t, dir, nil)
			defer db.Close()
			look := func() { db.writing.Lock(); db.checkFiles(); db.writing.Unlock() }
			kvtest.Must(t, db.Commit(history.Commit(1)))
			checkpoint(db)
			look()
			kvtest.Must(t, db.Damage())
			db.ballast.release(nil)
			kvtest.Must(t, fault.do(dir))
			if !fault.atOnce {
				look()
			}
			if err := db.Commit(history.Commit(2)); !errors.Is(err, durable.ErrGone) {
				t.Errorf("a commit gave %v", err)
			}
		})
	}
}
