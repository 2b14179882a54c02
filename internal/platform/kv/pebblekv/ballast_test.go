package pebblekv

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

// A sizeless disk reports no blocks at all, as ramfs does.
type sizeless struct{ vfs.FS }

func (sizeless) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestADiskThatKnowsNoSizeIsNotFull(t *testing.T) {
	db := open(t, "store", sizeless{vfs.NewMem()})
	defer db.Close()
	if room := db.Room(); room < 1<<30 {
		t.Errorf("it has room for %d bytes", room)
	}
}

func TestTheBallastIsWrittenWhereItCannotBeAllocated(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate {
			return errors.ErrUnsupported
		}
		return nil
	}))
	db := open(t, "store", disk)
	defer db.Close()
	if info, err := disk.Stat(db.ballast.path()); err != nil || info.Size() != ballastSize || !db.ballast.held.Load() {
		t.Errorf("the ballast is %v, %v", info, err)
	}
}

// A sharedDisk has no room but the ballast's while another program fills it.
type sharedDisk struct {
	vfs.FS
	filled atomic.Bool
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	if d.filled.Load() {
		if _, err := d.Stat("store/ballast"); err == nil {
			usage.AvailBytes = 0
		} else {
			usage.AvailBytes = ballastSize
		}
	}
	return usage, nil
}

func TestTheBallastMakesRoomForCommitsAndComesBack(t *testing.T) {
	disk := &sharedDisk{FS: vfs.NewMem()}
	db := open(t, "store", disk)
	defer db.Close()
	disk.filled.Store(true)
	db.breaker.Load().trip(syscall.ENOSPC)
	if err := db.Commit(history.Commit(1)); err != nil || db.Room() != 0 {
		t.Fatalf("a commit gives %v, and there is room for %d bytes of new mail", err, db.Room())
	}
	disk.filled.Store(false)
	for began := time.Now(); !db.ballast.held.Load(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the ballast never came back")
		}
	}
}

func TestAStoreGoesOnWhenAnotherProgramTakesEveryInode(t *testing.T) {
	for _, restart := range []bool{false, true} {
		disk := &kvtest.FewInodes{FS: vfs.NewMem(), Dir: "store", All: 200}
		db := open(t, "store", disk)
		kvtest.Must(t, db.Commit(history.Commit(1)))
		if restart {
			kvtest.Must(t, db.Close())
		}
		disk.Foreign.Store(disk.Inodes().Free)
		if restart {
			db = open(t, "store", disk)
		}
		for n := 2; n <= 4; n++ {
			checkpoint(db)
			kvtest.Must(t, db.Commit(history.Commit(n)))
		}
		disk.Foreign.Add(disk.Inodes().Free - ballastFiles/4)
		if n, room := applied(t, db), db.Room(); n != 4 || room != 0 {
			t.Errorf("it has %d commits, and offers its last inodes for %d bytes of new mail", n, room)
		}
		kvtest.Must(t, db.Close())
	}
}

// A quotaDisk counts much as free, and allocates only what the user's quota has left.
type quotaDisk struct {
	vfs.FS
	left *atomic.Int64
}

func (d quotaDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return quotaFile{file, d.left}, err
}

type quotaFile struct {
	vfs.File
	left *atomic.Int64
}

func (f quotaFile) Preallocate(_, size int64) error {
	if size > f.left.Load() {
		return syscall.EDQUOT
	}
	return nil
}

func TestUnderAQuotaNewMailDoesNotGetTheBallastsRoom(t *testing.T) {
	disk := quotaDisk{vfs.NewMem(), new(atomic.Int64)}
	disk.left.Store(ballastSize)
	db := open(t, "store", disk)
	defer db.Close()
	restore := func() {
		db.writing.Lock()
		defer db.writing.Unlock()
		db.ballast.retryAt = time.Time{}
		db.ballast.restore()
	}
	db.breaker.Load().trip(syscall.EDQUOT)
	kvtest.Must(t, db.Commit(history.Commit(1)))
	restore()
	if _, err := disk.Stat(db.ballast.path()); db.Room() != 0 || err == nil {
		t.Fatalf("there is room for %d bytes of new mail, and the ballast's file gives %v", db.Room(), err)
	}
	disk.left.Store(2 * ballastSize)
	if restore(); db.Room() == 0 {
		t.Error("a larger quota gives no room")
	}
}
