package sqlitekv

import (
	"bytes"
	"errors"
	"os"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/kv"
)

// resealedKey names the row that says under which key all pages were last written.
var resealedKey = append(bytes.Clone(ownKeys), "resealed"...)

func (db *DB) firstKey() *box.Key {
	if len(db.FormerKeys) > 0 {
		return &db.FormerKeys[0]
	}
	return &db.Key
}

// UseKeys replaces Key and FormerKeys. It needs no room, and holds for all that is written from now on.
func (db *DB) UseKeys(key box.Key, former []box.Key) {
	db.writing.Lock()
	defer db.writing.Unlock()
	db.awaitSnapshots() // whose readers know only the keys of their time
	db.mu.Lock()
	defer db.mu.Unlock()
	db.Key, db.FormerKeys = key, former
}

// Reseal returns nil once no former key opens any page. That takes the room for a second main file.
func (db *DB) Reseal() error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if len(db.FormerKeys) == 0 {
		return nil
	}
	db.awaitSnapshots()
	name, done := box.Derive(db.Key[:], "key name"), false
	err := db.salvaging(func() error {
		return db.use(func() error {
			stored, err := db.get(resealedKey)
			done = bytes.Equal(stored, name[:])
			return err
		})
	})
	if err != nil || done {
		return err
	}
	defer db.dropDraft()
	if err := db.settle(); err != nil {
		return err
	}
	if err := db.salvaging(db.draftResealed); err != nil {
		return err
	}
	if err := db.adoptResealed(); err != nil {
		return err
	}
	defer db.planUpkeep()
	return db.commitSomehow([]kv.Write{{Key: resealedKey, Value: name[:]}})
}

// draftResealed is for a store whose log is empty.
func (db *DB) draftResealed() error {
	if db.Disk.Free(db.dir()) < db.main.count*pageSize {
		return db.full()
	}
	file, err := db.Disk.Open(db.draftPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	draft, page := sealedFile{File: file, key: &db.Key, kind: db.main.kind}, make([]byte, pageRoom)
	for number := range writtenPages(db.main.count) {
		var age uint32
		err := db.use(func() (err error) {
			if age, err = db.main.readAnyAge(number, page); err != nil {
				return err
			}
			return db.main.ages.check(number, age)
		})
		if err == nil {
			err = draft.write(page, (number-1)*pageSize, age)
		}
		if err != nil {
			return err
		}
	}
	return file.Sync()
}

// adoptResealed leaves the store closed if a later start might find another file than its commits would go to.
func (db *DB) adoptResealed() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if err := db.checkAnchors(); err != nil {
		return err
	}
	db.closeFiles()
	unmoved := db.forgetAges() // whose marks are of the old pages
	if unmoved == nil {
		unmoved = db.Disk.Rename(db.draftPath(), db.path)
	}
	err := db.Disk.SyncDir(db.dir())
	if err == nil {
		err = db.open()
	}
	if err != nil {
		db.closeFiles()
		db.whyClosed = kv.Damaged(errors.Join(err, ErrRestart))
		return db.whyClosed
	}
	return unmoved
}
