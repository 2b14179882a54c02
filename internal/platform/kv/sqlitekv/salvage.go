package sqlitekv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// ErrRestart reports a salvage that has changed rows which the caller may have in memory.
var ErrRestart = errors.New("the store was damaged and has been repaired: start again")

// salvaging runs f, and again after a salvage if it meets damage. The caller holds db.writing.
func (db *DB) salvaging(f func() error) error {
	err := db.skippingLost(f)
	if errors.Is(err, kv.ErrDamaged) && db.snapshots > 0 {
		db.awaitSnapshots()
		err = db.skippingLost(f)
	}
	if !errors.Is(err, kv.ErrDamaged) || db.main == nil {
		return err
	}
	db.mu.Lock()
	changed, err := db.salvage(err)
	if err == nil && changed {
		err = fmt.Errorf("%w: %w", kv.ErrDamaged, ErrRestart)
	}
	if err != nil {
		db.closeFiles()
		db.whyClosed = fmt.Errorf("%s: %w", db.path, err)
	}
	db.mu.Unlock()
	if err != nil {
		return db.whyClosed
	}
	return db.skippingLost(f)
}

// skippingLost gives up the expendable rows whose files f finds damaged. That takes no room, and no writes.
func (db *DB) skippingLost(f func() error) error {
	for recoveries := 0; ; {
		err := f()
		lost, only := errors.AsType[*lostValue](err)
		if !only || !db.expendable(lost.key) {
			return err
		}
		err = db.use(func() error {
			if err := db.confirmUnread(); err != nil {
				return err
			}
			if db.noteBadSector(lost) {
				return nil
			}
			db.backlog.Set(kv.Write{Key: lost.key})
			db.damage.noteLost([][]byte{lost.key}, false)
			return nil
		})
		if err == errRecovered && recoveries < mostSalvages {
			recoveries++
		} else if err != nil {
			return fmt.Errorf("%v: %w", lost, err)
		}
	}
}

// salvage builds a new store from every row that can still be read, and puts it in this one's
// place. It reports whether that changed more than expendable rows. The caller holds both locks.
func (db *DB) salvage(cause error) (changed bool, err error) {
	if err := db.checkAnchors(); err != nil {
		return false, err
	}
	if db.main.count == 0 || db.salvaged == mostSalvages {
		return false, cause
	}
	db.salvaged++
	db.damage.forgetCopies()
	if db.correctAges() && !db.wentBack {
		err := db.load()
		if !errors.Is(err, kv.ErrDamaged) {
			return false, err
		}
	}
	if err := db.refuseGoingBack(); err != nil {
		return false, err
	}
	if db.readOnly == nil {
		changed, err = db.salvageSomehow(cause)
		if !durable.Full(err) || db.main == nil {
			return changed, err
		}
	}
	return false, db.salvageInMemory(fmt.Errorf("%v; repairing it needs a disk that takes writes, with %d MiB free: %w",
		cause, db.main.count*pageSize>>20+2, cmp.Or(db.readOnly, err)))
}

// salvageSomehow gives up the reserve only if that may help, since another program could take it.
func (db *DB) salvageSomehow(cause error) (changed bool, err error) {
	// A crash in the middle would call for Repair. A program that ran out of memory would be killed at every try.
	mayOverwrite := db.Repair != nil && memoryPerByte*db.main.count*pageSize <= freeMemory(db.system)
	noRoom := db.mayGrow(db.main.count*pageSize, 0)
	if noRoom != nil && !mayOverwrite && db.Repair != nil {
		return false, noRoom
	}
	inPlace := mayOverwrite && noRoom != nil
	try := func() (err error) { changed, err = db.salvageOnDisk(cause, inPlace); return err }
	if !inPlace {
		err = db.withReserve(try)
		if !mayOverwrite || !durable.Full(err) || db.main == nil {
			return changed, err
		}
	}
	inPlace = true
	err = try()
	if durable.Full(err) && db.main != nil { // the file system may never write in place
		err = db.withReserve(try)
	}
	return changed, err
}

func (db *DB) salvageOnDisk(cause error, inPlace bool) (changed bool, err error) {
	db.disconnect()
	if err = db.emptyLog(); err != nil {
		return false, err
	}
	changed = db.wentBack
	wreck := &wreck{store: db, older: make(map[string]bool), ahead: make(map[int64]bool)}
	wreck.mixed = errors.Is(cause, errChecksum) || errors.Is(cause, errMisplaced) // though no list of ages may show it
	if err := wreck.survey(); err != nil {
		return false, err
	}
	if wreck.sound == 0 {
		return false, cause // another store's file, or none at all
	}
	disk := db.Disk
	if inPlace {
		disk = newMemoryDisk(disk, db.draftPath())
	}
	err = db.draft(disk, func(draft *DB) error {
		repaired, err := wreck.rescue(draft)
		changed = changed || repaired
		if err == nil && inPlace {
			return db.overwriteWith(draft)
		}
		return err
	})
	if errors.Is(err, errRecovered) {
		db.closeFiles()
		return changed, db.open()
	} else if errors.Is(err, errUnrepairable) {
		return false, cause
	} else if durable.Full(err) {
		return false, err
	} else if err != nil {
		return false, fmt.Errorf("%v, and copying what is sound failed: %w", cause, err)
	}
	db.closeFiles()
	if !inPlace {
		if err := db.Disk.Rename(db.draftPath(), db.path); err != nil {
			return false, err
		}
	}
	db.swept, db.wentBack = false, false
	if err := errors.Join(db.forgetAges(), db.endGivingUp()); err != nil {
		return false, err
	}
	return changed, db.open()
}

// A disk that spoils each new copy as well is given up after this many.
const mostSalvages = 20

// emptyLog moves the log's commits into the main file.
func (db *DB) emptyLog() error {
	if before := db.log.synced; before > 0 {
		if _, err := db.measureLogSurely(); err != nil {
			return err
		}
		db.log.synced = min(db.log.synced, before)
		if db.log.synced < before {
			db.noteLostCommits()
		}
	}
	if err := db.log.copyInto(db.main); err != nil {
		return err
	}
	db.log.synced = 0
	db.log.rewind()
	db.logged.Store(0)
	return db.log.trim(func() int64 { return 0 })
}

var errUnrepairable = errors.New("rows that cannot be done without are lost")

// A wreck is a damaged store. Its branches are not trusted: every leaf of a table is a table by
// itself, so SQLite is shown one after the other.
type wreck struct {
	store      *DB
	leaves     []leaf
	sound, bad int64
	behind     int64 // of the sound pages, those that are older than the list of ages
	count      int64
	mixed      bool            // its pages are of different moments
	torn       bool            // and do not make one database
	ahead      map[int64]bool  // the pages that were newer than the list of ages
	older      map[string]bool // the keys whose newest copy is in a page that has gone back
}

type leaf struct {
	number int64
	age    uint32
}

func (w *wreck) survey() error {
	page := make([]byte, pageRoom)
	w.count = w.store.main.count
	for number := range writtenPages(mostPages) {
		if number > w.count { // which the first page may raise
			break
		}
		age, err := w.store.main.readAnyAge(number, page)
		switch {
		case errors.Is(err, kv.ErrDamaged):
			w.bad++
			continue
		case err != nil:
			return err
		case number == 1:
			w.count = max(w.count, int64(binary.BigEndian.Uint32(page[pageCountAt:]))) // the file may be cut short
		case kindOf(number, page) == tableLeaf:
			w.leaves = append(w.leaves, leaf{number, age})
		}
		w.sound++
		ages := w.store.main.ages
		w.mixed = w.mixed || ages.check(number, age) != nil
		if age > ages.of(number) {
			ages.set(number, entry{Age: age}) // it is the list that has gone back
			w.ahead[number] = true
		} else if ages.check(number, age) != nil {
			w.behind++
		}
	}
	w.torn = (w.mixed || w.store.main.ages.stray != 0) && !w.store.main.coherent()
	// Where two pages have a row, the newer is copied last.
	slices.SortStableFunc(w.leaves, func(a, b leaf) int { return cmp.Compare(a.age, b.age) })
	return nil
}

// rescue fills the draft, and reports whether Repair was needed.
func (w *wreck) rescue(draft *DB) (repaired bool, err error) {
	if err := w.copyRows(draft); err != nil {
		return false, err
	}
	lost, listed, err := w.lostKeys(draft)
	if err == nil && listed && w.mixed {
		err = w.dropDeleted(draft)
	}
	if err != nil {
		return false, err
	}
	// The draft has been synced by now, so the disk as a whole is not away.
	if err := w.store.confirmUnread(); err != nil {
		return false, err
	}
	// If the index is damaged, it takes a second bad page to lose a row, and a third to lose a spare.
	unnamed := !listed && w.bad != 1
	repaired = (!listed && w.bad > 2) || slices.ContainsFunc(lost, func(key []byte) bool { return !draft.expendable(key) })
	repaired = repaired || w.mixed && !w.isExact(listed)
	if repaired && draft.Repair == nil || w.store.refuseGoingBack() != nil {
		return false, errUnrepairable
	}
	repaired = repaired || w.store.wentBack && draft.Repair != nil
	if err := draft.use(draft.loadDamage); err != nil {
		return false, err
	}
	draft.damage.forgetCopies()
	draft.damage.change(func(d *Damage) { d.add(w.store.Damage()) })
	draft.damage.noteLost(lost, unnamed || repaired)
	if repaired {
		err = draft.Repair(draft)
	}
	return repaired, err
}

// isExact reports whether pages of different moments have still given the very rows of the last commit. That is so if only
// the list has gone back. If one page has, each row has a current copy, and the index tells which others were deleted.
func (w *wreck) isExact(listed bool) bool {
	switch {
	case !w.store.needsEveryRow() || w.bad > 0:
		return false
	case len(w.ahead) > 0:
		return w.behind == 0 && !w.torn
	}
	return w.behind == 1 && (listed || len(w.older) == 0)
}

func (w *wreck) copyRows(draft *DB) error {
	// The pages of a database with one empty table, whose root is page 2.
	view := &view{own: make(map[int64][]byte)}
	c, err := connect(view, nil, "PRAGMA journal_mode = OFF; CREATE TABLE rows "+columns)
	if err != nil {
		return err
	}
	c.close()
	view.main, view.count, view.check = w.store.main, w.count, w.store.main.ages.check
	clear(view.own[1][pageCountAt:][:4])
	if c, err = connect(view, nil, ""); err != nil {
		return err
	}
	defer c.close()
	for leaves := range slices.Chunk(w.leaves, 128) {
		var rows []row
		for _, leaf := range leaves {
			if _, err := w.store.main.readAnyAge(leaf.number, view.own[2]); err != nil {
				return err
			}
			if err := c.sql.ReleaseMemory(); err != nil {
				return err
			}
			view.check = func(number int64, age uint32) error { return w.continues(leaf, number, age) }
			before := len(rows)
			if rows, err = w.appendRows(rows, c); err != nil {
				return err
			}
			due := w.store.main.ages.of(leaf.number)
			for _, r := range rows[before:] {
				if delete(w.older, string(r.key)); due != anyAge && leaf.age < due {
					w.older[string(r.key)] = true
				}
			}
		}
		if err := draft.commitSalvaged(rows); err != nil {
			return err
		}
	}
	return nil
}

// continues checks a page in which a leaf's long row goes on. If either may have missed a write of the other's
// moment, the page may be another row's. The list can rule that out only up to its own moment, so a later
// page must have been written together with the leaf.
func (w *wreck) continues(l leaf, number int64, age uint32) error {
	ages := w.store.main.ages
	later := w.ahead[number] || w.ahead[l.number] || ages.stray != 0 && max(age, l.age) == ages.stray
	together := age == l.age && w.ahead[number] == w.ahead[l.number]
	if w.torn && (later && !together || age > l.age && ages.check(l.number, l.age) != nil) {
		return kv.Damaged(errOtherAge)
	}
	return ages.check(number, age)
}

func (db *DB) commitSalvaged(rows []row) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if err := db.commit(rows, 0); err != nil {
		return err
	}
	return db.checkpoint()
}

// appendRows reads a leaf's rows one by one, since the rest of a long one may be damaged.
func (w *wreck) appendRows(rows []row, c *connection) ([]row, error) {
	var ids []int64
	err := c.query("SELECT id FROM rows", func(s *sqlite3.Stmt) bool { ids = append(ids, s.ColumnInt64(0)); return true })
	for _, id := range ids {
		var r row
		var garbled error
		err := c.query("SELECT key, value, file FROM rows WHERE id = ?", func(s *sqlite3.Stmt) bool {
			r, garbled = rowOf(s)
			r = row{bytes.Clone(r.key), bytes.Clone(r.value), bytes.Clone(r.file)}
			return false
		}, id)
		if err = cmp.Or(err, garbled); err == nil {
			_, err = w.store.valueOf(r)
		}
		if w.store.noteBadSector(err) && w.store.isAway(err) {
			w.store.damage.noteAway(r.key)
			err = nil
		}
		if err == nil {
			rows = append(rows, r)
		} else if !errors.Is(err, kv.ErrDamaged) {
			return nil, err
		}
	}
	return rows, err
}

// eachListed visits the keys of the wreck's index, and reports whether it could read all of that.
func (w *wreck) eachListed(visit func(key []byte) bool) (listed bool) {
	c, unread := (&view{main: w.store.main, count: w.count, check: w.store.main.ages.check}).connect()
	if unread != nil {
		return false
	}
	defer c.close()
	return c.query("SELECT key FROM rows INDEXED BY keys ORDER BY key", func(s *sqlite3.Stmt) bool { return visit(s.ColumnRawBlob(0)) }) == nil
}

// lostKeys lists what the wreck's index has and the draft lacks, and reports whether it could read
// all of the index.
func (w *wreck) lostKeys(draft *DB) (lost [][]byte, listed bool, err error) {
	listed = w.eachListed(func(key []byte) bool {
		var id int64
		err = draft.use(func() (err error) { id, err = draft.number("SELECT id FROM rows WHERE key = ?", key); return err })
		if id == 0 && !bytes.Equal(key, damageKey) {
			lost = append(lost, bytes.Clone(key))
		}
		return err == nil
	})
	return lost, listed, err
}

// dropDeleted takes out the rows that an older page has brought back, and the index no longer has.
func (w *wreck) dropDeleted(draft *DB) error {
	listed := w.eachListed(func(key []byte) bool { delete(w.older, string(key)); return true })
	if !listed {
		return nil
	}
	var gone []row
	for key := range w.older {
		gone = append(gone, row{key: []byte(key)})
	}
	return draft.commitSalvaged(gone)
}

// Some fields of the first page.
const journalModeAt, pageCountAt, userVersionAt = 18, 28, 60

// A view is a main file with some pages of its own laid over it.
type view struct {
	main  *mainFile
	count int64
	own   map[int64][]byte
	check func(number int64, age uint32) error // whether a page is of the right moment
}

// connect opens the main file as it is, without its log.
func (v *view) connect() (*connection, error) {
	first := make([]byte, pageRoom)
	if err := v.readPage(1, first); err != nil {
		return nil, err
	}
	first[journalModeAt], first[journalModeAt+1] = 1, 1
	v.own = map[int64][]byte{1: first}
	return connect(v, nil, "")
}

func (v *view) readPage(number int64, page []byte) error {
	if own, ok := v.own[number]; ok {
		copy(page, own)
		return nil
	}
	age, err := v.main.readAnyAge(number, page)
	if err != nil {
		return err
	}
	return v.check(number, age)
}

func (v *view) writePage(number int64, page []byte) error {
	v.own[number], v.count = bytes.Clone(page), max(v.count, number)
	return nil
}

func (v *view) pageCount() int64 { return v.count }

func (v *view) keepPages(count int64) error {
	v.count = count
	return nil
}
