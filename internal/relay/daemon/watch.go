package daemon

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/roster"
)

const (
	// stillTime is how long a store that is put back must stay the same, since it may still be being copied.
	stillTime = 5 * time.Second
	// filesRetry is the pause after files could not be merged.
	filesRetry = time.Minute
)

// errMoves ends an instance that is sound, so that the next can start in another place.
var errMoves = errors.New("the relay moves")

// leftBehind is the folders that the last instance wrote, and that their paths no longer name. Either may be nil.
type leftBehind struct{ store, blobs *durable.Held }

// settleIn takes hold of the folders in which the relay is about to give receipts.
func (d *daemon) settleIn() {
	d.held, _ = durable.Hold(d.storePath()) // a disk in memory has no folder
	d.filesIn(d.blobPlace).Check()
	known := d.mounted()
	for _, folder := range d.knownVolumes() {
		if folder == blobMount && d.blobPlace != d.dataPath() || folder != blobMount && d.place != d.dataPath() {
			known = append(known, folder)
		}
	}
	d.keepVolumes(known)
	if d.place != d.dataPath() {
		d.Log.Warn("the relay runs on a stand-in for its data folder: put back what is missing there, or mount a volume, and the two are merged", "stand_in", d.place)
	}
	if now := d.mounted(); d.lacksStoreVolume(now) || d.lacksBlobVolume(now) {
		d.Log.Warn("a volume is not mounted: if it is gone for good, delete this file and restart the relay", "file", filepath.Join(d.Dir, volumesFile))
	}
}

// moveOut follows an instance's end, and keeps hold of whatever was moved, unmounted or hidden under it.
func (d *daemon) moveOut(newest *roster.Bundle) {
	files := d.filesIn(d.blobPlace)
	blobsGone := errors.Is(files.Check(), durable.ErrGone)
	storeGone := d.held != nil && errors.Is(d.held.Check(), durable.ErrGone)
	d.newest = newest
	var left leftBehind
	if storeGone {
		left.store, d.held = d.held, nil
	}
	if blobsGone {
		left.blobs = files.Release()
	}
	d.letGo()
	if storeGone || blobsGone {
		d.left = &left
	}
}

// letGo closes every folder that is held.
func (d *daemon) letGo() {
	all := []*durable.Held{d.held}
	if d.left != nil {
		all = append(all, d.left.store, d.left.blobs)
	}
	for _, files := range d.files {
		all = append(all, files.Release())
	}
	for _, held := range all {
		if held != nil {
			held.Close()
		}
	}
	d.held, d.left = nil, nil
}

// watchPlaces ends the instance when it should run elsewhere, and takes in files that are put back.
func (d *daemon) watchPlaces(ctx context.Context, in *instance) {
	var store returning
	merged := make(map[string]mergedFiles)
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if errors.Is(d.filesIn(d.blobPlace).Check(), durable.ErrGone) {
			d.Log.Error("the folder of attachments was moved, unmounted or hidden while the relay ran")
			break
		}
		now := d.mounted()
		d.keepVolumes(slices.Concat(d.knownVolumes(), now))
		if d.place != d.dataPath() && d.storeIsBack(&store, now) || d.blobPlace != d.dataPath() && d.blobsBelongAtHome(now) {
			break
		}
		// A store that is on its way back is neither merged into nor set aside.
		if d.homeward = (store.inspected || !d.hasStore(d.dataPath())) && d.mayGoHome(in); d.homeward {
			break
		}
		for _, from := range []string{d.dataPath(), d.standInPath()} {
			merged[from] = d.takeReturnedFiles(ctx, from, merged[from])
		}
	}
	in.host.Fail(errMoves)
}

// returning is what the watcher has seen of the data folder's store.
type returning struct {
	look      string
	since     time.Time
	inspected bool
}

func (d *daemon) storeIsBack(seen *returning, now volumes) bool {
	if look := d.lookOfData(now); look != seen.look {
		*seen = returning{look: look, since: time.Now()}
	}
	if seen.inspected || seen.look == d.refused || time.Since(seen.since) < stillTime {
		return false
	}
	found := d.inspectData()
	seen.inspected = true
	d.incomplete = found != pebblekv.Absent && found != pebblekv.Complete
	return found == pebblekv.Complete || found.ReadsInPart() && seen.look != d.copied
}

// lookOfData changes when the data folder's volumes or its store do.
func (d *daemon) lookOfData(now volumes) string {
	dir, look := filepath.Join(d.dataPath(), storeDir), fmt.Sprint(now)
	names, _ := d.FS.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if info, err := d.FS.Stat(filepath.Join(dir, name)); err == nil && name != "LOCK" {
			look += fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano())
		}
	}
	return look
}

// mergedFiles is a folder as it was last merged, and when to try again if that failed.
type mergedFiles struct {
	look    string
	retryAt time.Time
}

// takeReturnedFiles leaves it to the relay to find the files, since it goes on trying each one that it lacks.
func (d *daemon) takeReturnedFiles(ctx context.Context, from string, last mergedFiles) mergedFiles {
	if from == d.blobPlace {
		return last
	}
	sizes, _ := d.filesIn(from).Sizes()
	this := mergedFiles{look: fmt.Sprint(sizes)}
	if this.look == last.look && (last.retryAt.IsZero() || time.Now().Before(last.retryAt)) {
		return last
	}
	if len(sizes) > 0 && blobstore.MoveFiles(ctx, d.filesIn(d.blobPlace), d.filesIn(from)) != nil {
		this.retryAt = time.Now().Add(filesRetry)
	}
	return this
}
