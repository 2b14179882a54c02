package storedir

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/roster"
)

// draftSuffix marks a store that is being filled. It counts for nothing until the note names it.
const draftSuffix = ".new"

var errNoRoom = errors.New("there is too little room")

// rebuild makes a new store from all that can be read of the others. That is how a relay replaces a lost store, and
// how it upgrades one. Writing the note is the one step that counts, and until then no other store has changed.
func (f *Folder) rebuild(ctx context.Context, p plan, held *roster.Bundle) error {
	home := dataDir
	if f.isMountPoint(firstStore) {
		home = firstStore
	}
	var id [8]byte
	rand.Read(id[:])
	next := note{Store: filepath.Join(home, fmt.Sprintf("%s-%x", storeDir, id))}
	draft := f.path(next.Store + draftSuffix)
	var err error
	if next.Merged, err = f.fillDraft(ctx, draft, p, held); err != nil {
		f.FS.RemoveAll(draft)
		switch {
		case len(p.sources) > 0 && durable.Full(err):
			return fmt.Errorf("%w for a new store in %s: free some, or give the relay a larger disk. No store has been changed", errNoRoom, f.path(home))
		case errors.Is(err, kv.ErrDamaged): // which would be held against the noted store
			return fmt.Errorf("the disk has damaged a new store: %v", err)
		}
		return err
	}
	f.barOldReleases(next.Store) // first, or after a kill one could take mail into the store that has been copied
	if err := f.writeNote(next); err != nil {
		return err
	}
	f.Log.Info("made a new store", "store", f.path(next.Store), "from", strings.Join(p.sources, ", "))
	return f.settleDrafts()
}

func (f *Folder) fillDraft(ctx context.Context, draft string, p plan, held *roster.Bundle) (read []merged, err error) {
	if err := f.FS.MkdirAll(draft, 0o700); err != nil {
		return nil, err
	}
	// With the network's name in the draft, another network's store is refused.
	if err := f.put(draft, stamps.NetworkRow, []byte(held.Fingerprint())); err != nil {
		return nil, err
	}
	for _, store := range p.sources {
		m, err := f.mergePatiently(ctx, draft, f.path(store), store == p.own)
		// A store that cannot be read whole is no reason to stay down. It is kept, and the loss is reported.
		if errors.Is(err, errUnreadable) || (errors.Is(err, errNoRoom) && pebblekv.Inspect(f.path(store), f.storeOptions()).LacksAName()) {
			f.Log.Error("a store is left out, or some of it: if you can make it whole, stop the relay and merge it", "error", err)
		} else if err != nil {
			return nil, err
		}
		m.Store = store
		read = append(read, m)
	}
	// Stamps show most losses. Release 1.0.0 made none, and neither does a spare, which has no mail to lose.
	_, _, seated := held.Roster.Find(f.Key)
	unstampedLoss := p.own == "" && !f.hasStamp() && (seated || f.note.Store == "")
	if unstampedLoss || slices.ContainsFunc(read, func(m merged) bool { return !m.Whole }) {
		if err := f.put(draft, stamps.LostCommitsRow, []byte{1}); err != nil {
			return nil, err
		}
	}
	return read, syncDirs(f.FS, filepath.Dir(draft), f.Dir)
}

// mergePatiently outlasts a passing fault of the disk, which cellmates on shared storage would all meet at once.
func (f *Folder) mergePatiently(ctx context.Context, into, from string, trusted bool) (merged, error) {
	var giveUpAt time.Time
	for {
		m, err := f.mergeStore(ctx, into, from, Assurance{Whole: trusted, Own: true})
		if giveUpAt.IsZero() {
			giveUpAt = time.Now().Add(f.ReadRetryTime)
		}
		if !errors.Is(err, errUnreadable) || !errors.Is(err, syscall.EIO) || time.Now().After(giveUpAt) {
			return m, err
		}
		if !live.Sleep(ctx, f.ReadRetryTime/30) {
			return m, ctx.Err()
		}
	}
}

func (f *Folder) put(store string, key, value []byte) error {
	db, err := pebblekv.Open(store, f.storeOptions())
	if err != nil {
		return err
	}
	err = db.Commit([]kv.Write{{Key: key, Value: value}})
	return errors.Join(err, db.Close())
}

// settleDrafts gives the draft that the note names its final name, and removes any other.
func (f *Folder) settleDrafts() error {
	for _, home := range []string{dataDir, firstStore} {
		names, err := f.list(f.path(home))
		if err != nil { // a draft that went unseen would have an empty store made under its final name
			return err
		}
		for _, name := range names {
			store, isDraft := strings.CutSuffix(filepath.Join(home, name), draftSuffix)
			if !isDraft || !strings.HasPrefix(name, storeDir+"-") || !storeName.MatchString(filepath.Base(store)) {
				continue
			}
			var err error
			if store == f.note.Store {
				err = f.adoptDraft(store)
			} else {
				err = f.FS.RemoveAll(f.path(home, name))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// adoptDraft first makes sure of the note, which a killed process may have left readable and not on the disk.
func (f *Folder) adoptDraft(store string) error {
	if err := durable.SyncDir(f.Dir); err != nil {
		return err
	}
	if err := f.FS.Rename(f.path(store+draftSuffix), f.path(store)); err != nil {
		return err
	}
	return pebblekv.SyncDir(f.FS, f.path(filepath.Dir(store)))
}

// roomFor is the room that a copy of a store needs: its rows, and some for the log and for compactions.
func roomFor(files []fs.FileInfo) int64 {
	var size int64
	for _, file := range files {
		if file.Name() != pebblekv.BallastFile {
			size += file.Size()
		}
	}
	return size*3/2 + 64<<20
}
