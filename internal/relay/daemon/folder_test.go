package daemon

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/storedir"
)

// The folder's layout is documented, so the tests spell it out.
const (
	dataDir   = "data"
	storeDir  = "store"
	asideDir  = "damaged"
	startFile = "start.roster"
	stampFile = "store.stamp"
)

var firstStore, blobFolder = filepath.Join(dataDir, storeDir), filepath.Join(dataDir, "blobs")

func (s *seat) path(parts ...string) string {
	return filepath.Join(append([]string{s.config.Dir}, parts...)...)
}

func (c *cell) restartAll(meanwhile func(*seat)) {
	for _, s := range c.seats {
		s.stop()
	}
	for _, s := range c.seats {
		meanwhile(s)
		s.start(nil)
	}
}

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

func (s *seat) awaitWhole(letters int64) {
	s.awaitStatus("is whole", func(status *wire.Status) bool {
		return status.Settled && status.Queued == letters && status.LostStore.IsZero()
	})
}

// takeDisk leaves an empty data folder, and the one that was there under another name.
func (s *seat) takeDisk(name string) {
	must(s.t, errors.Join(os.Rename(s.path(dataDir), s.path(name)), os.Mkdir(s.path(dataDir), 0o700)))
}

func (s *seat) putDisk(name string) {
	must(s.t, errors.Join(os.Remove(s.path(dataDir)), os.Rename(s.path(name), s.path(dataDir))))
}

// files matches a pattern within the relay's folder.
func (s *seat) files(pattern ...string) []string {
	paths, err := filepath.Glob(s.path(pattern...))
	must(s.t, err)
	return paths
}

func (s *seat) merge(paths ...string) {
	s.t.Helper()
	outcomes, err := Merge(s.t.Context(), s.config, paths, storedir.Assurance{})
	must(s.t, err)
	stores := slices.DeleteFunc(slices.Clone(outcomes), func(o storedir.Outcome) bool { return filepath.Base(o.Store) == "blobs" })
	if len(stores) != 1 || !stores[0].Whole {
		s.t.Fatalf("merged: %+v", outcomes)
	}
}

// describe changes when anything under a folder does.
func describe(t testing.TB, dir string) (text string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			text += fmt.Sprintln(path, info.Size(), info.ModTime())
		}
		return err
	}))
	return text
}

// A mountedDisk has a volume of its own at a folder, while that is mounted.
type mountedDisk struct {
	vfs.FS
	at      string
	mounted *atomic.Bool
}

func (s *seat) volumeAt(folder string) mountedDisk {
	must(s.t, os.MkdirAll(s.path(folder), 0o700))
	disk := mountedDisk{vfs.Default, s.path(folder) + string(filepath.Separator), new(atomic.Bool)}
	disk.mounted.Store(true)
	return disk
}

func (d mountedDisk) Rename(from, to string) error {
	if d.mounted.Load() && strings.HasPrefix(from, d.at) != strings.HasPrefix(to, d.at) {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: durable.ErrOtherVolume}
	}
	return d.FS.Rename(from, to)
}

// writeBlob makes the file of a blob of one chunk, and returns its name.
func writeBlob(t *testing.T, dir string, text string) string {
	var key blob.Key
	rand.Read(key[:])
	sealer, page := blob.NewSealer(key), []byte(text)
	sealer.Seal(page)
	sealed := sealer.Finish()
	name := blobstore.FileName(sealed.Blob)
	must(t, blobdir.Dir{FS: vfs.Default, Path: dir}.WriteAt(name, append(page, sealed.AfterPages[0][:]...), 0))
	return name
}
