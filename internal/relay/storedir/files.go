package storedir

import (
	"errors"
	"fmt"
	"maps"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/legacy"
)

// CheckFiles fails unless the relay has, whole, every attachment that its store has promised. Only then
// has a merge shown that the other disk is needed no longer.
func (f *Folder) CheckFiles() error {
	var promised map[wire.Blob]bool
	if err := f.readStore(f.note.Store, func(store host.Store) { promised = claims.PromisedFiles(store) }); err != nil {
		return err
	}
	all := len(promised)
	maps.DeleteFunc(promised, func(b wire.Blob, _ bool) bool { return blobstore.IsWhole(f.Blobs, b) })
	if len(promised) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d saved attachments are missing or cut short, and the rest is merged: finish copying the folder %s and merge again or, if you know that the copy is whole, pass --whole",
		len(promised), all, blobDir)
}

// filesSeemAway reports an empty folder of attachments beside an old store that says it has some. Without such word
// an empty folder shows nothing, since it is also what a relay has once all its attachments are delivered.
func (f *Folder) filesSeemAway() (away bool) {
	if f.isEmptyWithoutVolume(blobFolder) {
		// A store that cannot be read is left to the rebuild.
		f.readStore(firstStore, func(store host.Store) { away = legacy.Wrote(store) && legacy.HoldsFiles(store) })
	}
	return away
}

// readStore changes nothing in a closed store of the folder.
func (f *Folder) readStore(name string, read func(host.Store)) error {
	options := f.storeOptions()
	options.ReadOnly = true
	db, err := pebblekv.Open(f.path(name), options)
	if err != nil {
		return err
	}
	loop := live.New(live.Config{Log: f.Log})
	store := kv.New(loop, db)
	loop.Do(func() { read(store) })
	loop.Close()
	return errors.Join(loop.Err(), store.Close())
}
