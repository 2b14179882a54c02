package sqlitekv

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// A row is a write as SQLite gets it. If it has a file, its value says where in that the real one is.
type row struct{ key, value, file []byte }

// Commit implements kv.Backend.
func (db *DB) Commit(writes []kv.Write) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if err := db.becomeWritable(); err != nil {
		return err
	}
	defer db.planUpkeep()
	err := db.commitSomehow(kv.Sorted(writes))
	if err != nil && db.main != nil {
		return cmp.Or(db.checkAnchors(), err)
	}
	return err
}

// commitSomehow takes the slower ways only on a full disk.
func (db *DB) commitSomehow(writes []kv.Write) error {
	err := db.drain(false)
	if err == nil {
		err = db.commitWhole(writes, false)
	}
	if !durable.Full(err) || db.main == nil {
		return err
	}
	return db.tightly(func() error {
		err := db.drain(true)
		if err == nil {
			err = db.commitWhole(writes, true)
		}
		if durable.Full(err) && db.main != nil && len(writes) > 0 {
			err = db.commitInSteps(writes)
		}
		if err == nil {
			db.checkpoint() // so that the reserve gets all of its room back at once
		}
		return err
	})
}

// commitWhole is one transaction. If room is tight it has the log to itself.
func (db *DB) commitWhole(writes []kv.Write, tight bool) error {
	if tight {
		if err := db.salvaging(db.checkpoint); err != nil {
			return err
		}
	}
	return db.salvaging(func() error { return db.commitWrites(writes, workingRoom) })
}

// commitWrites fails if it would grow the store and leave less than some room.
func (db *DB) commitWrites(writes []kv.Write, leaving int64) error {
	if db.main == nil {
		return db.whyClosed
	}
	if db.readOnly != nil { // a salvage has just left it in memory
		return db.readOnly
	}
	if err := db.trimLog(); err != nil { // before there are files that a failure would leave
		return err
	}
	rows, made, err := db.writeBulk(writes, leaving)
	if durable.Full(err) && db.fitInPages(writes) {
		db.removeBulk(made)
		rows, made, err = rowsOf(writes), nil, nil
	}
	if err == nil {
		err = db.commit(rows, leaving)
	}
	if err != nil && !db.untrimmed {
		db.removeBulk(made)
		db.takeBack()
	} else if err != nil {
		db.letGo(made...) // the commit may yet be found on the disk, with rows that name them
	} else {
		db.endPending(made...)
	}
	return err
}

// commit returns once the rows are on disk. If it fails, the store is as it was.
func (db *DB) commit(rows []row, leaving int64) error {
	if err := db.trimLog(); err != nil {
		return err
	}
	db.main.saveCorrection()
	report, version := db.damage.unsaved()
	if report != nil {
		rows = append(rows, row{key: damageKey, value: report})
	}
	var unnamed [][]byte
	err := db.use(func() (err error) {
		if unnamed, err = db.apply(rows, leaving); err != nil {
			return err
		}
		return db.log.flush()
	})
	if len(unnamed) > 0 {
		db.Disk.SyncDir(db.BulkDir) // for their marks
	}
	if err == nil {
		err = db.log.Sync()
	}
	if err != nil {
		return db.rollBack(err)
	}
	db.log.synced, db.storedFormat = db.log.size, db.format
	db.logged.Store(db.log.size)
	if db.log.age > 0 { // the list cannot name a log that release 2.0.0 began
		db.main.ages.noteLogged(db.log.size)
	}
	db.damage.saved(version)
	db.removeBulk(unnamed)
	return db.checkAnchors()
}

// rollBack goes back to the last commit that was synced. After a failed sync the kernel may keep
// the frames readable and never write them, so nothing may be built on them.
func (db *DB) rollBack(cause error) error {
	db.mu.Lock()
	err := db.reconnect()
	db.mu.Unlock()
	db.untrimmed = true
	db.trimLog()
	return errors.Join(cause, err)
}

func (db *DB) trimLog() error {
	if !db.untrimmed {
		return nil
	}
	err := db.log.trim(db.logToKeep)
	if durable.Full(err) && db.makeWay(0, 0) == nil { // the ages may need their first block
		err = db.log.trim(db.logToKeep)
	}
	db.untrimmed = err != nil
	return err
}

// apply runs one transaction, and returns the bulk files that it has left without a row.
func (db *DB) apply(rows []row, leaving int64) (unnamed [][]byte, err error) {
	if err := db.conn.run("BEGIN"); err != nil {
		return nil, err
	}
	if db.format != db.storedFormat {
		if err := db.conn.explain(db.conn.sql.Exec(fmt.Sprint("PRAGMA user_version = ", db.format))); err != nil {
			return nil, err
		}
	}
	left := make(map[string]bool)
	for _, r := range rows {
		if err := db.lend(); err != nil {
			return nil, err
		}
		file, err := db.set(r)
		if err != nil {
			return nil, err
		}
		if file != nil {
			left[string(file)] = true
		}
	}
	for file := range left {
		if err := db.lend(); err != nil {
			return nil, err
		}
		named, err := db.names([]byte(file))
		if err != nil {
			return nil, err
		}
		if !named {
			unnamed = append(unnamed, []byte(file))
			db.markPending([]byte(file)) // which may fail, since a full disk must allow deleting
		}
	}
	if err := db.takePages(leaving); err != nil {
		return nil, err
	}
	return unnamed, db.conn.run("COMMIT")
}

// set writes or deletes a row and its spare, and returns the file that it named before.
func (db *DB) set(r row) (oldFile []byte, err error) {
	var id int64
	db.conn.recent.forget(r.key)
	value := stored(r, db.format)
	err = db.conn.query("SELECT id, file FROM rows WHERE key = ?", func(old *sqlite3.Stmt) bool {
		id, oldFile = old.ColumnInt64(0), old.ColumnBlob(1, nil)
		return false
	}, r.key)
	switch {
	case err != nil, id == 0 && r.value == nil:
		return nil, err
	case r.value == nil:
		if err := db.conn.run("DELETE FROM rows WHERE id = ?", id); err != nil {
			return nil, err
		}
		return oldFile, db.conn.run("DELETE FROM spares WHERE id = ?", id)
	case id == 0:
		err = db.conn.run("INSERT INTO rows (key, value, file) VALUES (?, ?, ?)", r.key, value, r.file)
		id = db.conn.sql.LastInsertRowID()
	default:
		err = db.conn.run("UPDATE rows SET value = ?, file = ? WHERE id = ?", value, r.file, id)
	}
	if err != nil || db.expendable(r.key) {
		return oldFile, err
	}
	return oldFile, db.conn.run(`INSERT INTO spares VALUES (?, ?, ?, ?)
		ON CONFLICT (id) DO UPDATE SET key = excluded.key, value = excluded.value, file = excluded.file`, id, r.key, value, r.file)
}

func (db *DB) expendable(key []byte) bool {
	return string(key) < string(ownKeys) && db.Expendable != nil && db.Expendable(key)
}
