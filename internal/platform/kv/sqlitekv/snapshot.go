package sqlitekv

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/durable"
)

// A snapshot is the store's files at one moment.
type snapshot struct {
	main *frozenFile
	log  []byte // empty, unless the disk would not take a checkpoint
	bulk []string
}

// Snapshot gives visit the files that make up the store at one moment, by their paths. Commits and
// erasure go on meanwhile.
func (db *DB) Snapshot(visit func(path string, contents io.Reader) error) error {
	s, err := db.freeze()
	if err != nil {
		return err
	}
	defer db.thaw(s)
	if err := visit(db.path, s.main); err != nil {
		return err
	}
	if len(s.log) > 0 {
		if err := visit(db.path+LogSuffix, bytes.NewReader(s.log)); err != nil {
			return err
		}
	}
	for _, name := range s.bulk {
		if err := db.visitBulk(filepath.Join(db.BulkDir, name), visit); err != nil {
			return err
		}
	}
	// Once the store is closed, another may have been writing to those files.
	return db.use(db.checkAnchors)
}

// visitBulk goes on past a bad sector. If that is news, an earlier copy may have what lay there, so the store then covers none.
func (db *DB) visitBulk(path string, visit func(path string, contents io.Reader) error) error {
	file, err := db.Disk.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	patchy := durable.PatchyFile{File: file, Size: info.Size(), DiskWorks: func() bool {
		if !db.isKnownBad(path) {
			db.damage.forgetCopies()
		}
		return db.reads(unread{db.path, 0, pageSize})
	}}
	return visit(path, io.NewSectionReader(patchy, 0, info.Size()))
}

// Verify reads every page and every large value, so that any damage is dealt with and reported.
func (db *DB) Verify() error {
	if err := db.Erase(); err != nil {
		return err
	}
	return db.readAll(db.read)
}

// Inspect is Verify for a disk that cannot take a repair. Damage stays as it is, and the store then covers no copy.
func (db *DB) Inspect() {
	if db.readAll(db.use) != nil {
		db.damage.forgetCopies()
	}
}

func (db *DB) readAll(read func(func() error) error) error {
	page := make([]byte, pageRoom)
	for number := range writtenPages(mostPages) {
		var atEnd bool // the file may shrink or grow meanwhile
		err := read(func() error {
			atEnd = number > db.main.count
			if atEnd {
				return nil
			}
			return db.main.readPage(number, page)
		})
		if err != nil {
			return err
		}
		if atEnd {
			break
		}
	}
	var keys [][]byte
	err := read(func() error {
		keys = nil
		db.noteReturned() // or a second absence would be no news
		return db.conn.query("SELECT key FROM rows WHERE file IS NOT NULL", func(s *sqlite3.Stmt) bool {
			keys = append(keys, s.ColumnBlob(0, nil))
			return true
		})
	})
	for i := 0; err == nil && i < len(keys); i++ {
		err = read(func() error { _, err := db.get(keys[i]); return err })
	}
	return err
}

// CanRepair reports whether the disk would take the second copy by which a salvage leaves the damaged file untouched.
func (db *DB) CanRepair() (can bool) {
	db.use(func() error {
		can = db.readOnly == nil && db.mayGrow(db.main.length*pageSize, reserveSize) == nil
		return nil
	})
	return can
}

func (db *DB) freeze() (s snapshot, err error) {
	db.writing.Lock()
	defer db.writing.Unlock()
	db.awaitSnapshots()
	if db.main == nil {
		return s, db.whyClosed
	}
	if db.readOnly == nil {
		// A log that the disk has no room to empty is copied as it is.
		if err := db.settle(); err != nil && (!durable.Full(err) || db.main == nil) {
			return s, err
		}
	}
	if db.log.synced > 0 || db.inMemory {
		if s.log, err = os.ReadFile(db.path + LogSuffix); err != nil && !(db.inMemory && errors.Is(err, fs.ErrNotExist)) {
			return s, err
		}
	}
	if !db.inMemory {
		s.log = s.log[:min(int64(len(s.log)), onDisk(db.log.synced))]
	}
	if s.bulk, err = bulkNames(db.BulkDir); err != nil {
		return s, err
	}
	if s.main, err = freezeFile(db.path); err != nil {
		return s, err
	}
	db.main.frozen.Store(s.main)
	db.snapshots++
	return s, nil
}

func (db *DB) thaw(s snapshot) {
	db.writing.Lock()
	defer db.writing.Unlock()
	if db.main != nil {
		db.main.frozen.Store(nil)
	}
	s.main.file.Close()
	db.snapshots--
	db.unfrozen.Broadcast()
	db.planUpkeep()
}

// awaitSnapshots lets go of db.writing while it waits.
func (db *DB) awaitSnapshots() {
	for db.snapshots > 0 {
		db.unfrozen.Wait()
	}
}
