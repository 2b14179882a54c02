package sqlitekv

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
)

// A bad sector and a card that is being reset fail a read in the same way. So before the store gives
// up what it could not read, it waits and tries all those places again.

// An unread is a place at which a read has failed.
type unread struct {
	path string
	at   int64
	size int
}

// outageLooks gives a disk that is wholly away ten seconds to come back.
const outageLooks = 6

var errRecovered = errors.New("the disk reads again")

// noteUnread returns a sealedFile's hook. Its caller holds db.mu, or is alone.
func (db *DB) noteUnread(path string) func(at int64, size int) {
	return func(at int64, size int) {
		if place := (unread{path, at, size}); !slices.Contains(db.unread, place) {
			db.unread = append(db.unread, place)
		}
	}
}

func (db *DB) reads(place unread) bool {
	file, err := db.Disk.Open(place.path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer file.Close()
	durable.DropCache(file) // which would answer for a disk that is away
	_, err = file.ReadAt(make([]byte, place.size), place.at)
	return err == nil
}

// confirmUnread returns nil if the places that failed are lost for good: they still fail, while the
// main file and the log can each be read elsewhere.
func (db *DB) confirmUnread() error {
	places := db.unread
	db.unread = nil
	if len(places) == 0 {
		return nil
	}
	pause, worked := 100*time.Millisecond, false
	for range outageLooks {
		time.Sleep(pause)
		works := db.diskWorks()
		if slices.ContainsFunc(places, db.reads) {
			return errRecovered
		}
		if works && worked {
			return nil
		}
		pause, worked = 2*time.Second, works
	}
	return &os.PathError{Op: "read", Path: db.path, Err: syscall.EIO}
}

func (db *DB) diskWorks() bool {
	first, last := unread{db.path, 0, pageSize}, unread{db.path, (db.main.count - 1) * pageSize, pageSize}
	return (db.reads(first) || db.reads(last)) && db.logReads()
}

// noteFurtherBadSector does not wait for a disk that has proved to have bad sectors, or each such file would stop the
// device for seconds. That risks no mail: the row stays, and every later read tries its file.
func (db *DB) noteFurtherBadSector(key []byte, err error) {
	if errors.Is(err, syscall.EIO) && len(db.badSectors) > 0 && !db.badSectors[string(key)] && db.expendable(key) && db.diskWorks() {
		db.noteBadSector(err)
	}
}

// logReads reports whether either end of the log can be read. One of a single block may well be lost whole.
func (db *DB) logReads() bool {
	path, length := db.path+LogSuffix, db.logLength.Load()
	return length <= pageSize || db.reads(unread{path, 0, 1}) || db.reads(unread{path, length - 1, 1})
}

// measureLogSurely is logFile.measure, repeated for as long as the disk is recovering.
func (db *DB) measureLogSurely() (wentBack bool, err error) {
	for range mostSalvages {
		db.unread = nil
		if wentBack, err = db.log.measure(); err != nil {
			return false, err
		}
		if err = db.confirmUnread(); err != errRecovered {
			return wentBack, err
		}
	}
	return false, &os.PathError{Op: "read", Path: db.path + LogSuffix, Err: syscall.EIO}
}

// isKnownBad reports whether a bulk file holds a row that is in badSectors.
func (db *DB) isKnownBad(path string) (known bool) {
	db.use(func() error {
		for key := range db.badSectors {
			db.find([]byte(key), func(r row) error { known = known || db.bulkPath(r.file) == path; return nil })
		}
		return nil
	})
	return known
}

// noteBadSector reports whether an error is of a bulk file that the disk would not give. Only wrong bytes show that one will never be read.
func (db *DB) noteBadSector(err error) bool {
	lost, isLost := errors.AsType[*lostValue](err)
	if !isLost || !errors.Is(err, syscall.EIO) {
		return false
	}
	db.badSectors[string(lost.key)] = true
	return true
}
