package kvtest

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/durable"
)

// BeforeWrites calls f ahead of every change to a disk, which fails if f does.
func BeforeWrites(disk vfs.FS, f func() error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpLock || op.Kind == errorfs.OpMkdirAll || op.Kind == errorfs.OpFileClose {
			return nil
		}
		return f()
	}))
}

// FewInodes is a disk on which one folder and another program share so many files.
type FewInodes struct {
	vfs.FS
	Dir     string
	All     int64
	Foreign atomic.Int64 // how many the other program has
}

// Inodes is for durable.InodesOf.
func (d *FewInodes) Inodes() durable.Inodes {
	names, _ := d.List(d.Dir)
	return durable.Inodes{Free: d.All - d.Foreign.Load() - int64(len(names)), All: d.All}
}

// Create implements vfs.FS.
func (d *FewInodes) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.Inodes().Free <= 0 {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}
