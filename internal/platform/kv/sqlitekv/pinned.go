package sqlitekv

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"tideline.example/driftwood/internal/platform/durable"
)

// A full btrfs disk takes no rename, and overwrites only the blocks of files that are pinned. So a reserve in a file of
// its own is of no use there. The store pins its files instead, and keeps the room for deleting within them, as zeros.

// pagesAhead is that room in the main file. The log has reserveSize.
const pagesAhead = workingRoom / pageSize

// leastPinned is a whole block. Btrfs keeps a shorter file among its own records, and never overwrites those.
const leastPinned = pageSize

// pinFiles comes before they are opened. If it fails, the store goes on with a reserve.
func (db *DB) pinFiles() {
	pinner, can := db.Disk.(durable.Pinner)
	_, missing := os.Stat(db.path)
	db.pinned.Store(can && db.ReservePath != "" && missing == nil && pinner.Copies(db.dir()) &&
		db.pin(pinner, db.path) && db.pin(pinner, db.path+LogSuffix) && (db.AgesPath == "" || db.pin(pinner, db.AgesPath)))
}

// pin puts a pinned copy in the place of a file that is not pinned, or is missing.
func (db *DB) pin(pinner durable.Pinner, path string) bool {
	if pinner.Pin(path) {
		return true
	}
	draft, err := db.Disk.Open(db.draftPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return false
	}
	copied := pinner.Pin(db.draftPath()) && db.copyFile(draft, path) == nil
	if draft.Close() != nil || !copied || db.Disk.Rename(db.draftPath(), path) != nil {
		db.dropDraft()
		return false
	}
	return true
}

func (db *DB) copyFile(to durable.File, path string) error {
	if path == db.AgesPath {
		if err := fillWithZeros(to, 0, leastPinned); err != nil {
			return err
		}
	}
	from, err := db.Disk.Open(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return to.Sync()
	} else if err != nil {
		return err
	}
	defer from.Close()
	info, err := from.Stat()
	if err != nil {
		return err
	}
	if db.Disk.Free(db.dir()) < info.Size()+2*reserveSize {
		return db.full()
	}
	_, err = io.CopyN(io.NewOffsetWriter(to, 0), io.NewSectionReader(from, 0, info.Size()), info.Size())
	return errors.Join(err, to.Sync())
}

// hasReserve reports whether the store keeps its room in the reserve's file.
func (db *DB) hasReserve() bool { return db.ReservePath != "" && !db.pinned.Load() }

// writeAhead is restoreReserve for pinned files. It leaves alone a store that an earlier release may yet use.
func (db *DB) writeAhead() {
	if !db.pinned.Load() || db.main == nil || db.readOnly != nil || db.storedFormat != formatChecksum || db.log.copying {
		return
	}
	if db.reserveOnDisk() > 0 {
		db.Disk.Remove(db.ReservePath)
	}
	if have := max(db.logLength.Load(), db.log.written); have < reserveSize && fillWithZeros(db.log, have, reserveSize) == nil {
		db.logLength.Store(reserveSize)
		db.log.Sync()
	}
	if length := db.main.count + pagesAhead; db.main.length < length && db.main.ages.lengthen(length) == nil && db.main.lengthen(length) == nil {
		db.main.Sync()
	}
}
