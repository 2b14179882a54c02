package sqlitekv

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
)

// A bulk file that no row names may be litter, or may belong to another main file that has had this one's place. The
// store erases it only if this run has let go of it, or if its name begins with the stored mark. Each commit that makes
// files stores a new mark, as does the first of each run. So only a commit that was cut short leaves files with that one.

const markSize, fileNameSize = 4, 12

// marks are stored with the report of damage.
type marks struct{ stored, next []byte }

func (m marks) newest() []byte {
	if m.next != nil {
		return m.next
	}
	return m.stored
}

func randomBytes(count int) []byte {
	drawn := make([]byte, count)
	rand.Read(drawn)
	return drawn
}

func (r *damageRecord) storedMark() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.marks.stored
}

func (db *DB) newFileName() []byte {
	file := randomBytes(fileNameSize)
	copy(file, db.damage.storedMark())
	return file
}

// renewMark comes before a commit.
func (db *DB) renewMark(made [][]byte) {
	if r := &db.damage; db.BulkDir != "" && (len(made) > 0 || r.marks.next == nil) {
		r.change(func(*Damage) { r.marks.next = randomBytes(markSize) })
	}
}

// removeBulk leaves to sweep what it cannot remove now.
func (db *DB) removeBulk(files [][]byte) {
	for _, file := range files {
		for _, path := range []string{db.bulkPath(file), db.bulkPath(file) + twinSuffix} {
			if _, err := os.Lstat(path); err == nil && (db.snapshots > 0 || db.Disk.Remove(path) != nil) {
				db.letGo(file)
			}
		}
	}
	if len(files) > 0 {
		db.Disk.SyncDir(db.BulkDir) // since no later run could tell that they are litter
	}
}

// findLitter comes before a run's first commit.
func (db *DB) findLitter() {
	names, _ := bulkNames(db.BulkDir)
	mark := db.damage.storedMark()
	for _, name := range names {
		if file := fileNamed(name); mark != nil && bytes.HasPrefix(file, mark) {
			db.letGo(file)
		}
	}
}

func (db *DB) letGo(files ...[]byte) {
	for _, file := range files {
		db.swept, db.litter[string(file)] = false, true
	}
}

// sweep erases the litter, and sets aside the other files that no row names.
func (db *DB) sweep() {
	if db.swept || db.BulkDir == "" || db.untrimmed || db.snapshots > 0 {
		return
	}
	_, unnamed := sortBulk(db.BulkDir, func(file []byte) (named bool, err error) {
		err = db.use(func() (err error) { named, err = db.names(file); return err })
		return named, err
	})
	var litter [][]byte
	foreign := slices.DeleteFunc(unnamed, func(name string) bool {
		file := fileNamed(name)
		own := db.litter[string(file)]
		if own {
			litter = append(litter, file)
		}
		return own
	})
	clear(db.litter)
	db.swept = moveBulk(db.Disk, db.BulkDir, filepath.Join(db.BulkDir, AsideDir), foreign) == nil
	db.removeBulk(litter)
}
