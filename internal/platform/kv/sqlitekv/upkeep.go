package sqlitekv

import (
	"cmp"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/durable"
)

const (
	// A checkpoint follows a commit within this time, or at once when the log is this long.
	checkpointAfter = 3 * time.Second
	longLog         = 2 << 20
)

// planUpkeep leaves an idle store with no timer. The caller holds db.writing.
func (db *DB) planUpkeep() {
	if db.upkeep == nil {
		db.upkeep, db.upkeepDue = time.AfterFunc(checkpointAfter, db.keepUp), true
	}
	if db.logged.Load() > longLog {
		db.upkeep.Reset(0)
	} else if !db.upkeepDue {
		db.upkeep.Reset(checkpointAfter)
	}
	db.upkeepDue = true
}

func (db *DB) keepUp() {
	db.writing.Lock()
	defer db.writing.Unlock()
	db.upkeepDue = false
	if db.main == nil || db.readOnly != nil || db.checkAnchors() != nil {
		return
	}
	if db.settle() != nil {
		db.upkeep.Reset(checkpointAfter)
		db.upkeepDue = true
		return
	}
	db.sweep()
	db.restoreReserve()
	db.writeAhead()
}

// Erase returns once nothing that was deleted before can be had from the store's files.
func (db *DB) Erase() error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if db.main == nil {
		return db.whyClosed
	}
	if err := db.settle(); err != nil {
		return err
	}
	if len(db.intents) > 0 {
		return db.full()
	}
	return db.dropDraft()
}

// settle leaves all that the store knows in its main file, and the log empty.
func (db *DB) settle() error {
	if db.readOnly != nil {
		return db.readOnly
	}
	if report, _ := db.damage.unsaved(); report != nil || db.behind() {
		if err := db.commitSomehow(nil); db.main == nil { // otherwise it is tried again with every commit
			return err
		}
	}
	err := db.salvaging(db.checkpoint)
	if durable.Full(err) && db.main != nil {
		err = db.tightly(func() error { return db.salvaging(db.checkpoint) })
	}
	return cmp.Or(err, db.readOnly)
}

// checkpoint empties the log only once its pages are on disk in the main file.
func (db *DB) checkpoint() error {
	if db.main == nil {
		return db.whyClosed
	}
	if db.log.size == 0 {
		err := db.use(func() error {
			if err := db.main.keepPages(db.main.count); err != nil {
				return err
			}
			return db.main.ages.savePages(db.main.length)
		})
		if err != nil {
			return err
		}
		if db.logLength.Load() == 0 && db.main.ages.logged == 0 {
			return nil
		}
		db.untrimmed = db.untrimmed || db.logLength.Load() > db.logToKeep()
		return db.trimLog()
	}
	run := func(mode sqlite3.CheckpointMode) error {
		return db.use(func() error {
			_, _, err := db.conn.sql.WALCheckpoint("main", mode)
			if err == nil {
				// Cached pages still have what writePage has cleared, and would bring it back to the log.
				err = db.conn.sql.ReleaseMemory()
			}
			return db.conn.explain(err)
		})
	}
	err := run(sqlite3.CHECKPOINT_PASSIVE)
	if err == nil {
		err = db.main.sync()
	}
	if err == nil {
		err = run(sqlite3.CHECKPOINT_TRUNCATE)
	}
	if err != nil {
		return db.rollBack(err) // so that the next try writes every page again
	}
	db.logged.Store(0)
	db.untrimmed = true
	return db.trimLog()
}
