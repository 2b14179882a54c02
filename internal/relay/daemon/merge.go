package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/merge"
	"tideline.example/driftwood/roster"
)

var errNoRoom = errors.New("there is too little room")

// gatherStores merges every other store of the relay into one place. It removes those that are its own to remove.
func (d *daemon) gatherStores(ctx context.Context, into string) error {
	home, sources := d.dataPath(), d.sparePlaces()
	if into != home {
		if err := cmp.Or(d.checkSpare(into), d.FS.MkdirAll(filepath.Join(into, storeDir), 0o700), d.syncStandIn()); err != nil {
			return err
		}
		if d.left != nil && !d.incomplete {
			sources = append(sources, home) // an old one, beneath a mount point
		}
	}
	for _, from := range sources {
		if from == into || !d.hasStore(from) {
			continue
		}
		if err := d.checkSpare(from); err != nil {
			d.Log.Error("a store is not merged", "error", err)
			continue
		}
		d.Log.Info("merging two of the relay's disks", "from", from, "into", into)
		if err := d.mergeStores(ctx, into, from, ""); err != nil {
			return fmt.Errorf("merging %s into %s: %w", from, into, err)
		}
		// The store goes in one step, since half of one would pass for damage.
		spent := filepath.Join(from, spentDir)
		if err := cmp.Or(d.FS.RemoveAll(spent), d.FS.Rename(filepath.Join(from, storeDir), spent), pebblekv.SyncDir(d.FS, from), d.FS.RemoveAll(spent)); err != nil {
			return err
		}
		if from == home {
			d.FS.MkdirAll(filepath.Join(home, storeDir), 0o700) // it may be a mount point
		}
	}
	if d.incomplete && d.inspectData().ReadsInPart() {
		d.copied = d.lookOfData(d.mounted())
		d.copyStore(ctx, into, filepath.Join(home, storeDir))
		d.Log.Warn("the data folder's store cannot show that it is whole, so it is only read. If you know that it is, stop the relay, rename the stand-in, and start it",
			"stand_in", into, "rename_to", filepath.Join(d.Dir, mergeDir))
	}
	return d.rescueStore(ctx, into)
}

// checkSpare keeps a store outside the data folder from being opened while a file of it is away.
func (d *daemon) checkSpare(place string) error {
	dir := filepath.Join(place, storeDir)
	if place != d.dataPath() && pebblekv.WasInUse(d.FS, dir) && pebblekv.Inspect(dir, d.storeOptions()).LacksAName() {
		return fmt.Errorf("%s lacks a file: put it back, or move that folder away, and restart the relay", dir)
	}
	return nil
}

// rescueStore copies the store that the last instance wrote, if that is no longer in its place.
func (d *daemon) rescueStore(ctx context.Context, into string) error {
	if d.left != nil && d.left.store != nil {
		d.copyStore(ctx, into, d.left.store.Path())
	}
	return ctx.Err()
}

// copyStore leaves its source as it is. Without it the relay still runs, and says that it lacks mail.
func (d *daemon) copyStore(ctx context.Context, into, dir string) {
	if !pebblekv.Exists(d.FS, dir) {
		return
	}
	err := cmp.Or(d.FS.MkdirAll(filepath.Join(into, storeDir), 0o700), pebblekv.SyncDir(d.FS, into))
	if err == nil && !d.fits(filepath.Join(into, storeDir), dir) {
		err = errNoRoom
	}
	if err == nil {
		err = d.mergeStores(ctx, into, "", dir)
	}
	if err != nil {
		d.Log.Error("the mail of the relay's last store cannot be copied, so put that store back whole", "error", err)
	} else {
		d.Log.Warn("the mail of the relay's last store has been copied", "into", into)
	}
}

// fits reports whether a folder's disk can take a copy of another folder's files, and keep its reserve.
func (d *daemon) fits(target, source string) bool {
	sizes, _ := d.filesAt(source).Sizes()
	need := d.reserve()
	for _, size := range sizes {
		need += size
	}
	room := make(chan int64, 1)
	return d.filesAt(target).Do(func() error { room <- blobdir.Dir{FS: d.FS, Path: target}.Room(); return nil }) == nil && <-room > need
}

// gatherBlobs stops no start: texts go on, the relay says which files it lacks, and the watcher tries again.
func (d *daemon) gatherBlobs(ctx context.Context) {
	into := d.filesIn(d.blobPlace)
	report := func(from string, err error) {
		if err != nil {
			d.Log.Error("attachments cannot be copied", "from", from, "into", into.Path(), "error", err)
		}
	}
	if d.blobPlace == d.standInPath() {
		report(d.dataPath(), cmp.Or(d.FS.MkdirAll(into.Path(), 0o700), d.syncStandIn(), blobstore.MoveFiles(ctx, into, d.filesIn(d.dataPath()))))
	}
	for _, place := range d.sparePlaces() {
		if place == d.blobPlace {
			continue
		}
		err := blobstore.MergeFiles(into, d.filesIn(place))
		if err == nil {
			err = d.FS.RemoveAll(d.filesIn(place).Path())
		}
		report(place, err)
	}
	if d.left != nil && d.left.blobs != nil {
		err := errNoRoom
		if from := d.left.blobs.Path(); d.fits(into.Path(), from) {
			err = blobstore.MergeFiles(into, d.filesAt(from))
		}
		report("the folder that was moved, unmounted or hidden", err)
	}
}

// carryRoster gives the relay's place the newest roster of any. That is only a head start, so it may fail.
func (d *daemon) carryRoster() {
	first, _ := readRoster(filepath.Join(d.Dir, startFile))
	found := []*roster.Bundle{d.newest}
	for _, place := range append(d.sparePlaces(), d.dataPath()) {
		if place != d.place {
			held, _ := trust.Stored(vaultIn(place))
			found = append(found, held)
		}
	}
	for _, held := range found {
		if held != nil && (first == nil || held.Fingerprint() == first.Fingerprint()) && durable.MkdirAll(filepath.Join(d.place, vaultDir)) == nil {
			trust.Pin(vaultIn(d.place), held, d.Clock())
		}
	}
}

// tidyPlaces leaves whatever was not merged, such as damage that was set aside.
func (d *daemon) tidyPlaces() {
	standsIn := d.place != d.dataPath() || d.blobPlace != d.dataPath()
	for _, place := range d.sparePlaces() {
		if place == d.place || d.hasStore(place) {
			continue
		}
		os.RemoveAll(filepath.Join(place, vaultDir))
		d.FS.RemoveAll(filepath.Join(place, spentDir))
		d.FS.Remove(filepath.Join(place, storeDir))
		if standsIn && place != filepath.Join(d.Dir, mergeDir) {
			continue
		}
		if _, err := d.FS.Stat(place); err == nil && d.FS.Remove(place) != nil {
			d.Log.Warn("this folder holds more than has been merged", "folder", place)
		}
	}
	if d.place != d.dataPath() {
		// Whoever copies a disk to where 2.0.0 ran finds a store's folder, and overwrites nothing.
		d.FS.MkdirAll(filepath.Join(d.dropPath(), storeDir), 0o700)
	}
}

// mergeStores adds a store to a place's: that of another place, or else one in a folder that is only to be read.
// If a place's store is damaged, it leaves d.place at that one, so that the right store is set aside.
func (d *daemon) mergeStores(ctx context.Context, into, from, readOnly string) error {
	loop := live.New(live.Config{Log: d.Log})
	defer loop.Close()
	var stores []*kv.Store
	for _, place := range []string{from, into} {
		dir, options := filepath.Join(place, storeDir), d.storeOptions()
		if place == "" {
			dir, options.ReadOnly, place = readOnly, true, into
		}
		d.place = place
		backend, err := pebblekv.Open(dir, options)
		if err != nil {
			return err
		}
		store := kv.New(loop, backend)
		defer func() {
			if backend.Damage() != nil {
				d.place = place
			}
			store.Close()
		}()
		stores = append(stores, store)
	}
	var job *merge.Merge
	var err error
	loop.Do(func() {
		job, err = merge.New(merge.Disk{Store: stores[1]}, merge.Disk{Store: stores[0]}, d.notebook.last())
	})
	for done := false; !done && err == nil; {
		loop.Do(func() { done = job.Step() })
		err = cmp.Or(loop.Err(), awaitSync(ctx, loop, stores[1]))
	}
	return err
}
