//go:build unix

package durable

import (
	"errors"
	"io/fs"
	"syscall"
)

func freeSpace(dir string) (free int64, known bool) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	return int64(disk.Bavail) * blockSize(&disk), err == nil && disk.Blocks > 0
}

func countInodes(dir string) Inodes {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil {
		return Inodes{}
	}
	return Inodes{Free: int64(disk.Ffree), All: int64(disk.Files)}
}

// Full reports whether a write failed for want of room.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// ReadOnly reports whether a write failed because none is allowed.
func ReadOnly(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)
}
