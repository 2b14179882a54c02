package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// In a browser, package os runs on a volume: see web/device.

// ErrOtherVolume is how a rename between two volumes fails.
const ErrOtherVolume = syscall.EXDEV

// locked has the paths that this program holds. The browser lets only one program at a time open the volume.
var locked sync.Map

type lockedPath string

func (path lockedPath) Close() error {
	locked.Delete(path)
	return nil
}

func lock(path string) (io.Closer, error) {
	held := lockedPath(filepath.Clean(path))
	if _, taken := locked.LoadOrStore(held, nil); taken {
		return nil, ErrLocked
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

func foreignOwner(string) (user, group int, foreign bool) { return 0, 0, false }

// Full reports whether a write failed for want of room.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) }

// ReadOnly reports whether a write failed because none is allowed.
func ReadOnly(err error) bool { return errors.Is(err, fs.ErrPermission) }
