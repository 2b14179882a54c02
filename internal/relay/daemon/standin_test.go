package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/wire"
)

func (s *seat) unmount() {
	must(s.t, errors.Join(os.Rename(s.path(dataDir), s.path("volume")), os.Mkdir(s.path(dataDir), 0o700)))
}

// remount hides whatever the data folder holds, as a mount does.
func (s *seat) remount() {
	must(s.t, errors.Join(os.RemoveAll(s.path(dataDir)), os.Rename(s.path("volume"), s.path(dataDir))))
}

func (s *seat) spoilTables() {
	tables, err := filepath.Glob(s.path(dataDir, storeDir, "*.sst"))
	must(s.t, err)
	for _, table := range tables {
		must(s.t, os.Truncate(table, 10))
	}
}

func (s *seat) awaitWhole(letters int64) {
	s.awaitStatus("is whole", func(status *wire.Status) bool {
		return status.Settled && status.Queued == letters && status.LostStore.IsZero()
	})
}

func TestMailSavedWithoutTheVolumesOutlastsTheirReturn(t *testing.T) {
	t.Parallel()
	for name, beneath := range map[string]func(*seat){
		"nothing": func(*seat) {},
		"an old store": func(s *seat) {
			must(t, errors.Join(os.Remove(s.path(dataDir)), os.Rename(s.path("old"), s.path(dataDir))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.restartAll(func(*seat) {})
			c.join(0)
			c.restartAll(func(s *seat) { must(t, os.CopyFS(s.path("old"), os.DirFS(s.path(dataDir)))) })
			c.save(c.join(0), 1, 3)
			c.restartAll(func(s *seat) { s.unmount(); beneath(s) })
			c.save(c.join(0), 1, 5)
			c.restartAll((*seat).remount)
			for _, s := range c.seats {
				s.awaitWhole(5)
				if exists(s.path(standInDir)) {
					t.Error("the stand-in is still there")
				}
			}
		})
	}
}

// A mountedDisk has a volume of its own at the data folder.
type mountedDisk struct {
	vfs.FS
	at string
}

func (d mountedDisk) Rename(from, to string) error {
	if strings.HasPrefix(from, d.at) != strings.HasPrefix(to, d.at) {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: durable.ErrOtherVolume}
	}
	return d.FS.Rename(from, to)
}

func TestANewVolumeIsUsedWheneverItComes(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		c := newCell(t)
		c.restartAll(func(*seat) {})
		c.save(c.join(0), 1, 3)
		victim := c.seats[1]
		victim.stop()
		victim.unmount()
		if late {
			victim.start(nil)
			victim.awaitWhole(3)
			victim.stop()
			c.seats[0].stop() // so that the letters can come only from the stand-in
			c.seats[2].stop()
		}
		victim.start(mountedDisk{vfs.Default, victim.path(dataDir)})
		victim.awaitStatus("has the letters", func(status *wire.Status) bool { return status.Queued == 3 && status.LostStore.IsZero() })
		eventually(t, "the store is on the volume", func() bool { return !exists(victim.path(standInDir)) && exists(victim.path(dataDir, storeDir)) })
		victim.awaitOwnLetters(3)
	}
}

func TestAStoreThatReplacesADamagedOneStaysInPlaceAcrossRestarts(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.restartAll(func(*seat) {})
	c.save(c.join(0), 1, 3)
	for _, s := range c.seats {
		s.stop()
	}
	victim := c.seats[1]
	victim.spoilTables()
	for range 2 { // it has no cellmate to refill it
		victim.start(nil)
		victim.awaitStatus("says that it lost its store", func(status *wire.Status) bool { return !status.LostStore.IsZero() })
		victim.stop()
	}
	if exists(victim.path(standInDir)) || !exists(victim.path(dataDir, asideDir)) {
		t.Error("the relay has left its data folder")
	}
}
