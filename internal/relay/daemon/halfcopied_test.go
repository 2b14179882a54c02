package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/protocol/wire"
)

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

func TestAStoreThatIsHalfCopiedBackIsLeftAlone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ short, toCome string }{
		"tables":                 {short: "*.sst"},
		"manifest":               {short: "MANIFEST-*"},
		"logs":                   {short: "commits-?"},
		"logs, before their end": {"commits-?", "commits-end"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := savedAlone(t)
			store, away := s.path(storeMount), s.path("away")
			must(t, os.Rename(store, away))
			s.start(nil)
			s.awaitLost()
			s.stop()

			finish := cutShort(t, filepath.Join(away, c.short))
			if c.toCome != "" {
				must(t, os.Rename(filepath.Join(away, c.toCome), s.path(c.toCome)))
			}
			must(t, os.RemoveAll(store))
			must(t, os.Rename(away, store))
			d := &daemon{Config: s.config}
			d.FS = vfs.Default
			before := d.lookOfData(nil)
			s.start(nil)
			s.awaitLost()
			if after := d.lookOfData(nil); after != before {
				t.Fatalf("the store was\n%s\nand is\n%s", before, after)
			}

			must(t, os.Symlink(store, away))
			finish()
			if c.toCome != "" {
				must(t, os.Rename(s.path(c.toCome), filepath.Join(store, c.toCome)))
			}
			s.awaitOwnLetters(3)
		})
	}
}

func TestAStandInThatLacksAFileIsLeftAlone(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	c.restartAll((*seat).unmount)
	c.save(c.join(0), 1, 5)
	for _, s := range c.seats {
		s.stop()
	}
	tables, err := filepath.Glob(s.path(standInDir, ownDir, storeDir, "*.sst"))
	must(t, err)
	must(t, os.Rename(tables[0], s.path("away")))

	d := &daemon{Config: s.config, notebook: &notebook{}}
	d.FS, d.Log = vfs.Default, slog.New(slog.DiscardHandler)
	if err := d.findStore(t.Context()); err == nil || !strings.Contains(err.Error(), "lacks a file") {
		t.Errorf("with no other store, the relay starts with the error %v", err)
	}

	s.remount()
	s.start(nil)
	s.awaitStatus("has the old store's letters", func(status *wire.Status) bool { return status.Queued == 3 })
	s.stop()
	must(t, os.Rename(s.path("away"), tables[0]))
	s.start(nil)
	s.awaitStatus("has the letters of both", func(status *wire.Status) bool { return status.Queued == 5 })
}

func TestPartOfAStoreDoesNotPassForTheMissingOne(t *testing.T) {
	t.Parallel()
	_, s := savedAlone(t)
	store, away := s.path(storeMount), s.path("away")
	must(t, os.Rename(store, away))
	s.start(nil)
	s.awaitLost()
	s.stop()

	// With the logs whole, what can be read has the missing store's last stamp.
	must(t, errors.Join(os.Rename(filepath.Join(away, "commits-end"), s.path("end")), os.RemoveAll(store), os.Rename(away, store)))
	s.start(nil)
	s.awaitStatus("has read the letters", func(status *wire.Status) bool { return status.Queued == 3 })
	must(t, os.Rename(s.path("end"), filepath.Join(store, "commits-end")))
	eventually(t, "the relay is back in its data folder", func() bool { return !exists(s.path(standInDir)) })
	s.awaitOwnLetters(3)
	if exists(s.path(dataDir, asideDir)) {
		t.Error("the store was set aside")
	}
}

// A tightDisk has room for mail, and not much more.
type tightDisk struct{ vfs.FS }

func (tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 2 * defaultReserve}, nil
}

func TestAStoreThatLacksAFileIsKeptOnATightDisk(t *testing.T) {
	t.Parallel()
	_, s := savedAlone(t)
	tables, err := filepath.Glob(s.path(storeMount, "*.sst"))
	must(t, err)
	must(t, os.Rename(tables[0], s.path("away")))
	s.start(tightDisk{vfs.Default})
	s.awaitLost()
	if exists(s.path(dataDir, asideDir)) {
		t.Fatal("the store was set aside")
	}
	must(t, os.Rename(s.path("away"), tables[0]))
	s.awaitOwnLetters(3)
}
