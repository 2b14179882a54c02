package storedir

import (
	"context"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/relay/blobstore"
)

// Releases up to 2.1.0 kept no note. They ran in a stand-in beside the key while data would not do, and took other
// disks in through a folder named merge. Each of those places has the same parts as data.
var (
	oldPlaces = []string{filepath.Join("stand-in", "own"), "stand-in", "merge"}
	// oldStores are those that they may have run on. The first that exists is the one that ran last.
	oldStores = []string{filepath.Join(oldPlaces[0], storeDir), filepath.Join(oldPlaces[1], storeDir), firstStore}
)

// emptyOldPlaces stops no start: texts go on, and the relay says which attachments it lacks.
func (f *Folder) emptyOldPlaces(ctx context.Context) {
	for _, place := range oldPlaces {
		if !exists(f.path(place)) {
			continue
		}
		from := f.path(place, blobDir)
		if err := blobstore.MoveFiles(ctx, f.Blobs, f.filesAt(from)); err != nil {
			f.Log.Error("attachments cannot be moved: mend that, and restart the relay", "from", from, "into", f.Blobs.Path(), "error", err)
			continue
		}
		f.FS.RemoveAll(from)
		if !pebblekv.Exists(f.FS, f.path(place, storeDir)) {
			os.RemoveAll(f.path(place, vaultDir))
			f.removeIfEmpty(f.FS, filepath.Join(place, storeDir))
			f.removeIfEmpty(f.FS, place) // what was set aside there stays
		}
	}
}

// lock takes the folder from other programs, of any release.
func (f *Folder) lock() error {
	dir := f.Dir
	if f.barsOldReleases() {
		dir = f.path(durable.LockFile)
	}
	lock, err := durable.Lock(dir)
	if err == nil {
		f.locks = append(f.locks, lock)
	}
	return err
}

func (f *Folder) barsOldReleases() bool {
	info, err := os.Stat(f.path(durable.LockFile))
	return err == nil && info.IsDir()
}

// barOldReleases puts a folder in the place of the file that they lock, and so they refuse to start. They would
// not find a store that is named by an id, and would run on an empty one.
func (f *Folder) barOldReleases(store string) {
	if store == firstStore || f.barsOldReleases() {
		return
	}
	if err := f.lockByFolder(); err != nil {
		f.Log.Warn("an older release could still start in this folder, and would not find the store", "error", err)
	}
}

func (f *Folder) lockByFolder() error {
	if err := os.RemoveAll(f.path(durable.LockFile)); err != nil {
		return err
	}
	if err := durable.MkdirAll(f.path(durable.LockFile)); err != nil {
		return err
	}
	return f.lock()
}
