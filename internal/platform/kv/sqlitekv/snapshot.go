package sqlitekv

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/durable"
)

// Snapshot gives visit the files that make up the store at one moment, by their paths. Commits go
// on meanwhile, into the log.
func (db *DB) Snapshot(visit func(path string, contents io.Reader) error) error {
	paths, logged, err := db.freeze()
	if err != nil {
		return err
	}
	defer db.thaw()
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		var contents io.Reader = file
		if path == db.path+LogSuffix {
			contents = io.LimitReader(file, logged)
		}
		err = visit(path, contents)
		file.Close()
		if err != nil {
			return err
		}
	}
	// Once the store is closed, another may have been writing to those files.
	return db.use(db.checkAnchors)
}

// Verify reads every page and every large value, so that any damage is dealt with and reported.
func (db *DB) Verify() error {
	if err := db.Erase(); err != nil {
		return err
	}
	page := make([]byte, pageRoom)
	for number, more := int64(1), true; more; number++ {
		err := db.read(func() error {
			if more = number <= db.main.count; !more {
				return nil
			}
			return db.main.readPage(number, page)
		})
		if err != nil {
			return err
		}
	}
	var keys [][]byte
	err := db.read(func() error {
		keys = nil
		return db.conn.query("SELECT key FROM rows WHERE file IS NOT NULL", func(s *sqlite3.Stmt) bool {
			keys = append(keys, s.ColumnBlob(0, nil))
			return true
		})
	})
	for i := 0; err == nil && i < len(keys); i++ {
		_, err = db.Get(keys[i])
	}
	return err
}

// CanRepair reports whether the disk would take the second copy that a damaged page calls for.
func (db *DB) CanRepair() (can bool) {
	db.use(func() error {
		can = db.readOnly == nil && db.mayGrow(db.main.length*pageSize, reserveSize) == nil
		return nil
	})
	return can
}

func (db *DB) freeze() (paths []string, logged int64, err error) {
	db.writing.Lock()
	defer db.writing.Unlock()
	db.awaitSnapshots()
	if db.main == nil {
		return nil, 0, errClosed
	}
	if db.readOnly == nil {
		// A log that the disk has no room to empty is copied as it is.
		if err := db.settle(); err != nil && (!durable.Full(err) || db.main == nil) {
			return nil, 0, err
		}
	}
	paths, logged = []string{db.path}, onDisk(db.log.synced)
	if _, missing := os.Stat(db.path + LogSuffix); db.inMemory && missing == nil {
		logged = math.MaxInt64
	}
	if logged > 0 {
		paths = append(paths, db.path+LogSuffix)
	}
	entries, err := os.ReadDir(db.BulkDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(db.BulkDir, entry.Name()))
	}
	db.snapshots++
	return paths, logged, nil
}

func (db *DB) thaw() {
	db.writing.Lock()
	defer db.writing.Unlock()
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
