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

// A salvage needs a disk that takes writes, and room for a few pages. Without that it is made in memory,
// and the store can be read but not changed, until the disk allows a real one.

const mostInMemory = 128 << 20

// salvageInMemory leaves the store's files as they are. The caller holds both locks.
func (db *DB) salvageInMemory(unwritable error) error {
	if db.main.length*pageSize > min(mostInMemory, freeMemory(db.system)/2) {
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
	changed, err := copied.salvageOnDisk(kv.ErrDamaged, false)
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
	disk := newMemoryDisk(db.Disk, db.path)
	options := db.Options
	options.Disk, options.ReservePath, options.AgesPath, options.Repair = disk, "", "", nil
	copied := newDB(db.path, options)
	copied.swept, copied.inMemory = true, true
	for path, size := range map[string]int64{db.path: db.main.length * pageSize, db.path + LogSuffix: logLength} {
		disk.files[path] = &memoryFile{size: size, inBase: size}
	}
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

func newMemoryDisk(base durable.Disk, prefix string) *memoryDisk {
	return &memoryDisk{Disk: base, prefix: prefix, files: make(map[string]*memoryFile)}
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
	file := &openFile{memoryFile: d.files[path]}
	if file.inBase == 0 {
		return file, nil
	}
	var err error
	file.base, err = d.Disk.Open(path, os.O_RDONLY)
	return file, err
}

func (d *memoryDisk) Rename(from, to string) error {
	d.files[to] = d.files[from]
	return d.Remove(from)
}

func (d *memoryDisk) Remove(path string) error { delete(d.files, path); return nil }
func (*memoryDisk) Mkdir(string) error         { return errors.ErrUnsupported }
func (*memoryDisk) SyncDir(string) error       { return nil }
func (*memoryDisk) Free(string) int64          { return math.MaxInt32 }

// A memoryFile holds the blocks that were written to it. It reads the others from its base, the real file of that name.
type memoryFile struct {
	fs.FileInfo // only its size is asked for
	size        int64
	blocks      map[int64]*[pageSize]byte
	inBase      int64 // how much of the base has never been cut off
}

// An openFile is a memoryFile with a handle of its own on the base.
type openFile struct {
	*memoryFile
	base durable.File // nil if none of it is needed
}

// block has zeros where the base cannot be read.
func (f *openFile) block(number int64) *[pageSize]byte {
	if written := f.blocks[number]; written != nil {
		return written
	}
	block := new([pageSize]byte)
	if at := number * pageSize; at < f.inBase {
		durable.ReadAt(f.base, block[:min(pageSize, f.inBase-at)], at)
	}
	return block
}

func (f *openFile) ReadAt(p []byte, at int64) (n int, err error) {
	if left := max(f.size-at, 0); left < int64(len(p)) {
		p, err = p[:left], io.EOF
	}
	for n < len(p) {
		from := at + int64(n)
		n += copy(p[n:], f.block(from / pageSize)[from%pageSize:])
	}
	return n, err
}

func (f *openFile) WriteAt(p []byte, at int64) (n int, _ error) {
	if f.blocks == nil {
		f.blocks = make(map[int64]*[pageSize]byte)
	}
	for n < len(p) {
		from := at + int64(n)
		block := f.block(from / pageSize)
		n += copy(block[from%pageSize:], p[n:])
		f.blocks[from/pageSize] = block
	}
	f.size = max(f.size, at+int64(n))
	return n, nil
}

func (f *memoryFile) Truncate(size int64) error {
	for number, block := range f.blocks {
		if at := number * pageSize; at >= size {
			delete(f.blocks, number)
		} else if at+pageSize > size {
			clear(block[size-at:])
		}
	}
	f.size, f.inBase = size, min(f.inBase, size)
	return nil
}

func (f *openFile) Close() error {
	if f.base == nil {
		return nil
	}
	return f.base.Close()
}

func (f *memoryFile) Size() int64                { return f.size }
func (f *memoryFile) Stat() (fs.FileInfo, error) { return f, nil }
func (*memoryFile) Sync() error                  { return nil }
