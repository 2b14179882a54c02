//go:build unix

package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrOtherVolume is how a rename between two volumes fails.
const ErrOtherVolume = syscall.EXDEV

type flocks []*os.File

// Close unlocks first. A child that is being started holds a copy of the file until it has
// begun its own program, and would keep the lock until then.
func (files flocks) Close() (err error) {
	for _, f := range files {
		err = errors.Join(err, syscall.Flock(int(f.Fd()), syscall.LOCK_UN), f.Close())
	}
	return err
}

// lock takes the directory as well as the file. Anyone may tidy away the file, and a second program would
// then make one of its own. Release 2.0.0 knows only the file, and NFS can lock nothing else.
func lock(path string) (io.Closer, error) {
	dir, dirErr := take(filepath.Dir(path), os.O_RDONLY)
	if dirErr == ErrLocked {
		return nil, dirErr
	}
	file, err := take(path, os.O_RDWR|os.O_CREATE)
	if ReadOnly(err) { // the folder can still be read, and a lock needs no right to write
		if file, err = take(path, os.O_RDONLY); errors.Is(err, fs.ErrNotExist) {
			return dir, dirErr
		}
	}
	if err != nil {
		dir.Close()
		return nil, err
	}
	return append(file, dir...), nil
}

func take(path string, flag int) (flocks, error) {
	f, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		if err == syscall.EWOULDBLOCK {
			return nil, ErrLocked
		}
		return nil, &os.PathError{Op: "lock", Path: path, Err: err}
	}
	return flocks{f}, nil
}

// foreignOwner reports whether this program is root's, and a file another user's.
func foreignOwner(path string) (user, group int, foreign bool) {
	var file syscall.Stat_t
	if os.Geteuid() != 0 || syscall.Lstat(path, &file) != nil {
		return 0, 0, false
	}
	return int(file.Uid), int(file.Gid), file.Uid != 0
}
