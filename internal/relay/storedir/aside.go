package storedir

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
)

// Older damage is removed, or a failing disk would fill itself.
const keptAside = 3

// SetStoreAside gives up the relay's own store, which is closed and damaged. The next Prepare makes another.
func (f *Folder) SetStoreAside(cause error) error { return f.setAside(f.FS, f.note.Store, cause) }

// SetVaultAside gives up a damaged vault. The relay then starts from the roster beside its key.
func (f *Folder) SetVaultAside(cause error) error {
	return f.setAside(vfs.Default, filepath.Join(dataDir, vaultDir), cause)
}

// SetAsides counts the times that anything was set aside.
func (f *Folder) SetAsides() uint64 { return f.setAsides.Load() }

// setAside moves a folder's files, and not the folder, which may be a mount point.
func (f *Folder) setAside(disk vfs.FS, folder string, cause error) error {
	from := f.path(folder)
	pebblekv.DropBallast(disk, from) // whose room and inodes the next store needs
	var to string
	err := error(durable.ErrOtherVolume)
	if !f.isMountPoint(folder) {
		to, err = moveFiles(disk, from, filepath.Dir(from))
	}
	if errors.Is(err, durable.ErrOtherVolume) { // no file can leave a btrfs subvolume either, nor a folder with a quota of its own
		to, err = moveFiles(disk, from, from)
	}
	if err != nil {
		return err
	}
	f.setAsides.Add(1)
	f.Log.Error("damage found and set aside: the relay will refill itself, but check its disk", "moved_to", to, "error", cause)
	f.removeIfEmpty(disk, folder)
	return nil
}

// moveFiles moves a folder's files into a new folder among those that are set aside on a volume, and returns that.
func moveFiles(disk vfs.FS, from, volume string) (to string, err error) {
	names, err := disk.List(from)
	if err != nil {
		return "", err
	}
	aside := filepath.Join(volume, asideDir)
	to = filepath.Join(aside, time.Now().UTC().Format("20060102T150405.000Z-")+filepath.Base(from))
	if err := disk.MkdirAll(to, 0o700); err != nil {
		return "", err
	}
	for _, name := range names {
		if info, err := disk.Stat(filepath.Join(from, name)); err == nil && info.IsDir() {
			continue
		}
		if err := disk.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			disk.Remove(to) // if it is empty
			return "", err
		}
	}
	if err := syncDirs(disk, to, aside, volume, from); err != nil {
		return "", err
	}
	return to, removeOlder(disk, aside, filepath.Base(to))
}

// removeOlder leaves keptAside folders, among them the one that was just made, whatever the clock says.
func removeOlder(disk vfs.FS, aside, newest string) error {
	names, err := disk.List(aside)
	if err != nil {
		return err
	}
	earlier := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return name == newest })
	for _, name := range earlier[:max(len(earlier)+1-keptAside, 0)] {
		if err := disk.RemoveAll(filepath.Join(aside, name)); err != nil {
			return err
		}
	}
	return nil
}

// removeIfEmpty spares data/store, where a volume may be mounted or linked.
func (f *Folder) removeIfEmpty(disk vfs.FS, folder string) {
	if folder != firstStore {
		disk.Remove(f.path(folder))
	}
}

func syncDirs(disk vfs.FS, dirs ...string) error {
	for _, dir := range dirs {
		if err := pebblekv.SyncDir(disk, dir); err != nil {
			return err
		}
	}
	return nil
}

// MakeRoom removes the oldest thing that was set aside on each volume whose file system has no more than so many bytes free.
func (f *Folder) MakeRoom(wanted int64) {
	for _, volume := range []string{dataDir, firstStore} {
		aside := f.path(volume, asideDir)
		names, _ := f.FS.List(aside)
		if len(names) == 0 || f.room(aside) > wanted {
			continue
		}
		oldest := filepath.Join(aside, slices.Min(names))
		if err := f.FS.RemoveAll(oldest); err == nil {
			f.Log.Warn("the disk is nearly full, so damaged data that was set aside has been removed", "removed", oldest)
		}
	}
}

func (f *Folder) room(dir string) int64 { return blobdir.Dir{FS: f.FS, Path: dir}.FreeBytes() }
