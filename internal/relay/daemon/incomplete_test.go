package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/storedir"
)

func TestAStoreThatLacksFilesIsLeftAsItIsUntilTheyArePutBack(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*", "commits-?", "commits-*", "*.sst", "MANIFEST-*", "marker.manifest.*", "marker.format-*"} {
		t.Run(strings.ReplaceAll(pattern, "*", "any"), func(t *testing.T) {
			t.Parallel()
			_, s := savedAlone(t)
			paths := s.files(firstStore, pattern)
			for _, path := range paths {
				must(t, os.Rename(path, s.path("away-"+filepath.Base(path))))
			}
			before := describe(t, s.path(firstStore))
			s.start(tightDisk{vfs.Default})
			s.awaitLost()
			s.stop()
			if after := describe(t, s.path(firstStore)); after != before {
				t.Fatalf("the store was\n%s\nand is\n%s", before, after)
			}
			for _, path := range paths {
				must(t, os.Rename(s.path("away-"+filepath.Base(path)), path))
			}
			s.merge()
			s.start(nil)
			s.awaitOwnLetters(3)
		})
	}
}

// A tightDisk has room for mail, and not much more.
type tightDisk struct{ vfs.FS }

func (tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 2 * defaultReserve}, nil
}

func TestAStoreThatLacksItsLogIsStillRead(t *testing.T) {
	t.Parallel()
	_, s := savedAlone(t)
	s.start(nil) // which moves the log into a table
	s.awaitOwnLetters(3)
	s.stop()
	must(t, errors.Join(os.Remove(s.path(firstStore, "commits-a")), os.Remove(s.path(firstStore, "commits-b"))))
	s.start(nil)
	s.awaitStatus("has the letters of its tables", func(status *wire.Status) bool { return status.Queued == 3 })
}

func TestAStoreThatLacksAFileForGoodIsSetAsideOnceTheRelayIsRefilled(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	must(t, os.Remove(s.path(firstStore, "commits-b")))
	c.restartAll(func(*seat) {})
	eventually(t, "the store is set aside", func() bool { return exists(s.path(dataDir, asideDir)) })
	s.awaitWhole(3)
}

// cutShort leaves the start of each file, as a copy that has paused does, and returns what ends the copy.
func cutShort(t *testing.T, pattern string) (finish func()) {
	paths, err := filepath.Glob(pattern)
	must(t, err)
	whole := make(map[string][]byte)
	for _, path := range paths {
		whole[path], err = os.ReadFile(path)
		must(t, err)
		must(t, os.Truncate(path, min(int64(len(whole[path])), 20)))
	}
	return func() {
		for path, data := range whole {
			must(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestAStoreThatIsHalfCopiedBackDoesNotPassForTheMissingOne(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"tables": "*.sst", "manifest": "MANIFEST-*", "logs": "commits-?", "the end of the logs": "commits-end"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := savedAlone(t)
			store, away := s.path(firstStore), s.path("away")
			must(t, os.Rename(store, away))
			s.start(nil)
			s.awaitLost()
			s.stop()

			must(t, os.Rename(away, store))
			finish := cutShort(t, filepath.Join(store, pattern))
			before := describe(t, store)
			if outcomes, err := Merge(t.Context(), s.config, nil, storedir.Assurance{}); err == nil && outcomes[0].Whole {
				t.Error("half a copy passes for whole")
			}
			s.start(nil)
			s.awaitLost()
			s.stop()
			if after := describe(t, store); after != before {
				t.Fatalf("the store was\n%s\nand is\n%s", before, after)
			}

			finish()
			s.merge()
			s.start(nil)
			s.awaitOwnLetters(3)
		})
	}
}
