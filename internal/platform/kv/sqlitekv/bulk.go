package sqlitekv

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// In SQLite a large value would be written twice, and twice more to delete it, which a full disk
// cannot afford. So it goes to a file, under a key of its own that is erased with its row.
// Middling values of one table and one commit, such as a photo's letters, share a file. Those that the
// caller cannot do without stay in their pages, since files may be away.
const (
	leastBulk = 1 << 10
	leastFile = 32 << 10 // less is not worth two more syncs
	mostShare = 4 << 20
)

// A locator is what a row holds of a bulk value.
type locator struct {
	Key          box.Key
	At, Length   int64
	CopyDistance int64 // zero for no second copy; or inTwin; or how much further on it is, in release 2.0.0
}

// A second copy lies at the same place of a second file, so that one lost file costs nothing.
const (
	inTwin     = -1
	twinSuffix = ".copy"
)

// A lostValue is damage that has cost one row's value, and left the pages sound.
type lostValue struct {
	key []byte
	error
}

func (l *lostValue) Unwrap() error { return l.error }

func (db *DB) bulkPath(file []byte) string {
	return filepath.Join(db.BulkDir, hex.EncodeToString(file))
}

// rowsOf leaves every value in its row.
func rowsOf(writes []kv.Write) []row {
	rows := make([]row, len(writes), len(writes)+1)
	for i, w := range writes {
		rows[i] = row{key: w.Key, value: w.Value}
	}
	return rows
}

// fitInPages follows a file that could not be made for want of room. If the disk has bytes to spare, it lacks
// inodes. The values then stay in their rows, since a commit that fails holds up every later one.
func (db *DB) fitInPages(writes []kv.Write) bool {
	need := int64(reserveSize)
	for _, w := range writes {
		need += 4 * int64(len(w.Value)) // a row and its spare, in the log and in the main file
	}
	return db.Disk.Free(db.dir()) >= need
}

// writeBulk turns writes, which are in order, into rows. It returns the files that it has made.
func (db *DB) writeBulk(writes []kv.Write, leaving int64) (rows []row, files [][]byte, err error) {
	rows = rowsOf(writes)
	var groups [][]*row
	var shared []*row
	size := 0
	closeShared := func() {
		if size >= leastFile {
			groups = append(groups, shared)
		}
		shared, size = nil, 0
	}
	for i, w := range writes {
		switch {
		case db.BulkDir == "" || len(w.Value) < leastBulk:
		case len(w.Value) >= leastFile:
			groups = append(groups, []*row{&rows[i]})
		case db.expendable(w.Key) || isIntent(w.Key):
			if size >= mostShare || size > 0 && shared[0].key[0] != w.Key[0] {
				closeShared()
			}
			shared, size = append(shared, &rows[i]), size+len(w.Value)
		}
	}
	closeShared()
	if len(groups) == 0 {
		return rows, nil, nil
	}
	if _, err := os.Stat(db.BulkDir); err != nil {
		var named int64
		if err := db.use(func() (err error) {
			named, err = db.number("SELECT 1 FROM rows WHERE file IS NOT NULL LIMIT 1")
			return err
		}); err != nil {
			return nil, nil, err
		}
		if named > 0 { // an empty one would make their files look lost
			return nil, nil, cmp.Or(db.checkBulkDir(), err)
		}
		if err := durable.EnsureDir(db.Disk, db.BulkDir); err != nil {
			db.Disk.Remove(db.BulkDir) // so that its name is synced at the next try
			return nil, nil, err
		}
	}
	for _, group := range groups {
		file := make([]byte, 12)
		rand.Read(file)
		files = append(files, file)
		contents, paths := db.pack(group, file)
		if err := db.makeWay(int64((len(contents)+pageSize)*len(paths)), leaving); err != nil {
			return nil, files, err
		}
		if err := db.markPending(file); err != nil {
			return nil, files, err
		}
		for _, path := range paths {
			if err := durable.Put(db.Disk, path, contents); err != nil {
				return nil, files, err
			}
		}
	}
	return rows, files, db.Disk.SyncDir(db.BulkDir)
}

// pack returns a file's contents and where they go, and points the rows at them.
func (db *DB) pack(group []*row, file []byte) (contents []byte, paths []string) {
	paths = []string{db.bulkPath(file)}
	var second int64
	if slices.ContainsFunc(group, func(r *row) bool { return !db.expendable(r.key) && !isIntent(r.key) }) {
		paths, second = append(paths, paths[0]+twinSuffix), inTwin
	}
	for _, r := range group {
		where := locator{Key: box.NewKey(), At: int64(len(contents)), Length: int64(len(r.value)), CopyDistance: second}
		contents = where.Key.Seal(contents, r.value, nil)
		r.value, _ = binary.Append(nil, binary.BigEndian, where)
		r.file = file
	}
	return contents, paths
}

// readBulk returns the value of a row that has a file.
func (db *DB) readBulk(r row) ([]byte, error) {
	var where locator
	if _, err := binary.Decode(r.value, binary.BigEndian, &where); err != nil {
		return nil, kv.Damaged(err)
	}
	path, value := db.bulkPath(r.file), make([]byte, where.Length)
	err := db.readBox(path, &where.Key, where.At, value)
	if errors.Is(err, kv.ErrDamaged) && where.CopyDistance != 0 {
		if where.CopyDistance == inTwin {
			first := err
			err = db.readBox(path+twinSuffix, &where.Key, where.At, value)
			if errors.Is(err, kv.ErrDamaged) && isMissing(first) {
				err = first // which may come back whole
			}
		} else {
			err = db.readBox(path, &where.Key, where.At+where.CopyDistance, value)
		}
		db.damage.noteMended()
	}
	if errors.Is(err, kv.ErrDamaged) {
		return nil, &lostValue{bytes.Clone(r.key), err}
	} else if err != nil {
		return nil, err
	}
	return value, nil
}

func (db *DB) readBox(path string, key *box.Key, at int64, value []byte) error {
	file, err := db.Disk.Open(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(db.checkAnchors(), db.checkBulkDir(), kv.Damaged(err))
	} else if err != nil {
		return err
	}
	defer file.Close()
	sealed := sealedFile{File: file, key: key, mended: db.damage.noteMended, failed: db.noteUnread(path)}
	_, err = sealed.read(value, at)
	return err
}

// checkBulkDir keeps a folder that is only away from passing for the loss of all its files. Their keys would go with their rows.
func (db *DB) checkBulkDir() error {
	if _, err := os.Stat(db.BulkDir); err != nil {
		return fmt.Errorf("%v: put that folder back, or make an empty one to give up the mail that it held", err)
	}
	return nil
}

func (db *DB) names(file []byte) (bool, error) {
	found, err := db.number("SELECT 1 FROM rows WHERE file = ? LIMIT 1", file)
	return found == 1, err
}
