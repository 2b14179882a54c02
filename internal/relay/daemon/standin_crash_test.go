package daemon

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errCrashed = errors.New("crashed")

// A crashingDisk stops a move before the store has gone.
type crashingDisk struct{ vfs.FS }

func (d crashingDisk) Rename(from, to string) error {
	if filepath.Base(from) == storeDir {
		return errCrashed
	}
	return d.FS.Rename(from, to)
}

func TestAStoreKeepsItsBlobsThroughACrashOnTheWayToTheStandIn(t *testing.T) {
	d := &daemon{Config: Config{Dir: t.TempDir(), FS: crashingDisk{vfs.Default}, Log: slog.New(slog.DiscardHandler)}, notebook: new(notebook)}
	makeStore(t, d.dataPath())
	saved := writeBlob(t, d.filesIn(d.dataPath()), "photo")
	if err := d.moveToStandIn(); !errors.Is(err, errCrashed) {
		t.Fatalf("the move was not cut short: %v", err)
	}

	d.FS = vfs.Default
	must(t, d.findStore(t.Context()))
	expectBlobs(t, "after the crash", d.filesIn(d.place), saved)

	later := writeBlob(t, d.filesIn(d.place), "map")
	must(t, d.moveToStandIn())
	expectBlobs(t, "after the next move", d.filesIn(d.standInPath()), saved, later)
}
