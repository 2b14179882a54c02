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
	err = db.read(func() error {
		var behind bool
		if value, behind = db.backlog.Get(key); behind {
			return nil
		}
		var unread error
		err := db.conn.query("SELECT value, file FROM rows WHERE key = ?", func(s *sqlite3.Stmt) bool {
			value = s.ColumnBlob(0, nil)
			if s.ColumnType(1) != sqlite3.NULL {
				value, unread = db.readBulk(row{key, value, s.ColumnRawBlob(1)})
			}
			return false
		}, key)
		return cmp.Or(err, unread)
	})
	if err != nil {
		return nil, err
	}
	return value, nil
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
	var unread error
	err := db.conn.query("SELECT key, value, file FROM rows WHERE key >= ? AND key < ? ORDER BY key", func(s *sqlite3.Stmt) bool {
		key, value := s.ColumnRawBlob(0), s.ColumnRawBlob(1)
		if _, hidden := db.backlog.Get(key); !hidden && s.ColumnType(2) != sqlite3.NULL {
			if value, unread = db.readBulk(row{key, value, s.ColumnRawBlob(2)}); unread != nil {
				return false
			}
		}
		return visit(key, value)
	}, from, limit)
	return cmp.Or(err, unread)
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
		return false, errClosed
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
		return errClosed
	}
	return f()
}

// number runs a query whose result is one number, or zero if it has none.
func (db *DB) number(sql string, arguments ...any) (n int64, err error) {
	err = db.conn.query(sql, func(row *sqlite3.Stmt) bool { n = row.ColumnInt64(0); return false }, arguments...)
	return n, err
}
