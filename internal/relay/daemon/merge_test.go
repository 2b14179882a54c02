package daemon

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/blobstore"
)

func makeStore(t *testing.T, place string) {
	db, err := pebblekv.Open(filepath.Join(place, storeDir), pebblekv.Options{})
	must(t, err)
	must(t, db.Close())
}

// writeBlob makes the file of a blob of one chunk, and returns its name.
func writeBlob(t *testing.T, files host.Files, text string) string {
	var key blob.Key
	rand.Read(key[:])
	sealer, page := blob.NewSealer(key), []byte(text)
	sealer.Seal(page)
	sealed := sealer.Finish()
	name := blobstore.FileName(sealed.Blob)
	must(t, files.WriteAt(name, append(page, sealed.AfterPages[0][:]...), 0))
	return name
}

func expectBlobs(t *testing.T, when string, files host.Files, names ...string) {
	t.Helper()
	sizes, err := files.Sizes()
	must(t, err)
	for _, name := range names {
		if sizes[name] == 0 {
			t.Errorf("%s, the store has the blobs %v, and lacks %s", when, sizes, name)
		}
	}
}

// Only the store's volume was away, so the stand-in has the files, and no row that names them.
func TestAMergeKeepsFilesThatTheStandInsStoreDoesNotName(t *testing.T) {
	for _, standInHasStore := range []bool{true, false} {
		d := &daemon{Config: Config{Dir: t.TempDir(), FS: vfs.Default, Log: slog.New(slog.DiscardHandler)}, notebook: new(notebook)}
		makeStore(t, d.dataPath())
		if standInHasStore {
			makeStore(t, d.standInPath())
		}
		one, other := writeBlob(t, d.filesIn(d.dataPath()), "photo"), writeBlob(t, d.filesIn(d.standInPath()), "map")
		must(t, d.findStore(t.Context()))
		expectBlobs(t, "after the merge", d.filesIn(d.dataPath()), one, other)
	}
}

func TestAnOldDiskIsMergedIntoAStandInThatHasSavedMail(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.restartAll(func(*seat) {})
	c.save(c.join(0), 1, 3)
	c.restartAll((*seat).unmount)
	c.save(c.join(0), 1, 5)
	c.restartAll(func(s *seat) { must(t, os.Rename(s.path("volume"), s.path("merge"))) })
	for _, s := range c.seats {
		if s.awaitLetters(5); exists(s.path("merge")) {
			t.Fatal("the old disk is not merged")
		}
		s.awaitWhole(5)
	}
}
