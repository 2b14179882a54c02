package pebblekv

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BallastFile holds room, and no data.
	BallastFile = "ballast"

	ballastSize = 64 << 20
	reopenRoom  = mostYoung // for the table that the log is replayed into
)

// A ballast is a file that holds room for when something else fills the disk. Even deleting
// takes room, so without it a full store could never empty itself.
type ballast struct {
	fs   vfs.FS
	dir  string
	held atomic.Bool
}

func (b *ballast) path() string { return b.fs.PathJoin(b.dir, BallastFile) }

// free is ample on a file system that cannot say, such as ramfs and some on FUSE.
func (b *ballast) free() int64 {
	usage, err := b.fs.GetDiskUsage(b.dir)
	if err != nil || usage.TotalBytes == 0 {
		return 1 << 40
	}
	return int64(usage.AvailBytes)
}

// room leaves out what a released ballast gave back: that is not for new mail.
func (b *ballast) room() int64 {
	if b.held.Load() {
		return b.free()
	}
	return max(b.free()-ballastSize, 0)
}

func (b *ballast) restore() {
	if b.held.Load() || b.free() < 2*ballastSize {
		return
	}
	if file, err := b.fs.Create(b.path(), vfs.WriteCategoryUnspecified); err == nil {
		b.held.Store(errors.Join(takeRoom(file), file.Close()) == nil)
	}
}

// takeRoom writes zeros where space cannot be allocated without them, as on ext3 and NFS 3.
func takeRoom(file vfs.File) error {
	err := file.Preallocate(0, ballastSize)
	if errors.Is(err, errors.ErrUnsupported) {
		zeros := make([]byte, 1<<20)
		err = nil
		for written := 0; written < ballastSize && err == nil; written += len(zeros) {
			_, err = file.Write(zeros)
		}
	}
	return err
}

func (b *ballast) release() {
	b.fs.Remove(b.path())
	b.held.Store(false)
}

// diskWorks reports whether reopening the store is worth a try.
func (b *ballast) diskWorks() bool {
	if b.free() < reopenRoom {
		return false
	}
	file, err := b.fs.Create(b.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	defer b.release()
	_, err = file.Write(make([]byte, 4096))
	return errors.Join(err, file.Sync(), file.Close()) == nil
}
