package daemon

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
)

const (
	// Older damage is removed, or a failing disk would fill itself.
	keptAside = 3
	// With less room than this a relay refuses mail, unless its limits say otherwise.
	defaultReserve = 256 << 20
)

// setAside moves a part of the data out of the way, so that the relay starts it afresh and
// refills it from its cellmates.
func (d *daemon) setAside(disk vfs.FS, part string, cause error) error {
	from := filepath.Join(d.place, part)
	to, err := newAside(disk, d.place, part)
	if err == nil {
		err = disk.Rename(from, to)
	}
	if errors.Is(err, syscall.EBUSY) || errors.Is(err, durable.ErrOtherVolume) {
		to, err = setAsideWithin(disk, from)
	}
	if err != nil {
		return err
	}
	d.setAsides.Add(1)
	d.Log.Error("damage found and set aside: the relay will refill itself, but check its disk", "moved_to", to, "error", cause)
	return pebblekv.SyncDir(disk, d.place)
}

// newAside returns a free name among what a folder has set aside.
func newAside(disk vfs.FS, folder, part string) (string, error) {
	aside := filepath.Join(folder, asideDir)
	if err := disk.MkdirAll(aside, 0o700); err != nil {
		return "", err
	}
	earlier, err := disk.List(aside)
	slices.Sort(earlier)
	for _, name := range earlier[:max(len(earlier)+1-keptAside, 0)] {
		err = cmp.Or(err, disk.RemoveAll(filepath.Join(aside, name)))
	}
	return filepath.Join(aside, time.Now().UTC().Format("20060102T150405.000Z-")+part), err
}

// setAsideWithin is for a mount point, which cannot be moved. A store's log goes last, so what a crash leaves
// is still taken for damage.
func setAsideWithin(disk vfs.FS, volume string) (to string, err error) {
	names, err := disk.List(volume)
	if err != nil {
		return "", err
	}
	if to, err = newAside(disk, volume, filepath.Base(volume)); err != nil {
		return "", err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == asideDir || name == "lost+found" })
	if at := slices.Index(names, pebblekv.FirstLog); at >= 0 {
		names = append(slices.Delete(names, at, at+1), pebblekv.FirstLog)
	}
	err = disk.MkdirAll(to, 0o700)
	for _, name := range names {
		if err == nil {
			err = cmp.Or(disk.Rename(filepath.Join(volume, name), filepath.Join(to, name)), pebblekv.SyncDir(disk, volume))
		}
	}
	return to, err
}

// judgeStore follows a sign of damage to the store. The sign may be a passing fault of the disk,
// which cellmates on shared storage would all see at once, so the whole store is read again first.
func (d *daemon) judgeStore(ctx context.Context, sign error) error {
	if errors.Is(sign, durable.ErrGone) {
		d.Log.Error("files of the store are gone, so the relay gives no receipts until it has caught up again", "error", sign)
		return nil
	}
	d.Log.Warn("the store may be damaged, and is being read again", "error", sign)
	err := d.verifyStore()
	for began := time.Now(); errors.Is(err, syscall.EIO) && time.Since(began) < d.ReadRetryTime; err = d.verifyStore() {
		select {
		case <-time.After(d.ReadRetryTime / 30):
		case <-ctx.Done():
			return nil
		}
	}
	if err == nil && !errors.Is(sign, syscall.EIO) {
		// Rows can be read past a few wrong bytes, which then stop every compaction.
		if time.Since(d.lastBadSum) < time.Hour {
			err = sign
		}
		d.lastBadSum = time.Now()
	}
	if errors.Is(err, kv.ErrDamaged) {
		return d.setAside(d.FS, storeDir, err)
	}
	if err == nil {
		d.Log.Warn("the store is sound, but check its disk")
	}
	return err
}

func (d *daemon) verifyStore() error { return pebblekv.Verify(d.storePath(), d.storeOptions()) }

// makeRoom removes the oldest thing that was set aside, if the refill may need its room.
func (d *daemon) makeRoom(room int64) {
	if room > 2*d.reserve() {
		return
	}
	for _, folder := range []string{d.place, d.storePath()} {
		aside := filepath.Join(folder, asideDir)
		names, _ := d.FS.List(aside)
		if len(names) == 0 {
			continue
		}
		oldest := filepath.Join(aside, slices.Min(names))
		if err := d.FS.RemoveAll(oldest); err == nil {
			d.Log.Warn("the disk is nearly full, so damaged data that was set aside has been removed", "removed", oldest)
		}
	}
}

func (d *daemon) reserve() int64 { return cmp.Or(d.Limits.DiskReserve, defaultReserve) }
