package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
)

// volumesFile lists the folders that have been mount points. One that is none now may be one again, and
// would then hide whatever the relay had put there.
const volumesFile = "volumes"

var (
	storeMount = filepath.Join(dataDir, storeDir)
	blobMount  = filepath.Join(dataDir, blobDir)
)

// volumes are some of dataDir, storeMount and blobMount.
type volumes []string

func (v volumes) has(folder string) bool { return slices.Contains(v, folder) }

// mounted finds the volumes that are there now. One that does not answer is taken to be as it was.
func (d *daemon) mounted() (now volumes) {
	for _, folder := range []string{dataDir, storeMount} {
		if d.isMountPoint(folder) {
			now = append(now, folder)
		}
	}
	var isOne bool
	hangs := d.filesIn(d.dataPath()).Do(func() error { isOne = d.isMountPoint(blobMount); return nil }) != nil
	if hangs && d.knownVolumes().has(blobMount) || !hangs && isOne {
		now = append(now, blobMount)
	}
	return now
}

// isMountPoint tries a rename, which fails between volumes. Linux says so before it looks for the name, and
// so also of a volume that is full or read-only.
func (d *daemon) isMountPoint(folder string) bool {
	dir := filepath.Join(d.Dir, folder)
	inside, outside := filepath.Join(dir, probeDir), filepath.Join(filepath.Dir(dir), probeDir)
	if _, err := d.FS.Stat(dir); err != nil {
		return false
	}
	if runtime.GOOS != "linux" {
		d.FS.MkdirAll(inside, 0o700)
		defer d.FS.RemoveAll(inside)
		defer d.FS.RemoveAll(outside)
	}
	return errors.Is(d.FS.Rename(inside, outside), durable.ErrOtherVolume)
}

func (d *daemon) knownVolumes() volumes {
	data, _ := os.ReadFile(filepath.Join(d.Dir, volumesFile))
	return strings.Fields(string(data))
}

func (d *daemon) keepVolumes(known volumes) {
	known = slices.Compact(slices.Sorted(slices.Values(known)))
	if !slices.Equal(known, d.knownVolumes()) {
		// On a full disk the next look tries again.
		durable.WriteFile(filepath.Join(d.Dir, volumesFile), []byte(strings.Join(known, "\n")+"\n"), 0o600)
	}
}

// lacksStoreVolume reports whether the store's folder lies beneath a mount point whose volume is away.
func (d *daemon) lacksStoreVolume(now volumes) bool {
	known := d.knownVolumes()
	return !now.has(storeMount) && (known.has(storeMount) || known.has(dataDir) && !now.has(dataDir))
}

func (d *daemon) lacksBlobVolume(now volumes) bool {
	return !now.has(blobMount) && d.knownVolumes().has(blobMount)
}

// hasVolumeForStore reports whether the data folder is plainly the one that the operator means.
func (d *daemon) hasVolumeForStore(now volumes) bool { return len(now) > 0 && !d.lacksStoreVolume(now) }
