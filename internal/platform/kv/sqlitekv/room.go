package sqlitekv

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// A full disk must never keep a store from deleting, though that too takes room at first. So:
//
//   - A commit takes the room for its new pages in the main file, and so the log can always be emptied.
//   - A file holds a reserve, and the room for what has been promised. Another program would take any that
//     is given back, so on a full disk that file becomes the log, which is then overwritten and not cut.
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
	released bool       // to the file system
	promised int64
}

func (db *DB) dir() string { return filepath.Dir(db.path) }

func (db *DB) reserveOnDisk() int64 {
	info, err := durable.Stat(db.ReservePath)
	if err != nil {
		return 0
	}
	return info.Size()
}

// own is the room that the store holds beyond its rows: the reserve and the log. A pinned log's is only for deleting.
func (db *DB) own() int64 {
	if db.pinned.Load() {
		return 0
	}
	return db.reserveOnDisk() + db.logLength.Load()
}

// within is the room that the store could have.
func (db *DB) within() int64 { return db.Disk.Free(db.dir()) + db.own() }

// Room implements kv.Backend.
func (db *DB) Room() int64 { return max(db.within()-unpromised-db.backlogCost.Load(), 0) }

// Shortfall is the free space that the store needs before it has any Room, if the disk has no other.
func (db *DB) Shortfall() int64 { return max(unpromised-db.own(), 0) }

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
	if _, gone := durable.Stat(db.path); gone != nil || !db.hasReserve() {
		return true // the commit finds out, where a refusal would pass for a full disk
	}
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	db.reserve.promised = bytes
	need := unpromised + bytes + db.backlogCost.Load()
	if db.reserve.givenUp {
		return db.Room() >= bytes
	}
	log := db.logLength.Load() // read once: if it is cut meanwhile, the reserve takes its room
	if db.reserveOnDisk()+log < need {
		db.resizeReserve(need + workingRoom - log) // some more, so that not every message has to
	}
	return db.reserveOnDisk()+log >= need
}

// resizeReserve comes as near to a size as the disk allows. The caller holds db.reserve.mu.
func (db *DB) resizeReserve(size int64) {
	if !db.hasReserve() {
		return
	}
	have := db.reserveOnDisk()
	if size = min(size, have+db.Disk.Free(db.dir())); size == have {
		return
	}
	if _, err := durable.Stat(db.path); err != nil {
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
	// Room that is held for a commit goes with that commit, but the room for deleting must outlast a power cut.
	if have < min(size, reserveSize) && file.Sync() == nil {
		db.Disk.SyncDir(db.dir())
	}
	file.Close()
}

// dueReserve is for a caller that holds db.reserve.mu.
func (db *DB) dueReserve() int64 {
	return max(reserveSize, unpromised+db.reserve.promised+db.backlogCost.Load())
}

func (db *DB) restoreReserve() {
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	db.reserve.givenUp, db.reserve.released = false, false
	db.topUp()
}

// topUp is for a caller that holds db.reserve.mu. It returns how much of what is due the file lacks. While
// room is short, the log's counts too.
func (db *DB) topUp() (lacking int64) {
	due := db.dueReserve()
	size := due
	if db.Disk.Free(db.dir()) < due {
		size = max(due-db.logLength.Load(), min(due, db.reserveOnDisk()))
	}
	db.resizeReserve(size)
	return max(due-db.reserveOnDisk(), 0)
}

// takeBack follows at once on freeing room that may have been promised.
func (db *DB) takeBack() (lacking int64) {
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	if db.reserve.released {
		return 0
	}
	return db.topUp()
}

// logToKeep is how much of the log's file must stay when it is emptied.
func (db *DB) logToKeep() int64 {
	// Half a log of release 2.0.0 has no age by which it could be told from a whole one.
	if db.ReservePath == "" || db.log.copying || db.log.headed && db.log.age == 0 {
		return 0
	}
	if db.pinned.Load() {
		return reserveSize
	}
	if durable.GrowingIsDear {
		return max(db.takeBack(), workingRoom)
	}
	return db.takeBack()
}

func (db *DB) giveUpReserve(release bool) {
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	db.reserve.givenUp, db.reserve.released = true, release
}

// tightly runs f with the reserve's room in the log. The caller holds db.writing.
func (db *DB) tightly(f func() error) error {
	if !db.hasReserve() || db.log.copying {
		return db.withReserve(f)
	}
	db.giveUpReserve(false)
	err := db.salvaging(db.checkpoint)
	if durable.Full(err) && db.main != nil && db.makeWay(0, 0) == nil { // the ages may need another block
		err = db.salvaging(db.checkpoint)
	}
	if err == nil && db.readOnly == nil {
		err = db.use(db.reserveAsLog)
	}
	ready := err == nil
	if ready {
		err = f()
	}
	db.restoreReserve()
	if durable.Full(err) && db.main != nil && (!ready || db.log.copying) {
		return db.withReserve(f)
	}
	return err
}

// reserveAsLog is for an empty log. The longer of the two files serves.
func (db *DB) reserveAsLog() error {
	if db.reserveOnDisk() <= db.logLength.Load() || db.log.size > 0 {
		return nil
	}
	path := db.path + LogSuffix
	db.log.Close() // Windows replaces no open file
	renamed := db.Disk.Rename(db.ReservePath, path)
	file, err := db.Disk.Open(path, os.O_RDWR)
	if err == nil {
		db.log.File = file
		db.anchors[1], err = durable.NewAnchor(path)
	}
	if err == nil {
		err = db.log.measureFile()
	}
	if err == nil {
		err = db.Disk.SyncDir(db.dir())
	}
	if err != nil {
		db.closeFiles() // a commit might go to a file that no later start finds
		return kv.Damaged(err)
	}
	db.takeBack()
	return renamed
}

// withReserve runs f while all of the reserve's room is free. That is for a second copy of the store, and
// for a file system that never writes in place. The caller holds db.writing.
func (db *DB) withReserve(f func() error) error {
	db.giveUpReserve(true)
	if db.ReservePath != "" {
		db.Disk.Remove(db.ReservePath)
	}
	if db.log != nil && db.log.copying {
		db.log.shorten(0)
	}
	defer db.restoreReserve()
	return f()
}

// makeWay frees the room for a growth that follows at once, unless that would leave less than some.
func (db *DB) makeWay(bytes, leaving int64) error {
	if err := db.mayGrow(bytes, leaving); err != nil {
		return err
	}
	const rounding = 2 * pageSize
	lacking := bytes + rounding - db.Disk.Free(db.dir())
	if lacking <= 0 {
		return nil
	}
	db.reserve.mu.Lock()
	defer db.reserve.mu.Unlock()
	held := db.reserveOnDisk()
	db.resizeReserve(max(held-lacking, 0))
	if lacking > held {
		db.log.shorten(max(db.logLength.Load()-(lacking-held), leaving))
	}
	return nil
}

// takePages takes the room that a checkpoint will need for the transaction that is under way.
func (db *DB) takePages(leaving int64) error {
	count, err := db.number("PRAGMA page_count")
	if err == nil && count > db.main.length {
		var unused int64 // which the commit cuts off
		unused, err = db.number("PRAGMA freelist_count")
		count -= unused
	}
	count = max(count, db.main.length)
	growth := (count-db.main.length)*pageSize + db.main.ages.lacks(count)
	if err != nil || growth == 0 {
		return err
	}
	if count == db.main.length {
		leaving = 0 // a store of release 2.0.0 has no ages yet, and must still delete
	}
	if err := db.makeWay(growth, leaving); err != nil {
		return err
	}
	if err := db.main.ages.lengthen(count); err != nil {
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
