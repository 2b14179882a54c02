package sqlitekv

import (
	"hash/crc32"
	"io"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/box"
)

// The list of ages can be the one that is wrong, and no sound page may be given up on its word alone.
//
//   - Release 2.0.0 writes pages with no age, and leaves the list as it was.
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
	for number := int64(1); number <= f.count; number++ {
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
	// One such page may be from before the upgrade, if the disk has lost its first write since. But
	// a log that 2.0.0 has emptied shows its turn as well as a second page does.
	emptied := db.log.size < f.ages.logged && f.overwrittenByLastRelease()
	lastRelease := len(c.ageless) > 1 || len(c.ageless) == 1 && emptied
	// A page has missed a write only if the file has others of that moment, or of a later one. A page that
	// cannot be read may be such a one, and so may those of a checkpoint that was cut short.
	if c.unreadable || c.newest == db.foundLog {
		c.shared = c.newest
	}
	parted := len(c.behind) > 0
	for number := range c.behind {
		parted = parted && f.ages.of(number) > c.shared
	}
	if !lastRelease && !parted || !c.unreadable && !f.coherent() {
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

// A witness is a page that the log's last commit has changed, and a checksum of what the main file had there. It tells a log
// that was lost from one that release 2.0.0 has emptied, where the list has no age for the pages that this wrote.
type witness struct{ page, sum uint32 }

// witnessOf is zero if the disk does not give the page. One past the end counts as zeros.
func (f *mainFile) witnessOf(page uint32) witness {
	if page == 0 || f.ages.path == "" {
		return witness{}
	}
	sealed := make([]byte, pageSize)
	if _, err := f.ReadAt(sealed, int64(page-1)*pageSize); err != nil && err != io.EOF {
		return witness{}
	}
	return witness{page, crc32.ChecksumIEEE(sealed)}
}

// witnessUntouched reports whether the main file still has the witness, so that no release has copied the log into it.
func (f *mainFile) witnessUntouched() bool {
	was := f.ages.witness
	return was.page != 0 && int64(was.page) <= f.count && f.witnessOf(was.page) == was
}

// overwrittenByLastRelease reports whether release 2.0.0 has written the witness since its commit.
func (f *mainFile) overwrittenByLastRelease() bool {
	was := f.ages.witness
	if was.page == 0 {
		return false
	}
	if _, err := f.readAnyAge(int64(was.page), make([]byte, pageRoom)); err != nil || box.Numbered(f.buffer[:pageSize]) {
		return false
	}
	return crc32.ChecksumIEEE(f.buffer[:pageSize]) != was.sum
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
