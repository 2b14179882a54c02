package storedir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/roster"
)

// placesInACopy allow for a copy of the data folder, as well as of the relay's whole folder.
var placesInACopy = slices.Concat([]string{".", storeDir}, places)

// An Outcome says how one store, or folder of attachments, was merged.
type Outcome struct {
	Store string
	Whole bool // or it is damaged or cut short, or cannot show that it is not
}

// An Assurance is what is known of some stores that they may be unable to show.
type Assurance struct {
	Whole bool // each was copied to its end
	Own   bool // each is this relay's

	salvage bool // an operator has asked, so a damaged one gives what it can. A start waits for the disk to recover instead
}

// Merge adds to the relay's store all the mail that lies under a path, and only reads that. The path is a store, a
// folder of attachments, a data folder or a relay's whole folder. It goes on past a store that fails.
func (f *Folder) Merge(ctx context.Context, root string, sure Assurance) (outcomes []Outcome, err error) {
	if _, err := f.FS.Stat(root); err != nil {
		return nil, err
	}
	sure.salvage = true
	stores, err := f.storesUnder(root, placesInACopy)
	if err != nil {
		return nil, err
	}
	if pebblekv.Exists(f.FS, root) {
		stores = append(stores, ".")
	}
	folders := f.blobFoldersUnder(root)
	if len(stores) == 0 && len(folders) == 0 && !isSame(root, f.Dir) {
		return nil, fmt.Errorf("%s holds no store and no attachments", root)
	}
	var failures []error
	if !sure.Whole && !isSame(root, f.Dir) && !slices.Contains(folders, root) && lacksItsStore(root, stores) {
		failures = append(failures, fmt.Errorf("%s lacks the relay's store, and the rest is merged: finish copying it and merge it again or, if you know that it is whole, pass --whole", root))
	}
	for _, store := range stores {
		from := filepath.Join(root, store)
		if isSame(from, f.path(f.note.Store)) {
			continue
		}
		m, err := f.mergeStore(ctx, f.path(f.note.Store), from, sure)
		if err == nil {
			err = f.noteMerged(from, m)
		}
		if err != nil {
			failures = append(failures, err)
			continue
		}
		outcomes = append(outcomes, Outcome{from, m.Whole})
	}
	if err := errors.Join(failures...); errors.Is(err, errOthersStore) || errors.Is(err, roster.ErrOtherNetwork) {
		return outcomes, err // what lies beside such a store is not this relay's either
	}
	// Attachments are checked against their names, so they can come from a disk whose store cannot.
	for _, folder := range folders {
		err := blobstore.MergeFiles(f.Blobs, f.filesAt(folder))
		if err != nil {
			failures = append(failures, err)
			continue
		}
		outcomes = append(outcomes, Outcome{folder, true})
	}
	for _, place := range placesInACopy {
		f.TakeRoster(rosterIn(filepath.Join(root, place)))
	}
	return outcomes, errors.Join(failures...)
}

// lacksItsStore reports a data folder or a relay's folder that has no store, or not the one that its note names.
func lacksItsStore(root string, stores []string) bool {
	var theirs note
	data, _ := os.ReadFile(filepath.Join(root, noteFile))
	toml.Unmarshal(data, &theirs) // a note that is missing or damaged names nothing
	return len(stores) == 0 || theirs.Store != "" && !slices.Contains(stores, theirs.Store)
}

func (f *Folder) blobFoldersUnder(root string) []string {
	folders := []string{root}
	for _, place := range placesInACopy {
		folders = append(folders, filepath.Join(root, place, blobDir))
	}
	return slices.DeleteFunc(folders, func(folder string) bool {
		return !exists(folder) || isSame(folder, f.Blobs.Path()) || blobstore.HasNoFiles(f.filesAt(folder))
	})
}

// noteMerged stops a store within the relay's folder from waiting.
func (f *Folder) noteMerged(from string, m merged) error {
	within, err := f.stores()
	at := slices.IndexFunc(within, func(store string) bool { return isSame(from, f.path(store)) })
	if at < 0 {
		return err
	}
	m.Store = within[at]
	others := slices.DeleteFunc(slices.Clone(f.note.Merged), func(other merged) bool { return other.Store == m.Store })
	return f.writeNote(note{Store: f.note.Store, Merged: append(others, m)})
}

func isSame(one, other string) bool {
	a, errA := os.Stat(one)
	b, errB := os.Stat(other)
	return errA == nil && errB == nil && os.SameFile(a, b)
}
