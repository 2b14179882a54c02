package pebblekv

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableFile                             = ".sst"
	compactionWrite vfs.DiskWriteCategory = "pebble-compaction"
)

// A breaker stands between Pebble and the disk, since Pebble ends the process when it cannot
// write its manifest. The first failed write trips it. From then on nothing reaches
// the disk, which stays as a crash at that moment would have left it, while Pebble is told that
// all is well and so goes on serving reads. Commit asks the breaker for the truth.
type breaker struct {
	vfs.FS
	intact  context.Context
	trip    context.CancelCauseFunc
	misled  atomic.Bool // Pebble believes in a manifest that is not on the disk
	opened  atomic.Bool
	trial   trial
	scratch *vfs.MemFS // the files created since, by their base names
}

func newBreaker(disk vfs.FS) *breaker {
	b := &breaker{FS: disk, scratch: vfs.NewMem()}
	b.intact, b.trip = context.WithCancelCause(context.Background())
	return b
}

func (b *breaker) err() error { return context.Cause(b.intact) }

// change makes a change to the disk unless the breaker has tripped, and reports whether all is well.
func (b *breaker) change(f func() error) bool {
	if b.err() != nil {
		return false
	}
	if err := f(); err != nil {
		b.trip(err)
		return false
	}
	return true
}

func (b *breaker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble syncs the folder once for a new manifest and the marker that names it, so a power cut
	// could keep the marker alone.
	if strings.HasPrefix(b.PathBase(name), "marker.") {
		b.change(func() error { return SyncDir(b.FS, b.PathDir(name)) })
	}
	// Pebble would not finish opening before a compaction that it has begun. That may take ten
	// seconds, or fill a tight disk each time, ahead of the deletions that would make room.
	if category == compactionWrite && !b.opened.Load() {
		time.Sleep(time.Second / 100) // it is tried again at once
		return nil, errors.New("the store is still opening")
	}
	var file vfs.File
	if b.change(func() (err error) { file, err = b.FS.Create(name, category); return err }) {
		b.trial.noteMade(name)
		file = &breakerFile{File: file, breaker: b, kind: filepath.Ext(name)}
		if filepath.Ext(name) == tableFile {
			file = buffered(file)
		}
		return file, nil
	}
	if category == compactionWrite {
		// Compactions would copy the whole store to memory. Pebble tries a failed one again at once.
		time.Sleep(time.Second / 10)
		return nil, b.err()
	}
	b.misled.Store(true)
	return b.scratch.Create(b.PathBase(name), category)
}

// SyncDir makes the names in a folder durable.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (b *breaker) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, err := b.scratch.Open(b.PathBase(name)); err == nil {
		return file, nil
	}
	file, err := b.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return rereadFile{file}, nil
}

func (b *breaker) Stat(name string) (vfs.FileInfo, error) {
	if info, err := b.scratch.Stat(b.PathBase(name)); err == nil {
		return info, nil
	}
	return b.FS.Stat(name)
}

func (b *breaker) OpenDir(name string) (vfs.File, error) {
	dir, err := b.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &breakerFile{File: dir, breaker: b}, nil
}

func (b *breaker) Rename(old, name string) error {
	if b.change(func() error { return b.FS.Rename(old, name) }) {
		b.trial.noteMade(name)
	}
	return nil
}

// Link renames, since some file systems have no hard links. Pebble links only a checkpoint's drafts, which it then removes.
func (b *breaker) Link(draft, table string) error {
	b.change(func() error { return b.FS.Rename(draft, table) })
	return b.err()
}

func (b *breaker) Remove(name string) error {
	if b.trial.defers(name) {
		return nil
	}
	b.scratch.Remove(b.PathBase(name))
	if b.err() != nil && !b.misled.Load() && filepath.Ext(name) == tableFile {
		b.FS.Remove(name) // what a failed compaction wrote may be what fills the disk
	}
	b.change(func() error {
		if err := b.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return nil
}

type breakerFile struct {
	vfs.File
	breaker *breaker
	kind    string // the extension of its name
}

// change hides a failure, except from a table, which Pebble would read back. It survives those.
func (f *breakerFile) change(op func() error) error {
	if f.breaker.change(op) {
		return nil
	}
	if f.kind == tableFile {
		return f.breaker.err()
	}
	f.breaker.misled.Store(true)
	return nil
}

func (f *breakerFile) Write(p []byte) (int, error) {
	if err := f.change(func() error { _, err := f.File.Write(p); return err }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *breakerFile) Sync() error { return f.change(f.File.Sync) }

func (f *breakerFile) SyncData() error { return f.change(f.File.SyncData) }

func (f *breakerFile) SyncTo(length int64) (full bool, err error) {
	err = f.change(func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, err
}

// Preallocate is a hint, so it may fail.
func (f *breakerFile) Preallocate(offset, length int64) error {
	f.breaker.change(func() error { f.File.Preallocate(offset, length); return nil })
	return nil
}

func (f *breakerFile) Close() error {
	if err := f.File.Close(); err != nil {
		return f.change(func() error { return err })
	}
	return nil
}
