package sqlitekv

import (
	"bytes"
	"cmp"
	"errors"
	"runtime"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/kv"
)

var ownKeys = []byte("\xff\xff\xff")

// Get implements kv.Backend.
func (db *DB) Get(key []byte) (value []byte, err error) {
	err = db.read(func() (err error) { value, err = db.get(key); return err })
	if err != nil {
		return nil, err
	}
	return value, nil
}

func (db *DB) get(key []byte) ([]byte, error) {
	value, behind := db.backlog.Get(key)
	if behind {
		return value, nil
	}
	if value, known := db.conn.recent.get(key); known {
		return value, nil
	}
	inPages := true // a file may go away, or come back
	err := db.find(key, func(r row) (err error) {
		if inPages = r.file == nil; inPages {
			r.value = bytes.Clone(r.value)
		}
		value, err = db.valueOf(r)
		return err
	})
	if err == nil && inPages {
		db.conn.recent.keep(key, value)
	}
	return value, err
}

// Scan implements kv.Backend.
func (db *DB) Scan(from, limit []byte, visit func(key, value []byte) bool) error {
	if limit == nil || bytes.Compare(limit, ownKeys) > 0 {
		limit = ownKeys
	}
	next := append([]byte{}, from...) // where to go on after a salvage
	return db.read(func() error {
		return kv.Source(db.scanPages).Under(db.backlog.Scan)(bytes.Clone(next), limit, func(key, value []byte) bool {
			next = append(append(next[:0], key...), 0)
			return visit(key, value)
		})
	})
}

// scanPages leaves out the values that the backlog hides, which may be lost.
func (db *DB) scanPages(from, limit []byte, visit func(key, value []byte) bool) error {
	return db.eachRow(selectRows+"listed.key >= ? AND listed.key < ? ORDER BY listed.key", func(r row) (more bool, err error) {
		if _, hidden := db.backlog.Get(r.key); hidden {
			return visit(r.key, r.value), nil
		}
		value, err := db.valueOf(r)
		if err != nil || (value == nil && r.file != nil) {
			return true, err
		}
		return visit(r.key, value), nil
	}, from, limit)
}

// selectRows gives each row beside the key under which the index lists it. Ids are used again, so in a
// copy of a running store the index may lead to another row.
const selectRows = `SELECT found.key, found.value, found.file, listed.key
	FROM rows AS listed LEFT JOIN rows AS found ON found.id = listed.id WHERE `

var errMisplaced = errors.New("the index leads to another row")

// eachRow runs a statement that starts with selectRows. Visit must not keep the row.
func (db *DB) eachRow(sql string, visit func(row) (more bool, err error), arguments ...any) error {
	var stopped error
	err := db.conn.query(sql, func(s *sqlite3.Stmt) (more bool) {
		var r row
		r, stopped = rowOf(s)
		if stopped == nil && !bytes.Equal(r.key, s.ColumnRawBlob(3)) {
			stopped = kv.Damaged(errMisplaced)
		}
		if stopped == nil {
			more, stopped = visit(r)
		}
		return more && stopped == nil
	}, arguments...)
	return cmp.Or(err, stopped)
}

// find visits the row with a key, if there is one.
func (db *DB) find(key []byte, visit func(row) error) error {
	return db.eachRow(selectRows+"listed.key = ?", func(r row) (bool, error) { return false, visit(r) }, key)
}

// read runs f on the connection, and again after a salvage if it meets damage.
func (db *DB) read(f func() error) error {
	borrowed, err := db.tryRead(f)
	if err == nil || !borrowed && !errors.Is(err, kv.ErrDamaged) {
		return err
	}
	db.writing.Lock()
	defer db.writing.Unlock()
	return db.salvaging(func() error { return db.use(f) })
}

// tryRead may run in the middle of a commit. It can then fail for that commit's reasons, such as a full
// disk, and SQLite may roll the transaction back. So the commit fails too, and the read is tried after it.
func (db *DB) tryRead(f func() error) (borrowed bool, err error) {
	db.readers.Add(1)
	db.mu.Lock()
	defer db.mu.Unlock()
	db.readers.Add(-1)
	if db.conn == nil {
		return false, db.whyClosed
	}
	err = f()
	if db.lent {
		db.spoiled = cmp.Or(db.spoiled, err)
	}
	return db.lent, err
}

// lend lets in those who wait to read, so that the loop does not stand still for a whole commit. They see
// some of its rows, which package kv hides behind its own copies until the commit is over.
func (db *DB) lend() error {
	if db.readers.Load() == 0 {
		return nil
	}
	db.lent, db.spoiled = true, nil
	db.mu.Unlock()
	runtime.Gosched()
	db.mu.Lock()
	db.lent = false
	return db.spoiled
}

func (db *DB) use(f func() error) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.conn == nil {
		return db.whyClosed
	}
	return f()
}

// number runs a query whose result is one number, or zero if it has none.
func (db *DB) number(sql string, arguments ...any) (n int64, err error) {
	err = db.conn.query(sql, func(row *sqlite3.Stmt) bool { n = row.ColumnInt64(0); return false }, arguments...)
	return n, err
}
