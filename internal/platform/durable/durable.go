// Package durable writes files that survive a power cut, and locks directories.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile creates or replaces a file. After a crash it holds the old data or the new, and the old stays
// unless the disk gives the new back.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		// The temporary name would only puzzle the user.
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	// Some removable disks have no modes, and the file then stays as private as they allow.
	_ = f.Chmod(perm)
	if err = fill(f, data); err == nil {
		err = Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
	}
	return err
}

// Rename gives a file that is on disk another name in its directory.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncName(to)
}

// CreateFile writes a file that must not exist yet, such as a key. If it does, the error is
// fs.ErrExist. A crash can leave the file incomplete, but never replaces another.
func CreateFile(path string, data []byte, perm fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	if err := fill(f, data); err != nil {
		os.Remove(path)
		return err
	}
	return SyncDir(filepath.Dir(path))
}

func fill(f *os.File, data []byte) error {
	return Fill(f, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// MkdirAll creates a private directory and its missing parents.
func MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return os.MkdirAll(dir, 0o700)
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(parent)
}

// ErrLocked reports a directory that another program is using.
var ErrLocked = errors.New("another program is using it")

// LockFile is what Lock leaves in a directory.
const LockFile = "lock"

// Lock takes a directory for the caller alone, until it closes the result or its process ends.
// It does not wait: the error is ErrLocked if the directory is taken.
func Lock(dir string) (io.Closer, error) {
	f, err := lock(filepath.Join(dir, LockFile))
	if errors.Is(err, ErrLocked) {
		return nil, &fs.PathError{Op: "lock", Path: dir, Err: err}
	}
	return f, err
}
