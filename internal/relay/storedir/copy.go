package storedir

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/relay/legacy"
	"tideline.example/driftwood/internal/relay/merge"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
)

var errUnreadable = errors.New("it lacks a file, or is damaged")

// mergeStore adds one closed store to another, and only reads the first. It may be repeated, also after a kill.
func (f *Folder) mergeStore(ctx context.Context, into, from string, sure Assurance) (m merged, err error) {
	// The list comes first, so whatever is written during the merge counts as new.
	files, err := f.filesOf(from)
	if err != nil {
		return m, err
	}
	m.Files = listFiles(files)
	options := f.storeOptions()
	condition := pebblekv.Inspect(from, options)
	if condition == pebblekv.LacksFiles || condition == pebblekv.Spoiled && !sure.salvage {
		return m, fmt.Errorf("%s cannot be read: %w", from, errUnreadable)
	}
	if need, room := roomFor(files), f.room(into); need > room {
		return m, fmt.Errorf("%w to copy %s: free %d MiB more, or give the relay a larger disk. That store has not been changed", errNoRoom, from, (need-room)>>20+1)
	}
	options.ReadOnly, options.TrustLog = true, sure.Whole && condition != pebblekv.LacksLog
	options.Salvage = sure.salvage
	source, err := pebblekv.Open(from, options)
	if errors.Is(err, kv.ErrDamaged) {
		return m, fmt.Errorf("%s cannot be read: %w: %w", from, errUnreadable, err)
	} else if err != nil {
		return m, fmt.Errorf("%s: %w", from, err)
	}
	m.Whole, err = f.copyRows(ctx, into, source, sure)
	if err != nil && (source.Damage() != nil || source.Lacks(nil) && errors.Is(err, kv.ErrDamaged)) {
		return m, fmt.Errorf("%s cannot be read to its end: %w: %w", from, errUnreadable, err)
	} else if err != nil {
		return m, fmt.Errorf("merging %s: %w", from, err)
	}
	return m, nil
}

var errOthersStore = errors.New("another relay's store")

// vitalRows say whose a store is, and who sent its mail. A relay can load a store that lacks any others.
var vitalRows = [][]byte{record.FormatKey, {node.NetworkTable}, {node.StartTable}, {node.SenderTable}}

// copyRows closes the source.
func (f *Folder) copyRows(ctx context.Context, into string, source *pebblekv.DB, sure Assurance) (whole bool, err error) {
	target, err := pebblekv.Open(into, f.storeOptions())
	if err != nil {
		source.Close()
		return false, err
	}
	loop := live.New(live.Config{Log: f.Log})
	theirs, ours := kv.New(loop, source), kv.New(loop, untilFailure{target, loop})
	defer theirs.Close()
	defer ours.Close()
	defer loop.Close()

	var job *merge.Merge
	loop.Do(func() {
		whole = theirs.Get(stamps.LostCommitsRow) == nil
		if slices.ContainsFunc(vitalRows, source.Lacks) || source.Lacks(nil) && legacy.Wrote(theirs) {
			err = kv.Damaged(errors.New("the damage hides rows that the rest depends on"))
		} else if legacy.Wrote(theirs) {
			job, err = legacy.Convert(ours, theirs, f.Stamp.Last())
		} else {
			job, err = merge.New(merge.Disk{Store: ours}, merge.Disk{Store: theirs}, f.Stamp.Last())
		}
		if err == nil && stamps.IsAnotherRelays(theirs, f.Key) {
			err = fmt.Errorf("it is %w: move it away", errOthersStore)
		}
		if err == nil && !sure.Own && stamps.IsStrange(theirs, ours, f.Stamp.Last()) {
			err = fmt.Errorf("it may be %w, since this one has no trace of it: if you know that this relay has used it, pass --own", errOthersStore)
		}
	})
	for done := false; !done && err == nil; {
		loop.Do(func() { done = job.Step() })
		err = awaitSync(ctx, loop, ours)
	}
	return whole && err == nil, err
}

// untilFailure takes no commit after a read has failed, since its rows may rest on a wrong answer.
type untilFailure struct {
	kv.Backend
	loop *live.Host
}

func (b untilFailure) Commit(writes []kv.Write) error {
	if err := b.loop.Err(); err != nil {
		return err
	}
	return b.Backend.Commit(writes)
}

// awaitSync gives up on a disk that takes no commit.
func awaitSync(ctx context.Context, loop *live.Host, store *kv.Store) (err error) {
	synced := make(chan struct{})
	loop.Do(func() { store.Sync(func() { close(synced) }) })
	for err == nil {
		select {
		case <-synced:
			return loop.Err()
		case <-loop.Done():
			return loop.Err()
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second / 10):
			loop.Do(func() { err = store.Failing() })
		}
	}
	return err
}
