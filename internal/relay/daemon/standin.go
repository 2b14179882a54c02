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
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A relay cannot tell a disk that is gone from one that will be put back, and putting one back hides or
// overwrites whatever has taken its place. So a relay that does not find all of its store leaves the data folder
// as it is, and runs on a stand-in beside the key. It goes home once that folder has a whole store, or once
// nothing is lost any more and the folder is plainly the real one.

// mostBesideTheKey is as much mail as a stand-in takes while a volume is there for it.
const mostBesideTheKey = 1 << 30

// places says where the relay runs. The watcher has it while an instance serves, and the supervisor otherwise.
type places struct {
	place     string // of the store and the roster: the data folder, or its stand-in
	blobPlace string
	files     map[string]*blobdir.Volume // by place
	held      *durable.Held              // the store's folder
	left      *leftBehind
	newest    *roster.Bundle // that the last instance held

	incomplete bool   // the data folder's store is not whole, and is left as it is
	homeward   bool   // the next start leaves the stand-in
	copied     string // the look of an incomplete store when what could be read of it was merged
	refused    string // the look of a data folder that would not take the stand-in
	immovable  bool   // the store could not be moved to the stand-in
}

func (d *daemon) dataPath() string    { return filepath.Join(d.Dir, dataDir) }
func (d *daemon) dropPath() string    { return filepath.Join(d.Dir, standInDir) }
func (d *daemon) standInPath() string { return filepath.Join(d.Dir, standInDir, ownDir) }

// sparePlaces are those that the relay removes once they are merged.
func (d *daemon) sparePlaces() []string {
	return []string{d.standInPath(), d.dropPath(), filepath.Join(d.Dir, mergeDir)}
}

func (d *daemon) hasStore(place string) bool {
	return pebblekv.Exists(d.FS, filepath.Join(place, storeDir))
}

func (d *daemon) hadStore() bool { return d.notebook.last().Current.Number > 0 }

func (d *daemon) inspectData() pebblekv.Condition {
	return pebblekv.Inspect(filepath.Join(d.dataPath(), storeDir), d.storeOptions())
}

// hasSetAside reports whether the data folder holds damage that was set aside, which shows it to be the real one.
func (d *daemon) hasSetAside() bool {
	return slices.ContainsFunc([]string{dataDir, storeMount}, func(folder string) bool {
		_, err := d.FS.Stat(filepath.Join(d.Dir, folder, asideDir))
		return err == nil
	})
}

// findStore decides where the relay runs, and brings all that it has stored to that place.
func (d *daemon) findStore(ctx context.Context) error {
	home, standIn, now := d.dataPath(), d.standInPath(), d.mounted()
	if d.hasStore(d.dropPath()) && !d.hasStore(standIn) {
		d.moveParts(d.dropPath(), standIn) // or it is merged
	}
	place, err := d.choosePlace(now)
	if err == nil && place == home && d.hasStore(standIn) && !d.fits(home, filepath.Join(standIn, storeDir)) {
		d.place = home
		d.makeRoom(0)
	}
	if err == nil {
		err = d.gatherStores(ctx, place)
	}
	if place == home && d.hasStore(standIn) && d.canStayAway(err) && d.checkSpare(standIn) == nil {
		d.Log.Error("the data folder does not take the stand-in: mend that, and restart the relay", "error", err)
		place, d.refused = standIn, d.lookOfData(now)
		err = d.rescueStore(ctx, place)
	}
	if err != nil {
		return err
	}
	d.place, d.blobPlace, d.homeward = place, standIn, false
	if d.blobsBelongAtHome(now) {
		d.blobPlace = home
	}
	d.gatherBlobs(ctx)
	d.letGo()
	d.carryRoster()
	d.tidyPlaces()
	return ctx.Err()
}

// canStayAway leaves out the errors that the supervisor mends, and those that stop a relay which is starting.
func (d *daemon) canStayAway(err error) bool {
	return err != nil && !errors.Is(err, kv.ErrDamaged) && !errors.Is(err, context.Canceled) && (d.hasRun || !errors.Is(err, roster.ErrOtherNetwork))
}

func (d *daemon) choosePlace(now volumes) (string, error) {
	home, standIn, found := d.dataPath(), d.standInPath(), d.inspectData()
	// A copy that has not ended looks like damage. So once there is a stand-in, only a whole store is taken back.
	wanting := found.LacksAName() || found != pebblekv.Absent && found != pebblekv.Complete && d.hasStore(standIn)
	// A store that can be read is used in place if no stand-in has room for it, but not while the rest may be on its way.
	awaited := d.hasStore(standIn) && !d.homeward
	d.incomplete = d.hadStore() && wanting && (awaited || !found.ReadsInPart() || d.fits(d.Dir, filepath.Join(home, storeDir)))
	rescues := d.left != nil && d.left.store != nil
	if (d.incomplete || found == pebblekv.Absent && d.hasVolumeForStore(now)) && !d.hasStore(standIn) && !d.canStandIn() {
		d.homeward = true
	}
	switch {
	case d.incomplete && d.homeward:
		d.place, d.incomplete = home, false
		return home, d.setAside(d.FS, storeDir, errors.New("files of the store are missing or damaged, or it cannot show that it is whole"))
	case d.incomplete, rescues && d.lacksStoreVolume(now):
		return standIn, nil
	case found != pebblekv.Absent, d.homeward, rescues && d.hasVolumeForStore(now):
		return home, nil
	case d.hasStore(standIn), d.hadStore() && (!d.hasSetAside() || d.lacksStoreVolume(now)):
		return standIn, nil
	}
	return home, nil
}

// canStandIn is false if the key's disk is full or takes no writes.
func (d *daemon) canStandIn() bool {
	return blobdir.Dir{FS: d.FS, Path: d.Dir}.Room() > d.reserve() && d.FS.MkdirAll(d.standInPath(), 0o700) == nil
}

// blobsBelongAtHome leaves files on their volume wherever the store is, since the key's disk may be small.
func (d *daemon) blobsBelongAtHome(now volumes) bool {
	if d.place == d.dataPath() && !d.lacksBlobVolume(now) {
		return true
	}
	sizes, _ := d.filesIn(d.dataPath()).Sizes()
	return len(sizes) > 0 && (now.has(dataDir) || now.has(blobMount))
}

// mayBeHidden reports whether a relay that has just started on an empty or lost store must move it to the
// stand-in, since a volume mounted later would hide it.
func (d *daemon) mayBeHidden(in *instance) bool {
	lost := false
	in.host.Do(func() { lost = in.relay.MayLackAVolume() })
	if !lost && !d.foundEmpty || d.place != d.dataPath() || d.immovable {
		return false
	}
	now := d.mounted()
	return d.lacksStoreVolume(now) || len(now) == 0 && !d.hasSetAside()
}

// mayGoHome reports whether a stand-in should move into a data folder that has no whole store. A new volume may yet
// be swapped for the old one, so it gets the mail only when the relay no longer waits for that.
func (d *daemon) mayGoHome(in *instance) bool {
	if d.place == d.dataPath() {
		return false
	}
	var status wire.Status
	var blobBytes int64
	if !in.host.Do(func() { status = in.relay.Status(); _, blobBytes = in.relay.Blobs() }) {
		return false
	}
	if d.blobPlace != d.place {
		blobBytes = 0
	}
	outgrown := status.QueuedBytes+blobBytes > mostBesideTheKey || in.disk.Room() < 3*d.reserve()
	if d.incomplete { // going home costs that store, so it waits until the stand-in takes no more mail
		outgrown = in.disk.Room() < d.reserve()
	}
	if !status.LostStore.IsZero() && !outgrown {
		return false
	}
	now := d.mounted()
	return (d.hasVolumeForStore(now) || d.incomplete && !d.lacksStoreVolume(now)) && d.lookOfData(now) != d.refused
}

func (d *daemon) moveToStandIn() error { return d.moveParts(d.dataPath(), d.standInPath()) }

// moveParts moves the blobs, the store and the roster, in that order. The store's place decides where the relay
// runs, so whatever else a crash or an error leaves on the wrong side is merged to it.
func (d *daemon) moveParts(from, to string) error {
	move := func(disk vfs.FS, part string) error {
		source, target := filepath.Join(from, part), filepath.Join(to, part)
		if _, err := disk.Stat(source); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		disk.Remove(target) // if it is empty
		if err := cmp.Or(disk.MkdirAll(to, 0o700), disk.Rename(source, target)); err != nil {
			return err
		}
		disk.MkdirAll(source, 0o700) // it may be a mount point
		return nil
	}
	d.filesIn(from).Do(func() error { return move(d.FS, blobDir) })
	if err := move(d.FS, storeDir); err != nil {
		return err
	}
	move(vfs.Default, vaultDir)
	return cmp.Or(d.syncStandIn(), pebblekv.SyncDir(d.FS, from))
}

func (d *daemon) syncStandIn() error {
	return cmp.Or(pebblekv.SyncDir(d.FS, d.standInPath()), pebblekv.SyncDir(d.FS, d.dropPath()), pebblekv.SyncDir(d.FS, d.Dir))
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

// filesIn gives the same Volume each time, since a call that hangs outlasts an instance.
func (d *daemon) filesIn(place string) *blobdir.Volume {
	if d.files == nil {
		d.files = make(map[string]*blobdir.Volume)
	}
	if d.files[place] == nil {
		d.files[place] = d.filesAt(filepath.Join(place, blobDir))
	}
	return d.files[place]
}

func (d *daemon) filesAt(path string) *blobdir.Volume {
	return blobdir.NewVolume(blobdir.Dir{FS: d.FS, Path: path}, cmp.Or(d.HungTime, timers.HungDisk))
}
