package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/durable"
)

func TestARelayWaitsWhileAKnownVolumeIsAway(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{dataDir, firstStore, blobFolder} {
		t.Run(filepath.Base(folder), func(t *testing.T) {
			t.Parallel()
			c := newCell(t)
			s, log := c.seats[0], new(logged)
			disk := s.volumeAt(folder)
			s.start(disk)
			c.seats[1].start(nil)
			c.seats[2].start(nil)
			c.save(c.join(0), 1, 3)
			for _, s := range c.seats {
				s.stop()
			}

			disk.mounted.Store(false)
			must(t, errors.Join(os.Rename(s.path(folder), s.path("volume")), os.Mkdir(s.path(folder), 0o700)))
			before := describe(t, s.config.Dir)
			s.config.Log = slog.New(slog.NewTextHandler(log, nil))
			s.start(disk)
			eventually(t, "the relay says that it waits", func() bool { return log.find("not mounted at "+regexp.QuoteMeta(folder)) != nil })
			if _, err := s.connect(nil); err == nil {
				t.Error("it takes calls")
			}
			if after := describe(t, s.config.Dir); after != before {
				t.Fatalf("the folder was\n%s\nand is\n%s", before, after)
			}

			must(t, errors.Join(os.Remove(s.path(folder)), os.Rename(s.path("volume"), s.path(folder))))
			disk.mounted.Store(true)
			s.awaitOwnLetters(3)
		})
	}
}

func TestARelayGoesOnWithoutAVolumeThatIsGoneForGood(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	s := c.seats[0]
	s.start(s.volumeAt(dataDir))
	c.seats[1].start(nil)
	c.seats[2].start(nil)
	c.save(c.join(0), 1, 3)
	s.stop()
	s.takeDisk("dead")
	s.start(nil)
	must(t, os.Remove(s.path("volumes")))
	s.awaitWhole(3)
}

func TestANewVolumeIsUsedAtOnce(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{dataDir, firstStore} {
		c, s := savedAlone(t)
		must(t, os.RemoveAll(s.path(folder)))
		s.start(s.volumeAt(folder))
		c.seats[1].start(nil)
		c.seats[2].start(nil)
		s.awaitWhole(3)
		if len(s.files(folder, "store-*")) != 1 {
			t.Errorf("the volume at %s has %q", folder, s.files(folder, "*"))
		}
	}
}

func TestADamagedStoreOnAVolumeOfItsOwnIsSetAsideThere(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	for _, table := range s.files(firstStore, "*.sst") {
		must(t, os.Truncate(table, 10))
	}
	s.start(s.volumeAt(firstStore))
	c.seats[1].start(nil)
	c.seats[2].start(nil)
	s.awaitWhole(3)
	if len(s.files(firstStore, asideDir, "*", "commits-a")) != 1 {
		t.Errorf("the volume has %q", s.files(firstStore, "*"))
	}
}

// A readOnlyVolume is mounted at a folder, and takes no new name.
type readOnlyVolume struct {
	vfs.FS
	at string
}

func (v readOnlyVolume) MkdirAll(dir string, perm os.FileMode) error {
	if strings.HasPrefix(dir, v.at+string(filepath.Separator)) {
		return os.ErrPermission
	}
	return v.FS.MkdirAll(dir, perm)
}

func (v readOnlyVolume) Rename(from, to string) error {
	if strings.HasPrefix(from, v.at) != strings.HasPrefix(to, v.at) {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: durable.ErrOtherVolume}
	}
	return v.FS.Rename(from, to)
}

func TestAVolumeThatTakesNoFilesStopsNoStart(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	must(t, errors.Join(os.RemoveAll(s.path(firstStore)), os.Mkdir(s.path(blobFolder), 0o700)))
	s.start(readOnlyVolume{vfs.Default, s.path(blobFolder)})
	c.seats[1].start(nil)
	c.seats[2].start(nil)
	s.awaitWhole(3)
}

// A hungBlobs holds every call about the folder of attachments, once it hangs.
type hungBlobs struct {
	vfs.FS
	wait func(path string)
}

func (d hungBlobs) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	d.wait(path)
	return d.FS.GetDiskUsage(path)
}

func TestAHungVolumeOfAttachmentsStopsNoText(t *testing.T) {
	t.Parallel()
	var hangs atomic.Bool
	thawed := make(chan struct{})

	wait := func(path string) {
		if hangs.Load() && strings.Contains(path, blobFolder) {
			<-thawed
		}
	}
	c := newCell(t)
	t.Cleanup(func() { close(thawed) })
	startAll := func() {
		for _, s := range c.seats {
			s.stop()
			s.config.HungTime = time.Second
			s.start(hungBlobs{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error { wait(op.Path); return nil })), wait})
		}
	}
	startAll()
	c.join(0)
	hangs.Store(true)
	time.Sleep(time.Second / 5) // so that the last measure of the room no longer stands
	c.save(c.join(0), 1, 3)
	startAll()
	c.save(c.join(3), 4, 5)
}
