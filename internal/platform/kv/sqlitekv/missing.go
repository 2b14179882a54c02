package sqlitekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"tideline.example/driftwood/internal/platform/kv"
)

// A bulk file that is missing, unreadable or cut short may only be away, or on its way back, and its row has the only key
// to it. So a row that the caller can do without reads as absent and is reported as lost, but stays until it is deleted.
// Reading any other fails, until the file is back or the user gives it up.

// LostMark is the file in BulkDir by which a user says that the missing files will not come back. It holds for one salvage.
const LostMark = "lost"

func (db *DB) lostMarkPath() string { return filepath.Join(db.BulkDir, LostMark) }

func (db *DB) isGivingUp() bool {
	_, err := os.Lstat(db.lostMarkPath())
	return db.BulkDir != "" && err == nil
}

func (db *DB) endGivingUp() error {
	if !db.isGivingUp() {
		return nil
	}
	return errors.Join(db.Disk.Remove(db.lostMarkPath()), db.Disk.SyncDir(db.BulkDir))
}

func isMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) }

// isAway reports whether an error of readBulk concerns a row that reads as absent.
func (db *DB) isAway(err error) bool {
	lost, isLost := errors.AsType[*lostValue](err)
	if !isLost || !isMissing(err) && !(errors.Is(err, syscall.EIO) && db.badSectors[string(lost.key)]) {
		return false
	}
	return db.expendable(lost.key) || (db.MayBeAway != nil && db.MayBeAway(lost.key))
}

// valueOf returns a row's value, from its file if it has one. It is nil while that file is away.
func (db *DB) valueOf(r row) ([]byte, error) {
	if r.file == nil {
		return r.value, nil
	}
	value, err := db.readBulk(r)
	db.noteFurtherBadSector(r.key, err)
	if db.isAway(err) {
		db.damage.noteAway(bytes.Clone(r.key))
		return nil, nil
	}
	if errors.Is(err, kv.ErrDamaged) && isMissing(err) && !db.isGivingUp() {
		return nil, fmt.Errorf("%v: put back the files of %s or, to give up what they held, make the empty file %s", err, db.BulkDir, db.lostMarkPath())
	}
	return value, err
}

// visitReported calls visit for each row with a file that is reported as lost and is still there, with
// the outcome of reading that file. The caller holds db.mu, or is alone.
func (db *DB) visitReported(visit func(key []byte, unread error)) {
	for _, key := range db.Damage().Lost {
		db.find(key, func(r row) error { // any other damage is dealt with when the row is asked for
			if r.file != nil {
				_, err := db.readBulk(r)
				visit(key, err)
			}
			return nil
		})
	}
}

// noteReturned takes the rows whose files are back out of the report.
func (db *DB) noteReturned() {
	db.visitReported(func(key []byte, unread error) {
		if unread == nil {
			db.damage.noteFound(key)
		}
	})
}

// ForgetDamage takes all that is gone for good out of the report. Rows that are only away stay in it, so that
// the user can still tell what to delete, or whose files to put back.
func (db *DB) ForgetDamage() {
	before := db.Damage()
	away := slices.DeleteFunc(slices.Clone(before.Lost), func(key []byte) bool { return !db.HasRow(key) })
	if len(away) > 0 && len(away) == len(before.Lost) && !before.Unnamed {
		return
	}
	db.damage.change(func(d *Damage) {
		switch {
		case !d.At.Equal(before.At): // more has been found meanwhile
		case len(away) == 0:
			*d = Damage{}
		default:
			d.Lost, d.Unnamed = away, d.Unnamed && len(away) == MostReported
		}
	})
}

// HasRow reports whether the store still has a row, also if the row's file is away. It reads no file.
func (db *DB) HasRow(key []byte) (found bool) {
	db.read(func() error {
		if value, behind := db.backlog.Get(key); behind {
			found = value != nil
			return nil
		}
		return db.find(key, func(row) error { found = true; return nil })
	})
	return found
}
