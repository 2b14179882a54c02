package sqlitekv

import (
	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/box"
)

// The list of ages can be the one that is wrong, and no sound page may be given up on its word alone.
//
//   - The folder may have gone back to release 2.0.0, which wrote pages with no age and left the list as it was.
//   - All of the main file may be older than the list, as when that file alone is put back.
//   - The list may be that of a copy of this folder, which has gone its own way.
//   - A page that is newer than the list shows that the list has gone back (wreck.survey).

// A census compares every page of the main file with the list.
type census struct {
	newest     uint32
	shared     uint32 // the newest age of a page that is the very one which the list has
	unreadable bool
	ageless    []int64          // pages that bear no age, and should
	behind     map[int64]uint32 // those, and all others that are older than the list, with their ages
}

func (f *mainFile) takeCensus() census {
	c, page := census{behind: make(map[int64]uint32)}, make([]byte, pageRoom)
	for number := range writtenPages(f.count) {
		age, err := f.readAnyAge(number, page)
		if err != nil {
			c.unreadable = true
			continue
		}
		c.newest = max(c.newest, age)
		if f.ages.listed(number) == (entry{age, f.mark()}) {
			c.shared = max(c.shared, age)
		}
		if due := f.ages.of(number); due != anyAge && age < due {
			c.behind[number] = age
			if !box.Numbered(f.buffer[:pageSize]) {
				c.ageless = append(c.ageless, number)
			}
		}
	}
	return c
}

// hasLastWrite reports whether the file has any page of the last checkpoint that the list knows of.
func (f *mainFile) hasLastWrite() bool {
	listed, last := f.ages.pages[:min(f.count, int64(len(f.ages.pages)))], uint32(0)
	for _, e := range listed {
		if e.Mark != 0 {
			last = max(last, e.Age)
		}
	}
	page := make([]byte, pageRoom)
	for i, e := range listed {
		if e.Mark != 0 && e.Age == last {
			if age, err := f.readAnyAge(int64(i+1), page); err == nil && e == (entry{age, f.mark()}) {
				return true
			}
		}
	}
	return last == 0
}

// predates reports whether no page has been written from the log of some age, or from a later one.
func (f *mainFile) predates(age uint32) bool {
	c := f.takeCensus()
	return !c.unreadable && c.newest < age
}

// correctAges takes the pages' word against the list, where they bear each other out. It reports whether
// the store is sound, and has only been used by release 2.0.0. The caller holds both locks, or is alone.
func (db *DB) correctAges() (sound bool) {
	f := db.main
	if f.ages.unsaved == nil {
		return false
	}
	c := f.takeCensus()
	if db.foundLog > c.newest+1 && !f.hasLastWrite() {
		return false // the log is built on pages that the file lacks
	}
	// One page without an age may be from before the upgrade, if the disk has lost its first write since.
	lastRelease := len(c.ageless) > 1
	// A page has missed a write only if the file has others of that moment, or of a later one. A page that
	// cannot be read may be such a one, and so may those of a checkpoint that was cut short.
	if c.unreadable || c.newest == db.foundLog {
		c.shared = c.newest
	}
	parted := len(c.behind) > 0
	for number := range c.behind {
		parted = parted && f.ages.of(number) > c.shared
	}
	if (!lastRelease && !parted) || (!c.unreadable && !f.coherent()) {
		return false
	}
	for _, number := range c.ageless {
		f.ages.set(number, entry{})
	}
	if parted {
		for number, age := range c.behind {
			f.ages.set(number, entry{Age: age})
		}
	}
	if sound = lastRelease && !c.unreadable && len(c.ageless) == len(c.behind); sound {
		f.ages.corrected = true
	} else {
		db.wentBack = true
	}
	return sound
}

// saveCorrection comes before a commit, or the next start would judge its log by the list from before 2.0.0's turn.
// A failure stops no commit, since a full disk must allow deleting. The next one tries again.
func (f *mainFile) saveCorrection() {
	if a := f.ages; a.corrected && f.Sync() == nil && a.open() == nil && a.writeUnsaved(sectorsFor(f.count)) == nil {
		a.corrected = a.file.Sync() != nil
	}
}

// coherent reports whether the pages, whatever their ages, make one whole database.
func (f *mainFile) coherent() (whole bool) {
	c, err := (&view{main: f, count: f.count, check: func(int64, uint32) error { return nil }}).connect()
	if err != nil {
		return false
	}
	defer c.close()
	err = c.query("PRAGMA integrity_check(1)", func(s *sqlite3.Stmt) bool { whole = s.ColumnText(0) == "ok"; return false })
	return whole && err == nil
}
