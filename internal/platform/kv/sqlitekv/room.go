package sqlitekv

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"tideline.example/driftwood/internal/platform/kv"
)

// A full disk must never keep a store from deleting, though that too takes room at first. So:
//
//   - A commit takes the room for its new pages in the main file, and so the log can always be emptied.
//   - A file holds a reserve, and the room for what has been promised. It is given up when a write needs it.
//   - No commit grows the store into the last of that room.
//   - A commit whose log does not fit is applied in steps (backlog.go).
const (
	reserveSize = 1 << 20
	// Room does not count this much, which is for writes that cannot wait, such as acks.
	unpromised = 512 << 10
	// This much is for the log alone.
	workingRoom = 256 << 10
)

var _ kv.Holder = (*DB)(nil)

type reserve struct {
	mu       sync.Mutex // taken last
	givenUp  bool       // a commit is using its room
	size     int64
	promised int64
}

func (db *DB) dir() string { return filepath.Dir(db.path) }

func (db *DB) reserveOnDisk() int64 {
	info, err := os.Stat(db.ReservePath)
	if err != nil {
		return 0
	}
	return info.Size()
}

// within is the room that the store could have, by giving up its reserve and emptying its log.
func (db *DB) within() int64 { return db.Disk.Free(db.dir()) + db.reserveOnDisk() + db.logged.Load() }

// Room implements kv.Backend.
func (db *DB) Room() int64 { return max(db.within()-unpromised-db.backlogCost.Load(), 0) }

// mayGrow refuses a growth that would leave less than some room.
func (db *DB) mayGrow(bytes, leaving int64) error {
	if db.within()-bytes < leaving {
		return db.full()
	}
	return nil
}

func (db *DB) full() error { return &fs.PathError{Op: "write", Path: db.path, Err: syscall.ENOSPC} }

// Cost implements kv.Holder. A small row may be kept twice, is in an index, and leaves gaps in its pages.
func (db *DB) Cost(w kv.Write) int64 {
	switch size := int64(len(w.Key) + len(w.Value)); {
	case w.Value == nil:
		return 0
	case len(w.Value) < leastFile || db.BulkDir == "":
		return 3*size + 128
	case db.expendable(w.Key):
		return size + pageSize
	default:
		return 2 * (size + pageSize)
	}
}

// Hold implements kv.Holder.
func (db *DB) Hold(bytes int64) bool {
	if db.ReservePath == "" {
		return true
	}
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	db.reserve.promised = bytes
	need := unpromised + bytes + db.backlogCost.Load() - db.logged.Load()
	if db.reserve.givenUp {
		return db.Room() >= bytes
	}
	if db.reserve.size < need {
		db.resizeReserve(need + workingRoom) // some more, so that not every message has to
	}
	return db.reserve.size >= need
}

// resizeReserve comes as near to a size as the disk allows. The caller holds db.reserve.mu.
func (db *DB) resizeReserve(size int64) {
	if db.ReservePath == "" {
		return
	}
	have := db.reserveOnDisk()
	defer func() { db.reserve.size = have }()
	if size = min(size, have+db.Disk.Free(db.dir())); size == have {
		return
	}
	if _, err := os.Stat(db.path); err != nil {
		return // the folder has been wiped
	}
	file, err := db.Disk.Open(db.ReservePath, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return
	}
	if size < have {
		file.Truncate(size)
	} else {
		fillWithZeros(file, have, size)
	}
	file.Close()
	have = db.reserveOnDisk()
}

func (db *DB) restoreReserve() {
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	db.reserve.givenUp = false
	db.resizeReserve(max(reserveSize, unpromised+db.reserve.promised+db.backlogCost.Load()))
}

// withReserve runs f while the reserve's room is free. The caller holds db.writing.
func (db *DB) withReserve(f func() error) error {
	db.reserve.mu.Lock()
	db.reserve.givenUp = true
	if db.ReservePath != "" {
		db.Disk.Remove(db.ReservePath)
	}
	db.reserve.mu.Unlock()
	defer db.restoreReserve()
	return f()
}

// takePages takes the main file's room for the transaction that is under way.
func (db *DB) takePages(leaving int64) error {
	count, err := db.number("PRAGMA page_count")
	if err != nil || count <= db.main.length {
		return err
	}
	unsynced := db.log.size - db.log.synced // which comes back as the rest of the log does
	if err := db.mayGrow((count-db.main.length)*pageSize-unsynced, leaving); err != nil {
		return err
	}
	return db.main.lengthen(count)
}

// fillWithZeros writes them, since a file that is only declared longer takes no room.
func fillWithZeros(file io.WriterAt, from, until int64) error {
	zeros := make([]byte, min(until-from, 64<<10))
	for ; from < until; from += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), until-from)], from); err != nil {
			return err
		}
	}
	return nil
}
