package storedir

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

var must = kvtest.Must

// rowOf is a row that only one store has.
func rowOf(store string) []byte { return append([]byte{node.PeerStampTable}, store...) }

// oldFolder has no note, and a store in each place where an older release may have left one.
func oldFolder(t *testing.T, disk vfs.FS) (dir string) {
	dir = t.TempDir()
	cells, _ := rostertest.Cells(rand.Reader, 1)
	plan := roster.Roster{Issued: time.Now(), Cells: cells, Enrollers: []roster.Key{roster.KeyOf(rostertest.NewKey(rand.Reader))}}
	must(t, os.WriteFile(filepath.Join(dir, startFile), rostertest.New(rand.Reader, "test").Sign(plan).Bytes(), 0o600))
	for _, store := range oldStores {
		db, err := pebblekv.Open(filepath.Join(dir, store), pebblekv.Options{FS: disk})
		must(t, err)
		must(t, db.Commit([]kv.Write{{Key: rowOf(store), Value: []byte{1}}}))
		must(t, db.Close())
	}
	return dir
}

func prepare(t *testing.T, dir string, disk vfs.FS) (*Folder, error) {
	f, err := Open(Config{Dir: dir, FS: disk, Clock: live.SystemClock, HungTime: time.Hour, ReadRetryTime: 10 * time.Second, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer f.Close()
	_, err = f.Prepare(t.Context(), nil)
	return f, err
}

func expectAllRows(t *testing.T, dir string, disk vfs.FS) {
	t.Helper()
	f, err := prepare(t, dir, disk)
	must(t, err)
	db, err := f.OpenStore()
	must(t, err)
	defer db.Close()
	for _, store := range oldStores {
		if value, _ := db.Get(rowOf(store)); value == nil {
			t.Fatalf("the row of %s is lost", store)
		}
	}
	if lost, _ := db.Get(stamps.LostCommitsRow); lost != nil {
		t.Fatal("a loss is reported")
	}
	if stores, _ := f.stores(); !slices.Equal(stores, []string{f.note.Store}) {
		t.Fatalf("the folder has the stores %q", stores)
	}
}

// Everything from the chosen change on fails, as after a kill. Then the power is cut as well.
func TestAnUpgradeThatStopsAtAnyStepLosesNothing(t *testing.T) {
	for last, reached := int64(0), true; reached; last++ {
		disk := vfs.NewCrashableMem()
		dir := oldFolder(t, disk)
		disk = withSyncedFolders(t, disk)
		var changes atomic.Int64
		prepare(t, dir, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && changes.Add(1) > last {
				return syscall.EROFS
			}
			return nil
		})))
		reached = changes.Load() > last
		if last%2 == 0 {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		expectAllRows(t, dir, disk)
	}
}

// The disk fails once, and then works again. The relay opens its store if it may.
func TestAnUpgradeThatMeetsOnePassingErrorLosesNothing(t *testing.T) {
	faults := map[string]func(errorfs.Op) bool{
		"listing data":  func(op errorfs.Op) bool { return op.Kind == errorfs.OpList && filepath.Base(op.Path) == dataDir },
		"reading a log": func(op errorfs.Op) bool { return op.Kind == errorfs.OpOpen && isInFirstStore(op, "commits-a") },
		"sizing a log":  func(op errorfs.Op) bool { return op.Kind == errorfs.OpStat && isInFirstStore(op, "commits-a") },
	}
	for name, mayFail := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for failing, reached := int64(1), true; reached; failing++ {
				disk := vfs.NewMem()
				dir := oldFolder(t, disk)
				var calls atomic.Int64
				f, err := prepare(t, dir, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if mayFail(op) && calls.Add(1) == failing {
						return syscall.EIO
					}
					return nil
				})))
				reached, f.FS = calls.Load() >= failing, disk
				if failing == 1 && !reached {
					t.Fatal("no call has failed")
				}
				if err == nil {
					db, err := f.OpenStore()
					must(t, err)
					value, _ := db.Get(rowOf(firstStore))
					must(t, db.Close())
					if value == nil {
						t.Fatal("the relay runs on a store that lacks its rows")
					}
				}
				expectAllRows(t, dir, disk)
			}
		})
	}
}

func isInFirstStore(op errorfs.Op, name string) bool {
	return strings.HasSuffix(op.Path, filepath.Join(firstStore, name))
}

func TestARelayThatCannotReadItsListOfVolumesDoesNotStart(t *testing.T) {
	dir := oldFolder(t, vfs.Default)
	must(t, os.Mkdir(filepath.Join(dir, volumesFile), 0o700))
	if _, err := prepare(t, dir, vfs.Default); err == nil {
		t.Error("it may have started beneath a mount point")
	}
}

func withSyncedFolders(t *testing.T, disk *vfs.MemFS) *vfs.MemFS {
	var syncAll func(dir string)
	syncAll = func(dir string) {
		must(t, pebblekv.SyncDir(disk, dir))
		names, _ := disk.List(dir)
		for _, name := range names {
			if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil && info.IsDir() {
				syncAll(disk.PathJoin(dir, name))
			}
		}
	}
	syncAll("/")
	return disk
}

type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20}, nil
}

func TestAnUpgradeWithoutRoomLeavesTheFolderToTheOldRelease(t *testing.T) {
	dir := oldFolder(t, vfs.Default)
	f, err := prepare(t, dir, smallDisk{vfs.Default})
	if !errors.Is(err, errNoRoom) {
		t.Fatalf("the error is %v", err)
	}
	stores, _ := f.stores()
	drafts, _ := filepath.Glob(f.path(dataDir, "store-*"))
	if len(stores) != len(oldStores) || len(drafts) > 0 || exists(f.path(noteFile)) {
		t.Errorf("the folder has the stores %q, the drafts %q, or a note", stores, drafts)
	}
	lock, err := durable.Lock(dir)
	must(t, err)
	lock.Close()

	expectAllRows(t, dir, vfs.Default)
	if lock, err := durable.Lock(dir); err == nil && runtime.GOOS != "windows" {
		lock.Close()
		t.Error("an older release can start in the upgraded folder")
	}
}

func TestAStoreIsFoundAgainWithoutItsNote(t *testing.T) {
	dir := oldFolder(t, vfs.Default)
	expectAllRows(t, dir, vfs.Default)
	must(t, os.WriteFile(filepath.Join(dir, noteFile), []byte(`store = "../elsewhere"`), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, stampFile), wire.Marshal(nil, &stamps.Note{Current: wire.Stamp{Number: 1}}), 0o600))
	expectAllRows(t, dir, vfs.Default)
}

// An old release that ran once the note is written would take mail into a store that the relay has left.
func TestOldReleasesAreBarredWheneverAnUpgradeHasWrittenItsNote(t *testing.T) {
	disk := vfs.NewMem()
	dir := oldFolder(t, disk)
	f, err := prepare(t, dir, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if exists(filepath.Join(dir, noteFile)) {
			return syscall.EROFS
		}
		return nil
	})))
	if err == nil {
		t.Fatal("the upgrade was not cut short")
	}
	if !f.barsOldReleases() && runtime.GOOS != "windows" {
		t.Error("an older release can start on the old store")
	}
	expectAllRows(t, dir, disk)
}

// Release 2.0.0 kept no list of its volumes.
func TestAnUpgradeWaitsAtAnEmptyFolderWhereItsStoreShouldBe(t *testing.T) {
	for _, folder := range []string{dataDir, firstStore} {
		for _, comesBack := range []bool{true, false} {
			dir := oldFolder(t, vfs.Default)
			must(t, os.Mkdir(filepath.Join(dir, dataDir, vaultDir), 0o700))
			mountPoint, volume := filepath.Join(dir, folder), filepath.Join(t.TempDir(), "volume")
			must(t, os.Rename(mountPoint, volume))
			must(t, os.Mkdir(mountPoint, 0o700))
			if _, err := prepare(t, dir, vfs.Default); !errors.Is(err, ErrVolumeAway) {
				t.Fatalf("without the volume at %s, the error is %v", folder, err)
			}
			must(t, os.Remove(mountPoint)) // which fails if anything was put beneath it
			if comesBack {
				must(t, os.Rename(volume, mountPoint))
				expectAllRows(t, dir, vfs.Default)
			}
			_, err := prepare(t, dir, vfs.Default)
			must(t, err)
		}
	}
}
