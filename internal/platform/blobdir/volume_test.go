package blobdir

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/durable"
)

func TestACallThatHangsFailsAndHoldsNoSecondThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		thawed := make(chan struct{})
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { calls.Add(1); <-thawed; return nil }))
		v := NewVolume(Dir{FS: disk, Path: "blobs"}, time.Minute)
		for range 3 {
			if err := v.WriteAt("photo", []byte("data"), 0); !errors.Is(err, ErrHangs) || calls.Load() != 1 {
				t.Fatalf("after %d calls to the disk: %v", calls.Load(), err)
			}
		}
		began := time.Now()
		for range 3 {
			v.Room()
		}
		if took := time.Since(began); took > measureWait {
			t.Errorf("measuring took %v", took)
		}
		close(thawed)
		synctest.Wait()
		if sizes, err := v.Sizes(); err != nil || sizes["photo"] != 4 {
			t.Errorf("once it is thawed: %v, %v", sizes, err)
		}
	})
}

func TestNothingIsSyncedInAFolderThatHasTakenTheFirstOnesPlace(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("an open folder cannot be moved")
	}
	path := filepath.Join(t.TempDir(), "blobs")
	v := NewVolume(Dir{FS: vfs.Default, Path: path}, time.Hour)
	save := func() error { return errors.Join(v.WriteAt("photo", []byte("data"), 0), v.Sync("photo")) }
	if err := errors.Join(save(), os.Rename(path, path+".old")); err != nil {
		t.Fatal(err)
	}
	defer v.Release()
	if err := save(); !errors.Is(err, durable.ErrGone) {
		t.Errorf("a sync in another folder gave %v", err)
	}
}
