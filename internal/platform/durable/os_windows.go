package durable

import (
	"io"
	"os"
	"syscall"
)

// ErrOtherVolume is how a rename between two volumes fails: ERROR_NOT_SAME_DEVICE.
const ErrOtherVolume = syscall.Errno(17)

// SyncDir does nothing on Windows, which cannot sync a directory that is opened for reading.
func SyncDir(string) error { return nil }

// syncName flushes the file itself, which on Windows includes its metadata. os.Rename does not
// ask to be written through.
func syncName(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return fill(f, nil)
}

func lock(path string) (io.Closer, error) {
	const unshared, sharingViolation = 0, syscall.Errno(32)
	name, err := syscall.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	handle, err := syscall.CreateFile(name, syscall.GENERIC_WRITE, unshared, nil, syscall.OPEN_ALWAYS, syscall.FILE_ATTRIBUTE_NORMAL, 0)
	if err == sharingViolation {
		return nil, ErrLocked
	}
	if err != nil {
		return nil, &os.PathError{Op: "lock", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// foreignOwner finds none, since new files inherit who may read them.
func foreignOwner(string) (user, group int, foreign bool) { return 0, 0, false }
