package daemon

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
)

// A relay cannot tell a disk that is gone from a volume that is not mounted yet, and mounting one
// hides whatever lies beneath it. So a store that takes a lost one's place is kept beside the key,
// and is merged into the data folder once that has a store or a volume again.

func (d *daemon) dataPath() string    { return filepath.Join(d.Dir, dataDir) }
func (d *daemon) standInPath() string { return filepath.Join(d.Dir, standInDir) }

// hasStore is false for a mount point with nothing in it.
func (d *daemon) hasStore(place string) bool {
	names, err := d.FS.List(filepath.Join(place, storeDir))
	return len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// dataIsAVolume reports whether the data folder, or a part of it, is mounted apart from the relay's folder.
func (d *daemon) dataIsAVolume() bool {
	return slices.ContainsFunc([]string{".", storeDir, blobDir}, func(part string) bool {
		return d.isAVolume(filepath.Join(d.dataPath(), part))
	})
}

// isAVolume is false for a folder that is missing, or takes no files.
func (d *daemon) isAVolume(dir string) bool {
	if _, err := d.FS.Stat(dir); err != nil {
		return false
	}
	inside, outside := filepath.Join(dir, probeDir), filepath.Join(d.Dir, probeDir)
	d.FS.RemoveAll(outside)
	if d.FS.MkdirAll(inside, 0o700) != nil {
		return false
	}
	defer d.FS.RemoveAll(inside)
	defer d.FS.RemoveAll(outside)
	return errors.Is(d.FS.Rename(inside, outside), durable.ErrOtherVolume)
}

// findStore decides where the relay runs, and brings all that it has stored to that place.
func (d *daemon) findStore(ctx context.Context) error {
	place := d.dataPath()
	if d.hasStore(d.standInPath()) && !d.hasStore(place) && !d.dataIsAVolume() {
		place = d.standInPath()
		d.Log.Warn("the relay runs on a stand-in for its data folder: mount a volume there and restart, and the two are merged", "stand_in", place)
	} else if err := d.absorb(ctx, place, d.standInPath()); err != nil {
		return err
	}
	if err := d.absorb(ctx, place, filepath.Join(d.Dir, mergeDir)); err != nil {
		return err
	}
	d.place = place
	return nil
}

// mayBeHidden reports whether a relay that has just started on an empty or lost store must move it to the
// stand-in, since a volume mounted later would hide it. It need not if the data folder holds damage that
// was set aside: that shows the folder to be the relay's real one.
func (d *daemon) mayBeHidden(in *instance) bool {
	lost := false
	in.host.Do(func() { lost = in.relay.MayLackAVolume() })
	_, noDamage := d.FS.Stat(filepath.Join(d.dataPath(), asideDir))
	return (lost || d.foundEmpty) && d.place == d.dataPath() && noDamage != nil && !d.dataIsAVolume()
}

// moveToStandIn moves the blobs, the store and the roster, in that order. After a crash, the store's place
// decides where the relay runs, and the blobs are merged back to it, and a roster that was left behind is learned again.
func (d *daemon) moveToStandIn() error {
	for _, part := range []string{blobDir, storeDir, vaultDir} {
		disk := d.FS
		if part == vaultDir {
			disk = vfs.Default
		}
		from, to := filepath.Join(d.dataPath(), part), filepath.Join(d.standInPath(), part)
		if _, err := disk.Stat(from); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := cmp.Or(disk.MkdirAll(d.standInPath(), 0o700), disk.RemoveAll(to), disk.Rename(from, to)); err != nil {
			return err
		}
	}
	return cmp.Or(pebblekv.SyncDir(d.FS, d.standInPath()), pebblekv.SyncDir(d.FS, d.Dir), pebblekv.SyncDir(d.FS, d.dataPath()))
}

// awaitSync gives up on a disk that takes no commit.
func awaitSync(ctx context.Context, loop *live.Host, store *kv.Store) (err error) {
	synced := make(chan struct{})
	loop.Do(func() { store.Sync(func() { close(synced) }) })
	for err == nil {
		select {
		case <-synced:
			return nil
		case <-loop.Done():
			return loop.Err()
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
			loop.Do(func() { err = store.Failing() })
		}
	}
	return err
}

func (d *daemon) filesIn(place string) blobdir.Dir {
	return blobdir.Dir{FS: d.FS, Path: filepath.Join(place, blobDir)}
}
