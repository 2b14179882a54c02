// Package storedir finds a relay's store in its folder, and makes a new one when that is gone.
//
// A note beside the key names the store's folder, and no name is ever used for a second store. So the relay never
// has to guess which store is its own, and one that is copied back overwrites nothing. Any other store is only read.
//
// [Folder.Prepare] observes the folder, decides in a pure function (decide.go), and then acts.
package storedir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/roster"
)

// What a relay's folder holds beside its key. All that is under data can be rebuilt from the network.
const (
	noteFile    = "stores.toml"
	stampFile   = "store.stamp"
	startFile   = "start.roster" // where to begin when data is empty or old
	volumesFile = "volumes"

	dataDir  = "data"
	storeDir = "store" // a relay's first store; each later one has a random id after that
	blobDir  = "blobs"
	vaultDir = "trust"
	asideDir = "damaged"
)

var (
	firstStore = filepath.Join(dataDir, storeDir)
	blobFolder = filepath.Join(dataDir, blobDir)
)

// ErrVolumeAway says that the relay must wait. Whatever it stored beneath an empty mount point would be hidden
// by the volume's return.
var ErrVolumeAway = errors.New("a volume is not mounted")

// Config says where a relay's folder is. Every field is required.
type Config struct {
	Dir      string
	Key      roster.Key
	FS       vfs.FS // holds stores and attachments; notes and rosters are always on the real disk
	Clock    func() host.Reading
	HungTime time.Duration // how long the disk of attachments may take over one call
	Log      *slog.Logger

	ReadRetryTime time.Duration // how long a store whose reads fail is tried again, before a rebuild leaves it out
}

// A Folder is a relay's, and locked. Only one goroutine at a time may call it, apart from Stamp and SetAsides.
type Folder struct {
	Config
	Stamp *StampFile
	Blobs *blobdir.Volume // the same one throughout, since a call that hangs outlasts a restart of the relay

	locks     []io.Closer
	note      note
	start     *roster.Bundle // that startFile holds
	setAsides atomic.Uint64
}

// Open locks a folder and reads its notes.
func Open(config Config) (*Folder, error) {
	f := &Folder{Config: config}
	f.Blobs = f.filesAt(f.path(blobFolder))
	err := f.lock()
	if err == nil {
		err = f.readNote()
	}
	if err == nil {
		f.Stamp, err = openStampFile(f.path(stampFile), f.Log)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Close returns once the last stamp is written.
func (f *Folder) Close() {
	if f.Stamp != nil {
		f.Stamp.writer.Wait()
	}
	f.Blobs.Release()
	for _, lock := range f.locks {
		lock.Close()
	}
}

func (f *Folder) path(parts ...string) string {
	return filepath.Join(f.Dir, filepath.Join(parts...))
}

func (f *Folder) filesAt(path string) *blobdir.Volume {
	return blobdir.NewVolume(blobdir.Dir{FS: f.FS, Path: path}, f.HungTime)
}

func (f *Folder) storeOptions() pebblekv.Options {
	return pebblekv.Options{FS: f.FS, Log: f.Log, LossRow: stamps.LostCommitsRow}
}

// OpenStore opens the relay's own store. Prepare comes first.
func (f *Folder) OpenStore() (*pebblekv.DB, error) {
	db, err := pebblekv.Open(f.path(f.note.Store), f.storeOptions())
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	return db, nil
}

// VerifyStore reads all of the relay's own store, which is closed.
func (f *Folder) VerifyStore() error { return pebblekv.Verify(f.path(f.note.Store), f.storeOptions()) }

// Prepare leaves the folder with a store and a roster to run on, and returns the roster's vault. The given
// roster may be nil.
func (f *Folder) Prepare(ctx context.Context, given *roster.Bundle) (host.Vault, error) {
	f.Blobs.Release() // the path may name another folder by now
	seen, err := f.observe()
	if err != nil {
		return nil, err
	}
	plan := decide(seen)
	if plan.action == wait {
		return nil, f.whyWaiting(seen)
	}
	if err := f.settleDrafts(); err != nil {
		return nil, err
	}
	if plan.action == begin {
		if err := f.begin(plan.own); err != nil {
			return nil, err
		}
	}
	vault, held, err := f.openVault(given)
	if err != nil {
		return nil, err
	}
	for _, place := range oldPlaces {
		f.TakeRoster(rosterIn(f.path(place)))
	}
	if plan.action == rebuild {
		if err := f.rebuild(ctx, plan, held); err != nil {
			return nil, err
		}
	}
	f.barOldReleases(f.note.Store)
	f.Tidy(true)
	f.emptyOldPlaces(ctx)
	f.Blobs.Check() // takes hold of the folder in which the relay is about to give receipts
	return vault, ctx.Err()
}

// begin makes the first store before the roster is stored, so a roster without a store is always a loss.
func (f *Folder) begin(store string) error {
	if err := f.writeNote(note{Store: store}); err != nil {
		return err
	}
	db, err := f.OpenStore()
	if err != nil {
		return err
	}
	return db.Close()
}

// Check returns an error once a running relay must stop and Prepare again. The store watches its own files.
func (f *Folder) Check() error {
	if err := f.Blobs.Check(); errors.Is(err, durable.ErrGone) {
		return err
	}
	if err := f.checkVault(); err != nil {
		return err
	}
	away, _ := f.volumesAway() // a list that cannot be read for now is no reason to stop
	if len(away) > 0 {
		return fmt.Errorf("%s: %w", f.path(away[0]), durable.ErrGone)
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
