package daemon

import (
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

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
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
		_, err := os.Stat(victim.path(standInDir, ownDir, storeDir, "commits-a"))
		return err == nil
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
	names, err := disk.List(filepath.Join(data, storeDir))
	must(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			emptied, err := disk.Create(filepath.Join(data, storeDir, name), vfs.WriteCategoryUnspecified)
			must(t, err)
			must(t, emptied.Close())
		}
	}
	victim.start(disk)
	victim.awaitLetters(20)
	if _, err := disk.Stat(disk.aside); err != nil {
		t.Errorf("nothing was ever set aside: %v", err)
	}
}
