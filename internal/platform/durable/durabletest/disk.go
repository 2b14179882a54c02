// Package durabletest has a disk that can fill up, fail, and show what a power cut would leave.
package durabletest

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
)

const sector = 512

// A Disk works on a real folder, and keeps beside it what has been synced.
type Disk struct {
	t    testing.TB
	root string

	mu       sync.Mutex
	before   func(op, path string) error
	capacity int64
	names    map[string]*node // as they are now
	synced   map[string]*node // as their directories were last synced
}

// A node is a file or a directory, whatever its name.
type node struct {
	dir     bool
	synced  []byte
	changes []change // since the last sync
}

// A change writes data at an offset, or with no data cuts the file there.
type change struct {
	at   int64
	data []byte
}

func (c change) apply(contents []byte) []byte {
	end := int(c.at) + len(c.data)
	contents = append(contents, make([]byte, max(end-len(contents), 0))...)
	if c.data == nil {
		return contents[:end]
	}
	copy(contents[c.at:], c.data)
	return contents
}

// New takes all that is in root as synced.
func New(t testing.TB, root string) *Disk {
	d := &Disk{t: t, root: root, names: make(map[string]*node)}
	d.must(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		n := &node{dir: entry.IsDir()}
		if entry.Type().IsRegular() {
			n.synced, err = os.ReadFile(path)
		}
		d.names[path] = n
		return err
	}))
	d.synced = maps.Clone(d.names)
	return d
}

func (d *Disk) must(err error) {
	if err != nil {
		d.t.Error(err)
	}
}

// Before has f called ahead of every change and sync, which fails if f does. It may call Cut.
func (d *Disk) Before(f func(op, path string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = f
}

// Leave makes the disk so small that it has this many bytes free.
func (d *Disk) Leave(free int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = d.Used() + free
}

// Used is the size of all files.
func (d *Disk) Used() (size int64) {
	filepath.WalkDir(d.root, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// Cut returns a new folder with what a power cut could leave now. Without chance that is only what
// was synced. With it, any of the other sectors and names may have landed too.
func (d *Disk) Cut(chance *rand.Rand) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	lands := func() bool { return chance != nil && chance.IntN(2) == 0 }
	image := d.t.TempDir()
	either := maps.Clone(d.synced)
	maps.Copy(either, d.names)
	for _, path := range slices.Sorted(maps.Keys(either)) {
		n, to := d.synced[path], filepath.Join(image, strings.TrimPrefix(path, d.root))
		if lands() {
			n = d.names[path]
		}
		if _, err := os.Stat(filepath.Dir(to)); n == nil || err != nil {
			continue
		}
		if n.dir {
			d.must(os.Mkdir(to, 0o700))
			continue
		}
		contents := bytes.Clone(n.synced)
		for _, c := range n.changes {
			whole := lands()
			if whole || c.data == nil {
				if whole {
					contents = c.apply(contents)
				}
				continue
			}
			for rest := c; len(rest.data) > 0; {
				length := min(sector-rest.at%sector, int64(len(rest.data)))
				if lands() {
					contents = change{rest.at, rest.data[:length]}.apply(contents)
				}
				rest = change{rest.at + length, rest.data[length:]}
			}
		}
		d.must(os.WriteFile(to, contents, 0o600))
	}
	return image
}

// step runs one operation under the lock, unless the test fails it.
func (d *Disk) step(op, path string, do func() error) error {
	d.mu.Lock()
	before := d.before
	d.mu.Unlock()
	if before != nil {
		if err := before(op, path); err != nil {
			return &fs.PathError{Op: op, Path: path, Err: err}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return do()
}

// Open implements durable.Disk.
func (d *Disk) Open(path string, flag int) (durable.File, error) {
	f := &file{disk: d}
	op := "open"
	if flag == os.O_RDONLY {
		op = "look"
	}
	err := d.step(op, path, func() (err error) {
		if f.File, err = os.OpenFile(path, flag, 0o600); err != nil {
			return err
		}
		if d.names[path] == nil {
			d.names[path] = new(node)
		}
		f.node = d.names[path]
		if flag&os.O_TRUNC != 0 {
			f.node.changes = append(f.node.changes, change{})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Mkdir implements durable.Disk.
func (d *Disk) Mkdir(path string) error {
	return d.step("mkdir", path, func() error {
		err := os.Mkdir(path, 0o700)
		if err == nil {
			d.names[path] = &node{dir: true}
		}
		return err
	})
}

// Rename implements durable.Disk, for files. It makes no other name durable.
func (d *Disk) Rename(from, to string) error {
	return d.step("rename", to, func() error {
		err := os.Rename(from, to)
		if err == nil {
			d.names[to], d.synced[to] = d.names[from], d.names[from]
			delete(d.names, from)
			delete(d.synced, from)
		}
		return err
	})
}

// Remove implements durable.Disk.
func (d *Disk) Remove(path string) error {
	return d.step("remove", path, func() error {
		err := os.Remove(path)
		if err == nil {
			delete(d.names, path)
		}
		return err
	})
}

// SyncDir implements durable.Disk.
func (d *Disk) SyncDir(dir string) error {
	return d.step("sync", dir, func() error {
		maps.DeleteFunc(d.synced, func(path string, _ *node) bool { return filepath.Dir(path) == dir })
		for path, n := range d.names {
			if filepath.Dir(path) == dir {
				d.synced[path] = n
			}
		}
		return nil
	})
}

// Free implements durable.Disk.
func (d *Disk) Free(string) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free()
}

func (d *Disk) free() int64 {
	if d.capacity == 0 {
		return 1 << 40
	}
	return max(d.capacity-d.Used(), 0)
}

type file struct {
	*os.File
	disk *Disk
	node *node
}

func (f *file) ReadAt(p []byte, at int64) (n int, err error) {
	err = f.disk.step("read", f.Name(), func() error { n, err = f.File.ReadAt(p, at); return err })
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.disk.step("write", f.Name(), func() error {
		info, err := f.Stat()
		if err != nil || len(p) == 0 {
			return err
		}
		if growth := at + int64(len(p)) - info.Size(); growth > 0 && growth > f.disk.free() { // which walks the whole folder
			return syscall.ENOSPC
		}
		f.node.changes = append(f.node.changes, change{at, bytes.Clone(p)})
		n, err = f.File.WriteAt(p, at)
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.disk.step("truncate", f.Name(), func() error {
		f.node.changes = append(f.node.changes, change{at: size})
		return f.File.Truncate(size)
	})
}

// Sync forgets the changes if it fails, as Linux does: they stay readable, and never land.
func (f *file) Sync() error {
	err := f.disk.step("sync", f.Name(), func() error {
		for _, c := range f.node.changes {
			f.node.synced = c.apply(f.node.synced)
		}
		f.node.changes = nil
		return nil
	})
	if err != nil {
		f.disk.mu.Lock()
		defer f.disk.mu.Unlock()
		f.node.changes = slices.DeleteFunc(f.node.changes, func(c change) bool { return c.data != nil })
	}
	return err
}

// Hasty is the real disk without its syncs, for tests that cut no power.
type Hasty struct{ durable.System }

// Copies implements durable.Pinner, so that a test's files are the same on any file system.
func (Hasty) Copies(string) bool { return false }

// Open implements durable.Disk.
func (h Hasty) Open(path string, flag int) (durable.File, error) {
	file, err := h.System.Open(path, flag)
	if err != nil {
		return nil, err
	}
	return hastyFile{file}, nil
}

// Rename implements durable.Disk.
func (Hasty) Rename(from, to string) error { return os.Rename(from, to) }

// SyncDir implements durable.Disk.
func (Hasty) SyncDir(string) error { return nil }

type hastyFile struct{ durable.File }

func (hastyFile) Sync() error { return nil }
