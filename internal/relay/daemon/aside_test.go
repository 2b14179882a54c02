package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster/rostertest"
)

// spoilTables is for a relay that has stopped.
func (s *seat) spoilTables(disk vfs.FS) {
	names, err := disk.List(s.path(dataDir, storeDir))
	must(s.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			emptied, err := disk.Create(s.path(dataDir, storeDir, name), vfs.WriteCategoryUnspecified)
			must(s.t, err)
			must(s.t, emptied.Close())
		}
	}
}

// A subvolume lets no file out of a folder. Unlike a mount point, it says so only of files that exist.
type subvolume struct {
	vfs.FS
	dir string
}

func (d subvolume) Rename(from, to string) error {
	if _, err := d.Stat(from); err == nil && strings.HasPrefix(from, d.dir) != strings.HasPrefix(to, d.dir) {
		return syscall.EXDEV
	}
	return d.FS.Rename(from, to)
}

func TestAStoreInASubvolumeIsSetAsideWithinIt(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	victim := c.seats[1]
	disk := subvolume{vfs.NewMem(), victim.path(dataDir, storeDir) + string(filepath.Separator)}
	c.seats[0].start(vfs.NewMem())
	victim.start(disk)
	c.seats[2].start(vfs.NewMem())
	c.save(c.join(0), 1, 5)
	victim.stop()
	victim.spoilTables(disk)
	victim.start(disk)
	victim.awaitLetters(5)
	if aside, err := disk.List(victim.path(dataDir, storeDir, asideDir)); len(aside) != 1 {
		t.Errorf("set aside: %q, %v", aside, err)
	}
}

func TestWhatMayBeTheLastCopyIsNotRemovedForRoom(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	var disks [3]crowdedDisk
	for i, s := range c.seats {
		disks[i] = crowdedDisk{vfs.NewMem(), s.path(dataDir, asideDir)}
		s.start(disks[i])
	}
	c.save(c.join(0), 1, 5)
	for i, s := range c.seats {
		s.stop()
		s.spoilTables(disks[i])
	}
	log := new(logged)
	c.seats[0].config.Log = slog.New(slog.NewTextHandler(log, nil))
	for i, s := range c.seats {
		s.start(disks[i])
	}
	c.seats[0].awaitStatus("has met its cellmates", func(status *wire.Status) bool { return status.Ready })
	// The folder's watcher names another store in the same look in which it would make room, and a stop waits for that look.
	other := c.seats[0].path(dataDir, "store-0000000000000001")
	must(t, disks[0].MkdirAll(other, 0o700))
	file, err := disks[0].Create(filepath.Join(other, "commits-a"), vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, file.Close())
	eventually(t, "a look at the folder", func() bool { return log.find("the folder has another store") != nil })
	c.seats[0].stop()
	if aside, _ := disks[0].List(disks[0].aside); len(aside) != 1 {
		t.Errorf("set aside: %q", aside)
	}
}

func TestARelayThatLosesItsFolderOfRostersMakesItAgain(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	for _, s := range c.seats {
		s.start(vfs.NewMem())
	}
	c.save(c.join(0), 1, 5)
	victim := c.seats[1]
	must(t, os.RemoveAll(victim.path(dataDir, "trust")))
	eventually(t, "the folder is back", func() bool {
		_, err := os.Stat(victim.path(dataDir, "trust", "roster.copy"))
		return err == nil
	})
	victim.awaitLetters(5)
}

// A jammedDisk takes no new file while anything is set aside.
type jammedDisk struct {
	vfs.FS
	aside string
}

func (d jammedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if names, _ := d.List(d.aside); len(names) > 0 {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestARelayWithNoRoomForANewStoreKeepsWhatItSetAside(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	victim, log := c.seats[1], new(logged)
	disk := jammedDisk{vfs.NewMem(), victim.path(dataDir, asideDir)}
	c.seats[0].start(vfs.NewMem())
	victim.start(disk)
	c.seats[2].start(vfs.NewMem())
	c.save(c.join(0), 1, 5)
	victim.stop()
	victim.spoilTables(disk)
	victim.config.Log = slog.New(slog.NewTextHandler(log, nil))
	victim.start(disk)
	eventually(t, "a complaint", func() bool { return log.find("cannot use its disk") != nil })
	if aside, _ := disk.List(disk.aside); len(aside) != 1 {
		t.Errorf("set aside: %q", aside)
	}
	must(t, disk.RemoveAll(disk.aside))
	victim.awaitLetters(5)
}

func TestARelayThatLosesItsRostersWhileItIsStoppedDoesNotGoBack(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	s, newer := c.seats[0], c.authority.Sign(rostertest.Next(c.bundle, time.Now()))
	s.start(nil)
	s.awaitStatus("runs", func(*wire.Status) bool { return true })
	vault := s.path(dataDir, "trust")
	s.stop()
	older := t.TempDir()
	must(t, os.CopyFS(older, os.DirFS(vault)))
	s.start(nil)
	c.seats[1].config.Roster = newer.Bytes()
	c.seats[1].start(nil)
	s.awaitStatus("has the newer roster", func(status *wire.Status) bool { return status.Version == newer.Roster.Version })
	c.seats[1].stop()
	for _, restored := range []bool{false, true} {
		s.stop()
		must(t, os.RemoveAll(vault))
		if restored {
			must(t, os.CopyFS(vault, os.DirFS(older)))
		}
		s.start(nil)
		s.awaitStatus("runs again", func(status *wire.Status) bool {
			if status.Version != newer.Roster.Version {
				t.Errorf("it has gone back to version %d", status.Version)
			}
			return true
		})
	}
}
