// Package blobdir is the real host.Files: one folder, which is made when it is first needed.
package blobdir

import (
	"errors"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/durable"
)

// mostSparedInodes is enough for the tables of a store of 16 GiB.
const mostSparedInodes = 2048

// A Dir is a host.Files.
type Dir struct {
	FS   vfs.FS
	Path string
}

func (d Dir) pathOf(name string) string { return d.FS.PathJoin(d.Path, name) }

// Sizes implements host.Files.
func (d Dir) Sizes() (map[string]int64, error) { return d.sizes(func() {}) }

func (d Dir) sizes(progress func()) (map[string]int64, error) {
	names, err := d.FS.List(d.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := make(map[string]int64, len(names))
	for _, name := range names {
		progress()
		info, err := d.FS.Stat(d.pathOf(name))
		if err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}

// ReadAt implements host.Files.
func (d Dir) ReadAt(name string, p []byte, offset int64) error {
	file, err := d.FS.Open(d.pathOf(name))
	if err != nil {
		return err
	}
	defer file.Close()
	if n, err := durable.ReadAt(file, p, offset); n < len(p) {
		return err
	}
	return nil
}

// WriteAt implements host.Files.
func (d Dir) WriteAt(name string, p []byte, offset int64) error {
	if offset == 0 {
		if err := d.FS.MkdirAll(d.Path, 0o700); err != nil {
			return err
		}
	} else if _, err := d.FS.Stat(d.pathOf(name)); err != nil {
		return err // a new file would have a hole in place of what was lost
	}
	file, err := d.FS.OpenReadWrite(d.pathOf(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(p, offset)
	return errors.Join(err, file.Close())
}

// Sync implements host.Files.
func (d Dir) Sync(name string) error {
	if err := d.syncFile(name); err != nil {
		return err
	}
	return d.syncOwnName()
}

func (d Dir) syncFile(name string) error {
	if _, err := d.FS.Stat(d.pathOf(name)); err != nil {
		return err
	}
	if err := syncAndClose(d.FS.OpenReadWrite(d.pathOf(name), vfs.WriteCategoryUnspecified)); err != nil {
		return err
	}
	return syncAndClose(d.FS.OpenDir(d.Path))
}

func (d Dir) syncOwnName() error { return syncAndClose(d.FS.OpenDir(d.FS.PathDir(d.Path))) }

func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	defer file.Close()
	defer durable.DropCache(file)
	return file.Sync()
}

// Room implements host.Files. It is ample until the folder is made, and on a file system that cannot say.
// Each file takes an inode, so there is none once only those are left that a store on the same disk may need.
func (d Dir) Room() int64 {
	if inodes := durable.InodesOf(d.FS, d.Path); inodes.Below(min(inodes.All/4, mostSparedInodes)) {
		return 0
	}
	return d.FreeBytes()
}

// FreeBytes is Room, whatever the inodes.
func (d Dir) FreeBytes() int64 {
	usage, err := d.FS.GetDiskUsage(d.Path)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes)
}

// Remove implements host.Files.
func (d Dir) Remove(name string) error {
	if err := d.FS.Remove(d.pathOf(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
