// Package sqlitekv keeps a device's store, or an enroller's ledger, in SQLite, with every page
// encrypted and authenticated.
//
// A deleted row is overwritten in its page, and the file shrinks. Its last trace is in the
// write-ahead log, which Erase empties, as does the store itself within seconds. Large values lie in
// other files, under keys that only their rows hold (bulk.go). Rows that the caller cannot do
// without are kept twice, so that a damaged page costs none of them (salvage.go). A page from another
// moment is damage too (ages.go, checksum.go). Deleting works on a full disk (room.go), and so does a salvage (inplace.go).
package sqlitekv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// Options may be left zero, for a store in one file that is checked but not secret.
type Options struct {
	Key box.Key
	// FormerKeys, the oldest first, open what was written before Key took their place.
	FormerKeys []box.Key
	Disk       durable.Disk // nil: the real one

	// BulkDir is where large values go. ReservePath is a file that holds room for a full disk.
	// AgesPath is a file by which a page that has gone back is told.
	BulkDir, ReservePath, AgesPath string

	// Expendable reports the rows that the caller can go on without, which are kept once.
	Expendable func(key []byte) bool
	// MayBeAway, if set, reports other rows that the caller can go on without while both their files are missing.
	MayBeAway func(key []byte) bool
	// Repair makes what was salvaged consistent, when damage may have cost other rows. Without
	// it such a store is left as it is, and does not open.
	Repair func(salvaged *DB) error
}

// LogSuffix makes the name of a store's log from its own.
const LogSuffix = "-wal"

// Rows have numbers, so that a spare needs no index, and one commit's rows share a page.
const (
	columns = "(id INTEGER PRIMARY KEY, key BLOB NOT NULL, value BLOB NOT NULL, file BLOB)"
	schema  = `
		PRAGMA journal_mode = OFF;
		PRAGMA auto_vacuum = FULL;
		PRAGMA user_version = 1;
		CREATE TABLE rows ` + columns + `;
		CREATE UNIQUE INDEX keys ON rows (key);
		CREATE INDEX files ON rows (file) WHERE file IS NOT NULL;
		CREATE TABLE spares ` + columns + `;
		PRAGMA journal_mode = WAL;`
)

var settings = fmt.Sprintf(`
	PRAGMA secure_delete = ON;
	PRAGMA wal_autocheckpoint = 0;
	PRAGMA cache_size = 64;
	PRAGMA max_page_count = %d;`, mostPages)

// ErrWentBack reports a store that may lack its last commits. It opens as it once was if its log and its ages are removed.
var ErrWentBack = errors.New("it has gone back to an earlier moment")

// ErrLocked reports a store of which the keys open nothing. It may be whole under another key, so it is left as it is.
var ErrLocked = errors.New("it is under another key, or all of it is spoiled")

var (
	errNewerFormat = errors.New("it was written by a newer version: run that version")
	errClosed      = errors.New("the store is closed")
)

// A DB is a kv.Backend. Keys from "\xff\xff\xff" on are its own. The caller must keep other
// programs from opening it at the same time.
type DB struct {
	path string
	Options
	system fs.FS // for freeMemory

	// writing is held for all of a commit, a checkpoint or a salvage, and is taken first.
	writing   sync.Mutex
	readOnly  error // why, if it is
	anchors   [2]durable.Anchor
	inMemory  bool // the pages are a copy; see memory.go
	sameRows  bool // and no salvage has made it differ from the files
	untrimmed bool // the log's file may be longer than the log
	salvaged  int
	upkeep    *time.Timer
	upkeepDue bool
	swept     bool            // of bulk files that no row names
	litter    map[string]bool // those that this run has let go of
	snapshots int             // being read, so no file may be removed or replaced
	unfrozen  *sync.Cond      // on writing, when a snapshot ends
	logged    atomic.Int64    // the log's size
	logLength atomic.Int64    // and its file's
	wentBack  bool            // the log has lost commits, and Repair has yet to run
	foundLog  uint32          // the age of the commits that the log had at the start, or zero

	format, storedFormat int64 // the one that the next commit writes, and the one on disk

	reserve     reserve
	pinned      atomic.Bool // see pinned.go
	backlogCost atomic.Int64

	// mu is held to use the connection, and never over a sync.
	mu   sync.Mutex
	conn *connection // nil once closed
	main *mainFile
	log  *logFile

	whyClosed error // what a closed store answers; whoever met the cause may have had nobody to tell

	backlog kv.Table // writes that reads must see, and that are not in their pages yet
	intents [][]byte // the rows that hold them meanwhile

	unread     []unread
	badSectors map[string]bool // the keys of rows whose files have failed to be read while the disk worked

	readers atomic.Int32 // that wait for mu
	lent    bool         // a commit has lent the connection to them, in the middle of its transaction
	spoiled error        // what one of them then met

	damage damageRecord
}

var _ kv.Backend = (*DB)(nil)

func newDB(path string, options Options) *DB {
	db := &DB{path: path, Options: options, system: os.DirFS("/"), format: formatPlain, whyClosed: errClosed}
	db.badSectors, db.litter = make(map[string]bool), make(map[string]bool)
	db.unfrozen = sync.NewCond(&db.writing)
	if db.Disk == nil {
		db.Disk = durable.System{}
	}
	return db
}

// needsEveryRow is true if the caller can neither do without a row nor repair a loss. Every row is then kept twice.
func (o *Options) needsEveryRow() bool { return o.Expendable == nil && o.Repair == nil }

// refuseGoingBack comes before anything is written, so that the next start finds the same.
func (db *DB) refuseGoingBack() error {
	if db.wentBack && db.needsEveryRow() {
		return kv.Damaged(ErrWentBack)
	}
	return nil
}

// Create makes a store, whole or not at all, in place of any that is there. If fill is not nil, it
// gives the store its first rows.
func Create(path string, options Options, fill func(*DB) error) error {
	db := newDB(path, options)
	if err := db.draft(db.Disk, fill); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// A log that is left from another store would be taken for this one's.
	if err := durable.Put(db.Disk, path+LogSuffix, nil); err != nil {
		return err
	}
	if err := db.forgetAges(); err != nil {
		return err
	}
	return db.Disk.Rename(db.draftPath(), path)
}

func (db *DB) draftPath() string { return db.path + ".new" }

// dropDraft removes what a salvage has left that was cut short. It is a copy of all the mail.
func (db *DB) dropDraft() error {
	dropped := false
	for _, path := range []string{db.draftPath(), db.draftPath() + LogSuffix} {
		if _, err := os.Lstat(path); err != nil {
			continue
		}
		if err := db.Disk.Remove(path); err != nil {
			return err
		}
		dropped = true
	}
	if !dropped {
		return nil
	}
	return db.Disk.SyncDir(db.dir())
}

// draft builds a store beside this one, and leaves nothing if it fails.
func (db *DB) draft(disk durable.Disk, fill func(*DB) error) (err error) {
	options := db.Options
	options.Disk, options.ReservePath, options.AgesPath = disk, "", ""
	draft := newDB(db.draftPath(), options)
	draft.salvaged = mostSalvages
	_, draft.inMemory = disk.(*memoryDisk)
	if db.format != formatPlain {
		draft.format = formatChecksum
	}
	draft.swept = true // the bulk files are also those of the store that it will replace
	defer func() {
		disk.Remove(draft.path + LogSuffix)
		if err != nil {
			disk.Remove(draft.path)
		}
	}()
	if err := draft.openFiles(os.O_CREATE | os.O_TRUNC); err != nil {
		return err
	}
	if db.main != nil && db.AgesPath != "" {
		draft.main.ages.now = db.main.ages.next() // so that no list from before a salvage can blame its pages
	}
	if draft.conn, err = connect(draft.main, nil, schema); err == nil {
		err = draft.main.Sync()
	}
	if err == nil {
		err = draft.reconnect()
	}
	if err == nil && fill != nil {
		err = fill(draft)
	}
	if err == nil {
		err = draft.Erase()
	}
	return errors.Join(err, draft.Close())
}

// Open opens a store, and salvages it if it must. One on a disk that takes no writes can be read.
func Open(path string, options Options) (*DB, error) {
	db := newDB(path, options)
	db.dropDraft() // Erase tries again
	err := db.open()
	if errors.Is(err, kv.ErrDamaged) && db.main != nil && !errors.Is(err, ErrLocked) {
		_, err = db.salvage(err)
	}
	if err == nil {
		err = db.refuseGoingBack()
	}
	if err == nil && db.wentBack && db.Repair != nil && db.readOnly == nil {
		db.wentBack = false
		err = db.Repair(db)
	}
	db.writing.Lock()
	defer db.writing.Unlock()
	if err != nil {
		db.closeFiles()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !db.wentBack || db.Repair == nil {
		db.main.ages.noteRepaired()
	}
	db.findLitter()
	db.planUpkeep()
	return db, nil
}

func (db *DB) open() error {
	db.pinFiles()
	if err := db.openFiles(0); err != nil {
		return err
	}
	if db.pinned.Load() {
		db.main.ahead, db.main.ages.least = pagesAhead, leastPinned
	}
	if db.main.count == 0 {
		return kv.Damaged(errors.New("the file is empty"))
	}
	if db.isLocked() {
		return kv.Damaged(ErrLocked)
	}
	if err := db.measureLog(); err != nil {
		return err
	}
	return db.load()
}

// isLocked asks the log too, since a power cut in a checkpoint can tear every page of a small store.
func (db *DB) isLocked() bool {
	page := make([]byte, pageRoom)
	for number := range writtenPages(db.main.count) {
		if _, err := db.main.readAnyAge(number, page); !errors.Is(err, box.ErrForged) {
			return false
		}
	}
	_, err := db.log.read(page[:logHeaderSize], 0)
	return errors.Is(err, box.ErrForged) || errors.Is(err, io.EOF)
}

func (db *DB) load() error {
	if err := db.reconnect(); err != nil {
		return err
	}
	if err := db.loadDamage(); err != nil {
		return err
	}
	db.reclaimBulk()
	db.noteReturned()
	return db.loadBacklog()
}

func (db *DB) openFiles(flag int) error {
	main, err := db.Disk.Open(db.path, os.O_RDWR|flag)
	if flag == 0 && durable.ReadOnly(err) {
		db.readOnly = err
		main, err = db.Disk.Open(db.path, os.O_RDONLY)
	}
	if err != nil {
		return err
	}
	log, err := db.openLog(flag)
	if err != nil {
		return errors.Join(err, main.Close())
	}
	seed := box.Derive(db.firstKey()[:], "ages and marks")
	ages := &ages{disk: db.Disk, path: db.AgesPath, seed: binary.BigEndian.Uint32(seed[:])}
	db.main = &mainFile{sealedFile: sealedFile{File: main, key: &db.Key, former: &db.FormerKeys, kind: 'p', mended: db.damage.noteMended, failed: db.noteUnread(db.path)}, ages: ages}
	db.log = &logFile{sealedFile: sealedFile{File: log, key: &db.Key, former: &db.FormerKeys, kind: 'l', mended: db.damage.noteMended, failed: db.noteUnread(db.path + LogSuffix)}, ages: ages, length: &db.logLength, frameAt: -1}
	for i, path := range []string{db.path, db.path + LogSuffix} {
		if db.anchors[i], err = durable.NewAnchor(path); err != nil && db.readOnly == nil && !db.inMemory {
			return err
		}
	}
	if err := db.main.measure(); err != nil {
		return err
	}
	return db.log.measureFile()
}

func (db *DB) openLog(flag int) (durable.File, error) {
	path := db.path + LogSuffix
	_, missing := os.Stat(path)
	switch {
	case db.readOnly != nil && errors.Is(missing, fs.ErrNotExist):
		return db.Disk.Open(os.DevNull, os.O_RDONLY)
	case db.readOnly != nil:
		return db.Disk.Open(path, os.O_RDONLY)
	case flag == 0 && errors.Is(missing, fs.ErrNotExist):
		if err := durable.Replace(db.Disk, path, nil); err != nil {
			return nil, err
		}
	}
	return db.Disk.Open(path, os.O_RDWR|flag)
}

// becomeWritable opens the files again, once a disk that took no writes does. The caller holds db.writing.
func (db *DB) becomeWritable() error {
	if db.readOnly == nil || db.main == nil || db.snapshots > 0 {
		return db.readOnly
	}
	for _, path := range []string{db.path, db.path + LogSuffix} {
		if file, err := db.Disk.Open(path, os.O_RDWR); err == nil {
			file.Close()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return db.readOnly
		}
	}
	if err := db.checkAnchors(); err != nil {
		return err
	}
	if db.inMemory {
		if err := db.mayGrow(db.main.length*pageSize, reserveSize); err != nil {
			return db.readOnly
		}
		if !db.sameRows {
			return kv.Damaged(ErrRestart)
		}
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.closeFiles()
	db.readOnly, db.inMemory = nil, false
	if err := db.open(); err != nil || db.wentBack {
		db.closeFiles()
		return kv.Damaged(cmp.Or(err, ErrRestart))
	}
	return db.readOnly
}

// measureLog also syncs it, since a program that was killed may have left a commit in the cache alone.
func (db *DB) measureLog() error {
	db.untrimmed = true // even an empty file may not be so on the disk yet
	wentBack, err := db.measureLogSurely()
	if err == nil {
		wentBack, err = db.unjam(wentBack)
	}
	if err != nil {
		return err
	}
	consumed, apart := db.main.ages.load(db.main, db.log)
	if consumed {
		wentBack, db.log.synced = false, 0
		db.log.rewind()
	}
	db.logged.Store(db.log.size)
	if db.foundLog = 0; db.log.size > 0 {
		db.foundLog = db.log.age
	}
	// A turn on release 2.0.0 excuses no missing commits: nothing shows whether it ever saw them.
	shorter, strange := db.log.size < db.main.ages.logged || db.main.ages.lost, !db.main.hasLastWrite()
	if shorter || strange {
		db.correctAges() // a list that is not this file's must be found out before a commit adds to it
	}
	strange = strange && db.wentBack
	if wentBack || apart || shorter || strange {
		db.noteLostCommits()
	}
	if strange {
		return kv.Damaged(fmt.Errorf("its list of ages: %w", errOtherAge))
	}
	if apart {
		return kv.Damaged(fmt.Errorf("its log: %w", errOtherAge))
	}
	if db.readOnly != nil || db.log.size == 0 {
		return nil
	}
	return db.log.Sync()
}

func (db *DB) noteLostCommits() {
	db.wentBack, db.main.ages.lost = true, true
	db.damage.noteLost(nil, true)
}

// reconnect starts SQLite afresh from what is synced. The caller holds both locks, or is alone.
func (db *DB) reconnect() (err error) {
	db.disconnect()
	db.log.rewind()
	if db.conn, err = connect(db.main, db.log, settings); err != nil {
		return err
	}
	version, err := db.number("PRAGMA user_version")
	if err == nil && version == squeezedVersion {
		return kv.Damaged(errors.New("its log was lost while it was being emptied"))
	} else if err != nil {
		return err
	}
	if version < formatPlain || version > formatChecksum {
		return errNewerFormat
	}
	db.format, db.storedFormat = max(db.format, version), version
	return nil
}

func (db *DB) disconnect() {
	if db.conn != nil {
		db.conn.close()
		db.conn = nil
	}
}

func (db *DB) closeFiles() error {
	db.disconnect()
	if db.main == nil {
		return nil
	}
	err := errors.Join(db.main.Close(), db.log.Close(), db.main.ages.close())
	db.main, db.log = nil, nil
	return err
}

// checkAnchors finds files that were removed or moved, into which commits would go on succeeding.
func (db *DB) checkAnchors() error { return cmp.Or(db.anchors[0].Check(), db.anchors[1].Check()) }

// Close implements kv.Backend. It empties the log if it can.
func (db *DB) Close() error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if db.upkeep != nil {
		db.upkeep.Stop()
	}
	if db.conn != nil {
		db.settle() // every commit is safe without it
		if db.readOnly == nil && db.checkAnchors() == nil {
			if len(db.litter) > 0 {
				db.sweep()
			}
			db.Hold(0)
			db.restoreReserve()
			db.writeAhead()
		}
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.closeFiles()
}
