package sqlitekv

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A bulk file that no row names may be litter, or may belong to another main file that has had this one's place. The
// store erases it only if this run has let go of it, or if a commit that makes or deletes it never ended. An empty file
// with this suffix lies beside it until then.
const pendingSuffix = ".pending"

func (db *DB) markPending(file []byte) error {
	mark, err := db.Disk.Open(db.bulkPath(file)+pendingSuffix, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return mark.Close()
}

func (db *DB) endPending(files ...[]byte) {
	for _, file := range files {
		db.Disk.Remove(db.bulkPath(file) + pendingSuffix)
	}
}

// removeBulk leaves to sweep what it cannot remove now.
func (db *DB) removeBulk(files [][]byte) {
	for _, file := range files {
		for _, path := range []string{db.bulkPath(file), db.bulkPath(file) + twinSuffix, db.bulkPath(file) + pendingSuffix} {
			if _, err := os.Lstat(path); err == nil && (db.snapshots > 0 || db.Disk.Remove(path) != nil) {
				db.letGo(file)
			}
		}
	}
	if len(files) > 0 {
		db.Disk.SyncDir(db.BulkDir) // since no later run could tell that they are litter
	}
}

func (db *DB) findLitter() {
	entries, _ := os.ReadDir(db.BulkDir)
	for _, entry := range entries {
		if name, pending := strings.CutSuffix(entry.Name(), pendingSuffix); pending {
			db.letGo(fileNamed(name))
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
	pending := db.litter
	db.litter = make(map[string]bool)
	db.swept = moveBulk(db.Disk, db.BulkDir, filepath.Join(db.BulkDir, AsideDir), foreign) == nil
	db.removeBulk(litter)
	for file := range pending {
		db.endPending([]byte(file))
	}
}
