package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A Disk makes changes to files, so that a test can cut the power or fill the disk between any two.
// What only looks at files uses package os.
type Disk interface {
	// Open takes the flags of os.OpenFile. A new file is private.
	Open(path string, flag int) (File, error)
	Mkdir(path string) error
	Rename(from, to string) error
	Remove(path string) error
	SyncDir(dir string) error
	// Free is about how many more bytes can be written in dir.
	Free(dir string) int64
}

// A File is open on a Disk.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	Stat() (fs.FileInfo, error)
}

// System is the real Disk.
type System struct{}

// Open implements Disk.
func (System) Open(path string, flag int) (File, error) { return open(path, flag) }

// Mkdir implements Disk.
func (System) Mkdir(path string) error { return os.Mkdir(path, 0o700) }

// Rename implements Disk.
func (System) Rename(from, to string) error { return Rename(from, to) }

// Remove implements Disk.
func (System) Remove(path string) error { return os.Remove(path) }

// SyncDir implements Disk.
func (System) SyncDir(dir string) error { return SyncDir(dir) }

// Free implements Disk. It is ample on a file system that cannot say.
func (System) Free(dir string) int64 {
	if free, known := freeSpace(dir); known {
		return free
	}
	return 1 << 40
}

// EnsureDir makes a directory, whose parent exists, and returns once its name is on disk.
func EnsureDir(disk Disk, dir string) error {
	if err := disk.Mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return disk.SyncDir(filepath.Dir(dir))
}

// Put writes a file's contents and syncs them, but not its name.
func Put(disk Disk, path string, data []byte) error {
	file, err := disk.Open(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		disk.Remove(path)
	}
	return err
}

// Replace is WriteFile on a Disk, for a caller that has the directory to itself.
func Replace(disk Disk, path string, data []byte) error {
	if err := Put(disk, path+".new", data); err != nil {
		return err
	}
	return disk.Rename(path+".new", path)
}

// Shred overwrites a file and removes it, if it exists. Flash and copying file systems may keep the
// old blocks all the same.
func Shred(disk Disk, path string) error {
	file, err := disk.Open(path, os.O_WRONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	zeros := make([]byte, 64<<10)
	for at := int64(0); err == nil && at < info.Size(); at += int64(len(zeros)) {
		_, err = file.WriteAt(zeros[:min(int64(len(zeros)), info.Size()-at)], at)
	}
	// Overwriting needs room on some file systems, and removal must not wait for that.
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil && !Full(err) {
		return err
	}
	if err := disk.Remove(path); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}
