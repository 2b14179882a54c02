package sqlitekv

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// A salvage needs room for a second copy, on a disk that takes writes. Without that it is made in memory,
// and the store can be read but not changed, until the disk allows a real one.

const mostInMemory = 128 << 20

// salvageInMemory leaves the store's files as they are. The caller holds both locks.
func (db *DB) salvageInMemory(unwritable error) error {
	if db.main.length*pageSize > mostInMemory {
		return kv.Damaged(unwritable)
	}
	copied, err := db.copyInMemory(onDisk(db.log.synced))
	if err != nil {
		return err
	}
	ages := copied.main.ages
	ages.pages, ages.now, ages.unsaved = slices.Clone(db.main.ages.pages), db.main.ages.now, make(map[int]bool)
	copied.log.synced = db.log.synced
	copied.mu.Lock()
	changed, err := copied.salvageOnDisk(kv.ErrDamaged)
	copied.mu.Unlock()
	if err != nil || changed || db.wentBack {
		copied.closeFiles()
		return kv.Damaged(unwritable) // a device could send wrong mail from rows that do not agree
	}
	db.readFrom(copied, unwritable)
	db.damage.change(func(d *Damage) { d.add(copied.Damage()) })
	if err := db.reconnect(); err != nil {
		return err
	}
	return db.loadBacklog()
}

func (db *DB) copyInMemory(logLength int64) (*DB, error) {
	disk := &memoryDisk{Disk: db.Disk, prefix: db.path, files: make(map[string]*memoryFile)}
	options := db.Options
	options.Disk, options.ReservePath, options.AgesPath, options.Repair = disk, "", "", nil
	copied := newDB(db.path, options)
	copied.swept, copied.inMemory = true, true
	disk.load(db.path, db.main.File, db.main.length*pageSize)
	disk.load(db.path+LogSuffix, db.log.File, logLength)
	return copied, copied.openFiles(0)
}

// readFrom gives up the store's own files for a copy in memory.
func (db *DB) readFrom(copied *DB, unwritable error) {
	copied.disconnect()
	db.closeFiles()
	db.main, db.log, db.readOnly, db.inMemory = copied.main, copied.log, unwritable, true
	db.sameRows = false
}

// A memoryDisk has the files whose paths start with a prefix. It changes no others.
type memoryDisk struct {
	durable.Disk
	prefix string
	files  map[string]*memoryFile
}

// load leaves zeros where a file cannot be read.
func (d *memoryDisk) load(path string, from io.ReaderAt, size int64) {
	file := &memoryFile{data: make([]byte, size)}
	for at := int64(0); at < size; at += pageSize {
		durable.ReadAt(from, file.data[at:min(at+pageSize, size)], at)
	}
	d.files[path] = file
}

func (d *memoryDisk) Open(path string, flag int) (durable.File, error) {
	switch {
	case !strings.HasPrefix(path, d.prefix) && flag == os.O_RDONLY:
		return d.Disk.Open(path, flag)
	case !strings.HasPrefix(path, d.prefix):
		return nil, fs.ErrPermission
	case d.files[path] == nil || flag&os.O_TRUNC != 0:
		d.files[path] = new(memoryFile)
	}
	return d.files[path], nil
}

func (d *memoryDisk) Rename(from, to string) error {
	d.files[to] = d.files[from]
	return d.Remove(from)
}

func (d *memoryDisk) Remove(path string) error { delete(d.files, path); return nil }
func (*memoryDisk) Mkdir(string) error         { return errors.ErrUnsupported }
func (*memoryDisk) SyncDir(string) error       { return nil }
func (*memoryDisk) Free(string) int64          { return math.MaxInt32 }

type memoryFile struct {
	fs.FileInfo // only its size is asked for
	data        []byte
}

func (f *memoryFile) ReadAt(p []byte, at int64) (int, error) {
	if n := copy(p, f.data[min(at, f.Size()):]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f *memoryFile) WriteAt(p []byte, at int64) (int, error) {
	f.Truncate(max(f.Size(), at+int64(len(p))))
	return copy(f.data[at:], p), nil
}

func (f *memoryFile) Truncate(size int64) error {
	f.data = append(f.data, make([]byte, max(size-f.Size(), 0))...)[:size]
	return nil
}

func (f *memoryFile) Size() int64                { return int64(len(f.data)) }
func (f *memoryFile) Stat() (fs.FileInfo, error) { return f, nil }
func (*memoryFile) Sync() error                  { return nil }
func (*memoryFile) Close() error                 { return nil }
