package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/relay/node"
)

func TestAStoreRemovedUnderARunningRelayIsWrittenAgain(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be removed")
	}
	t.Parallel()
	c := newCell(t)
	for _, s := range c.seats {
		s.start(nil)
	}
	c.save(c.join(0), 1, 20)
	victim := c.seats[1]
	data := filepath.Join(victim.config.Dir, dataDir)
	must(t, os.Rename(data, data+".old"))
	eventually(t, "the store is made again", func() bool {
		return len(victim.files(dataDir, "store-*", "commits-a")) > 0
	})
	victim.awaitLetters(20)
}

func TestReadsThatFailForAWhileCostNoStore(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	victim, disk := c.seats[1], vfs.NewMem()
	c.seats[0].start(vfs.NewMem())
	victim.start(disk)
	c.seats[2].start(vfs.NewMem())
	c.save(c.join(0), 1, 20)
	victim.stop()

	var failures atomic.Int64
	victim.config.ReadRetryTime = 30 * time.Second
	victim.start(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && failures.Add(1) <= 9 {
			return syscall.EIO
		}
		return nil
	})))
	victim.awaitLetters(20)
	victim.stop()
	if aside, _ := disk.List(filepath.Join(victim.config.Dir, dataDir, asideDir)); len(aside) > 0 || failures.Load() <= 9 {
		t.Errorf("after %d reads, set aside: %q", failures.Load(), aside)
	}
	must(t, pebblekv.Verify(filepath.Join(victim.config.Dir, dataDir, storeDir), pebblekv.Options{FS: disk}))
}

// A crowdedDisk has too little room for mail while anything is set aside.
type crowdedDisk struct {
	vfs.FS
	aside string
}

func (d crowdedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if names, _ := d.List(d.aside); len(names) > 0 {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestWhatWasSetAsideMakesWayForTheRefill(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	victim := c.seats[1]
	data := filepath.Join(victim.config.Dir, dataDir)
	disk := crowdedDisk{vfs.NewMem(), filepath.Join(data, asideDir)}
	c.seats[0].start(vfs.NewMem())
	victim.start(disk)
	c.seats[2].start(vfs.NewMem())
	c.save(c.join(0), 1, 20)
	victim.stop()
	victim.spoilTables(disk)
	victim.start(disk)
	victim.awaitLetters(20)
	if _, err := disk.Stat(disk.aside); err != nil {
		t.Errorf("nothing was ever set aside: %v", err)
	}
}

func TestWriteErrorsOnARoomyDiskRemoveNothingThatWasSetAside(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	victim, disk, log := c.seats[1], roomyDisk{vfs.NewMem()}, new(logged)
	victim.config.Log = slog.New(slog.NewTextHandler(log, nil))
	var failing atomic.Bool
	c.seats[0].start(vfs.NewMem())
	victim.start(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return syscall.EIO
		}
		return nil
	})))
	c.seats[2].start(vfs.NewMem())
	conn := c.join(0)
	aside := victim.path("data", "damaged", "20270101T000000.000Z-store")
	must(t, disk.MkdirAll(aside, 0o700))

	failing.Store(true)
	must(t, conn.Send(c.upload(1)))
	eventually(t, "the relay notices", func() bool { return log.find("the store cannot be written") != nil })
	failing.Store(false)
	eventually(t, "the relay resumes", func() bool { return log.find("can be written again") != nil })
	if _, err := disk.Stat(aside); err != nil {
		t.Errorf("what was set aside is gone: %v", err)
	}
}

type roomyDisk struct{ vfs.FS }

func (roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 36, AvailBytes: 1 << 35}, nil
}

func TestAStoreWithMailOfNoSenderIsSetAside(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	db, err := pebblekv.Open(s.path(firstStore), pebblekv.Options{})
	must(t, err)
	var senders []kv.Write
	must(t, db.Scan([]byte{node.SenderTable}, []byte{node.SenderTable + 1}, func(key, _ []byte) bool {
		senders = append(senders, kv.Write{Key: []byte(string(key))})
		return true
	}))
	must(t, db.Commit(senders))
	must(t, db.Close())

	c.restartAll(func(*seat) {})
	s.awaitWhole(3)
	if !exists(s.path(dataDir, asideDir)) {
		t.Error("the store was not set aside")
	}
}
