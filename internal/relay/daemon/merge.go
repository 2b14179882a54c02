package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/merge"
)

// absorb moves all that one place holds into another. The source may be missing, or have files and no store.
func (d *daemon) absorb(ctx context.Context, into, from string) error {
	names, err := d.FS.List(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	switch {
	case err != nil:
	case d.hasStore(from):
		d.Log.Info("merging two of the relay's disks", "from", from, "into", into)
		err = d.mergeStores(ctx, into, from)
	case len(names) > 0:
		err = blobstore.MergeFiles(d.filesIn(into), d.filesIn(from))
	}
	if err != nil {
		return fmt.Errorf("merging %s into %s: %w", from, into, err)
	}
	// The roster is only a head start, so the relay goes on without one that cannot be carried over.
	newest, _ := trust.Stored(vaultIn(from))
	if newest != nil && durable.MkdirAll(filepath.Join(into, vaultDir)) == nil {
		trust.Pin(vaultIn(into), newest, d.Clock())
	}
	return d.removeMerged(from)
}

// removeMerged leaves whatever was not merged, such as damage that was set aside.
func (d *daemon) removeMerged(place string) error {
	// The store goes in one step, since half of one would pass for damage.
	spent := filepath.Join(place, spentDir)
	if d.hasStore(place) {
		if err := cmp.Or(d.FS.RemoveAll(spent), d.FS.Rename(filepath.Join(place, storeDir), spent), pebblekv.SyncDir(d.FS, place)); err != nil {
			return err
		}
	}
	if err := cmp.Or(d.FS.RemoveAll(spent), d.FS.RemoveAll(filepath.Join(place, blobDir)), os.RemoveAll(filepath.Join(place, vaultDir))); err != nil {
		return err
	}
	if d.FS.Remove(place) != nil {
		d.Log.Warn("this folder holds more than a relay's store, blobs and trust, and the rest has not been merged", "folder", place)
	}
	return nil
}

// mergeStores adds one place's store and files to another's. If either store is damaged, it leaves d.place at
// that one, so that the right store is set aside.
func (d *daemon) mergeStores(ctx context.Context, into, from string) error {
	loop := live.New(live.Config{Log: d.Log})
	defer loop.Close()
	var disks []merge.Disk
	var stores []*kv.Store
	for _, place := range []string{from, into} {
		d.place = place
		backend, err := pebblekv.Open(d.storePath(), d.storeOptions())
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
		disks, stores = append(disks, merge.Disk{Store: store, Files: d.filesIn(place)}), append(stores, store)
	}
	var job *merge.Merge
	var err error
	loop.Do(func() { job, err = merge.New(disks[1], disks[0], d.notebook.last()) })
	for done := false; !done && err == nil; {
		loop.Do(func() { done = job.Step() })
		err = cmp.Or(loop.Err(), awaitSync(ctx, loop, stores[1]))
	}
	return err
}
