package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/wire"
)

// savedAlone returns a stopped relay that has three letters in its log, and no cellmate to refill it.
func savedAlone(t *testing.T) (*cell, *seat) {
	c := newCell(t)
	c.restartAll(func(*seat) {})
	c.save(c.join(0), 1, 3)
	for _, s := range c.seats {
		s.stop()
	}
	return c, c.seats[0]
}

func (s *seat) awaitLost() {
	s.t.Helper()
	s.awaitStatus("says that it lost its store", func(status *wire.Status) bool { return !status.LostStore.IsZero() })
}

func (s *seat) awaitOwnLetters(n int64) {
	s.t.Helper()
	s.awaitStatus("has its letters", func(status *wire.Status) bool { return status.Queued == n && status.LostStore.IsZero() })
}

func TestFilesOfTheStoreThatArePutBackAreRead(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*", "commits-?", "commits-*", "*.sst", "MANIFEST-*", "marker.manifest.*", "marker.format-*"} {
		t.Run(strings.ReplaceAll(pattern, "*", "any"), func(t *testing.T) {
			t.Parallel()
			_, s := savedAlone(t)
			paths, err := filepath.Glob(s.path(dataDir, storeDir, pattern))
			must(t, err)
			for _, path := range paths {
				must(t, os.Rename(path, s.path("away-"+filepath.Base(path))))
			}
			s.start(nil)
			s.awaitLost()
			for _, path := range paths {
				must(t, os.Rename(s.path("away-"+filepath.Base(path)), path))
			}
			s.awaitOwnLetters(3)
		})
	}
}

func TestAStoreThatLacksItsLogIsStillRead(t *testing.T) {
	t.Parallel()
	_, s := savedAlone(t)
	s.start(nil) // which moves the log into a table
	s.awaitOwnLetters(3)
	s.stop()
	must(t, errors.Join(os.Remove(s.path(storeMount, "commits-a")), os.Remove(s.path(storeMount, "commits-b"))))
	s.start(nil)
	s.awaitStatus("has the letters of its tables", func(status *wire.Status) bool { return status.Queued == 3 })
}

func TestAStoreThatLacksAFileForGoodIsSetAsideOnceTheRelayIsRefilled(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	must(t, os.Remove(s.path(storeMount, "commits-b")))
	c.restartAll(func(*seat) {})
	eventually(t, "the relay is back in its data folder", func() bool { return exists(s.path(dataDir, asideDir)) && !exists(s.path(standInDir)) })
	s.awaitWhole(3)
}

func TestAttachmentsThatArePutBackReachTheStandIn(t *testing.T) {
	t.Parallel()
	_, s := savedAlone(t)
	s.unmount()
	s.start(nil)
	s.awaitLost()
	d := &daemon{Config: Config{Dir: s.config.Dir, FS: vfs.Default}}
	name := writeBlob(t, d.filesIn(d.dataPath()), "photo")
	eventually(t, "the file is where the relay reads", func() bool { return exists(s.path(standInDir, ownDir, blobDir, name)) })
}

func TestADiskThatIsCopiedToTheStandInOverwritesNothing(t *testing.T) {
	t.Parallel()
	c, _ := savedAlone(t)
	c.restartAll((*seat).unmount)
	c.save(c.join(0), 1, 5)
	c.restartAll(func(s *seat) {
		names, err := filepath.Glob(s.path("volume", storeDir, "*"))
		must(t, err)
		for _, name := range names {
			must(t, os.Rename(name, s.path(standInDir, storeDir, filepath.Base(name))))
		}
	})
	for _, s := range c.seats {
		s.awaitWhole(5)
	}
}

func TestMailSavedOnTwoNewVolumesOutlastsTheirRemoval(t *testing.T) {
	t.Parallel()
	c, _ := savedAlone(t)
	two := c.seats[:2]
	for _, s := range two {
		s.unmount()
		s.start(mountedDisk{vfs.Default, s.path(dataDir)})
	}
	for _, s := range two {
		s.awaitLetters(0)
	}
	conn, err := two[0].connect(c.sender.Key)
	must(t, err)
	must(t, conn.Send(&wire.Hello{Card: c.card.Bytes()}))
	_, err = await[*wire.Welcome](conn)
	must(t, err)
	for seq := 1; seq <= 5; seq++ {
		must(t, conn.Send(c.upload(seq)))
		for _, s := range two {
			s.awaitLetters(seq)
		}
	}
	for _, s := range two {
		s.stop()
	}
	for _, s := range two {
		s.remount()
		s.start(mountedDisk{vfs.Default, s.path(dataDir)})
		s.awaitStatus("has all the letters", func(status *wire.Status) bool {
			if status.Queued != 5 {
				t.Fatalf("%s has %d letters", s.Name, status.Queued)
			}
			return true
		})
	}
}

func skipUnlessLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a folder that has lost its name is out of reach")
	}
}

// A rename takes a folder's path away as a mount does, and needs no root.
func TestARunningRelayTakesItsMailAlongWhenItsFolderIsHidden(t *testing.T) {
	skipUnlessLinux(t)
	t.Parallel()
	for name, stopsAtOnce := range map[string]bool{"it runs on": false, "it is stopped at once": true} {
		t.Run(name, func(t *testing.T) {
			_, s := savedAlone(t)
			d := &daemon{Config: Config{Dir: s.config.Dir, FS: vfs.Default}}
			blob := writeBlob(t, d.filesIn(d.dataPath()), "photo")
			s.start(nil)
			s.awaitOwnLetters(3)
			s.unmount()
			if stopsAtOnce {
				s.stop()
				must(t, os.RemoveAll(s.path("volume")))
				s.start(nil)
			}
			eventually(t, "the file is taken along", func() bool { return exists(s.path(standInDir, ownDir, blobDir, blob)) })
			s.awaitOwnLetters(3)
		})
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
	must(t, errors.Join(os.RemoveAll(s.path(storeMount)), os.Mkdir(s.path(blobMount), 0o700)))
	s.start(readOnlyVolume{vfs.Default, s.path(blobMount)})
	c.seats[1].start(nil)
	c.seats[2].start(nil)
	s.awaitWhole(3)
}

func TestNoAttachmentIsPutBeneathAMountPoint(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start := func(disk vfs.FS) *daemon {
		d := &daemon{Config: Config{Dir: dir, FS: disk, Log: slog.New(slog.DiscardHandler)}, notebook: new(notebook)}
		must(t, d.findStore(t.Context()))
		d.settleIn()
		d.letGo()
		return d
	}
	blobs := filepath.Join(dir, blobMount)
	must(t, os.MkdirAll(blobs, 0o700))
	start(mountedDisk{vfs.Default, blobs + string(filepath.Separator)})
	d := start(vfs.Default)
	name := writeBlob(t, d.filesIn(d.blobPlace), "photo")
	must(t, errors.Join(os.RemoveAll(blobs), os.Mkdir(blobs, 0o700)))
	d = start(mountedDisk{vfs.Default, blobs + string(filepath.Separator)})
	expectBlobs(t, "with the volume back", d.filesIn(d.dataPath()), name)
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
		if hangs.Load() && strings.Contains(path, blobMount) {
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

func TestARelayThatCanMakeNoStandInUsesItsNewVolume(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	s.unmount()
	s.start(mountedDisk{readOnlyVolume{vfs.Default, s.path(standInDir)}, s.path(dataDir)})
	c.seats[1].start(nil)
	c.seats[2].start(nil)
	s.awaitWhole(3)
}
