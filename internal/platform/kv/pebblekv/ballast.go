package pebblekv

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/durable"
)

const (
	// BallastFile holds room, and no data. So do the empty files whose names add a number to it, which hold inodes.
	BallastFile = "ballast"

	ballastSize  = 64 << 20
	ballastFiles = 32
	reopenRoom   = mostYoung // for the table that the log is replayed into

	// quotaRetry is how long a ballast that a quota has refused waits, since each try fills that quota for a moment.
	quotaRetry = 10 * time.Second
)

// A ballast holds bytes and inodes for when something else fills the disk. Even deleting
// takes both, so without it a full store could never empty itself.
type ballast struct {
	fs        vfs.FS
	dir       string
	held      atomic.Bool
	filesHeld atomic.Bool

	// overQuota says that the disk has refused bytes which it counts as free. A user's quota shows in no other way.
	overQuota atomic.Bool
	retryAt   time.Time
}

func (b *ballast) path() string { return b.fs.PathJoin(b.dir, BallastFile) }

func (b *ballast) filePath(number int) string { return fmt.Sprint(b.path(), "-", number) }

// free is ample on a file system that cannot say, such as ramfs and some on FUSE.
func (b *ballast) free() int64 {
	usage, err := b.fs.GetDiskUsage(b.dir)
	if err != nil || usage.TotalBytes == 0 {
		return 1 << 40
	}
	return int64(usage.AvailBytes)
}

// room leaves out what a released ballast gave back: that is not for new mail. Half of its inodes are, since
// a table holds thousands of letters.
func (b *ballast) room() int64 {
	free := b.free()
	switch {
	case !b.filesHeld.Load() && durable.InodesOf(b.fs, b.dir).Below(ballastFiles/2):
		return 0
	case b.held.Load():
		return free
	case b.overQuota.Load() && free >= 2*ballastSize:
		return 0
	}
	return max(free-ballastSize, 0)
}

// restore takes the ballast back once the disk has twice as much free.
func (b *ballast) restore() {
	b.restoreFiles()
	if b.held.Load() || b.free() < 2*ballastSize || time.Now().Before(b.retryAt) {
		return
	}
	var err error
	if b.overQuota.Load() {
		err = b.take(2 * ballastSize)
	}
	if err == nil {
		err = b.take(ballastSize)
	}
	b.held.Store(err == nil)
	b.overQuota.Store(durable.Full(err))
	if durable.Full(err) {
		b.retryAt = time.Now().Add(quotaRetry)
	}
}

func (b *ballast) restoreFiles() {
	if b.filesHeld.Load() {
		return
	}
	if inodes := durable.InodesOf(b.fs, b.dir); !inodes.Limited() || inodes.Below(2*ballastFiles) {
		return
	}
	for number := range ballastFiles {
		file, err := b.fs.Create(b.filePath(number), vfs.WriteCategoryUnspecified)
		if err != nil || file.Close() != nil {
			b.releaseFiles()
			return
		}
	}
	b.filesHeld.Store(true)
}

// take keeps nothing of an allocation that fails part way.
func (b *ballast) take(size int64) error {
	file, err := b.fs.Create(b.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(takeRoom(file, size), file.Close()); err != nil {
		b.fs.Remove(b.path())
	}
	return err
}

// takeRoom writes zeros where space cannot be allocated without them, as on ext3 and NFS 3.
func takeRoom(file vfs.File, size int64) error {
	err := file.Preallocate(0, size)
	if errors.Is(err, errors.ErrUnsupported) {
		zeros := make([]byte, 1<<20)
		err = nil
		for written := int64(0); written < size && err == nil; written += int64(len(zeros)) {
			_, err = file.Write(zeros)
		}
	}
	return err
}

// release follows a write that failed for a cause.
func (b *ballast) release(cause error) {
	if errors.Is(cause, syscall.EDQUOT) {
		b.overQuota.Store(true)
	}
	b.fs.Remove(b.path())
	b.held.Store(false)
	b.releaseFiles()
}

// releaseFiles also finds those of an earlier start.
func (b *ballast) releaseFiles() {
	if durable.InodesOf(b.fs, b.dir).Limited() {
		for number := range ballastFiles {
			b.fs.Remove(b.filePath(number))
		}
	}
	b.filesHeld.Store(false)
}

// DropBallast is for a closed store that will not run again.
func DropBallast(disk vfs.FS, dir string) { (&ballast{fs: disk, dir: dir}).release(nil) }

// diskWorks reports whether reopening the store is worth a try. It follows release.
func (b *ballast) diskWorks() bool {
	if b.free() < reopenRoom {
		return false
	}
	file, err := b.fs.Create(b.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	defer b.fs.Remove(b.path())
	_, err = file.Write(make([]byte, 4096))
	return errors.Join(err, file.Sync(), file.Close()) == nil
}
