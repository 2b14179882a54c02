package sqlitekv

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/ncruces/go-sqlite3"
)

// Without room for a second copy, a salvage makes its draft in memory, and gives the damaged file the draft's rows.
// Nearly all of those are in sound leaves already, which stay where they are (reuse.go). The rest of the file is made anew.
//
// That needs no log, because a salvage trusts only leaves. The first page is blank meanwhile, so a start after a crash
// salvages again. And no page that holds a row is overwritten before that row is on disk in another.

// The roots of the schema's trees.
const rowsRoot, keysRoot, filesRoot, sparesRoot = 3, 4, 5, 6

// The next commit fills every free page from the file's end, and its log must fit on a full disk. So only this many are left.
const mostFreePages = 16

// A plan is a layout, with the order in which it is safe to write.
type plan struct {
	layout
	steps       []map[int64][]byte // each is synced before the next
	first       []byte
	count, free int64
}

// overwriteWith is for a store whose log is empty. The caller must then forget the list of ages.
func (db *DB) overwriteWith(draft *DB) error {
	if err := draft.Erase(); err != nil {
		return err
	}
	for round := 0; ; round++ {
		s, err := takeStock(db.main, draft)
		if err != nil {
			return err
		}
		p, shortened, err := s.shortPlan()
		if err == nil {
			err = p.check(db.main)
		}
		if err == nil {
			err = db.writePlan(p)
		}
		if err != nil {
			return err
		}
		// The pages that one round has freed can take rows only in the next.
		if p.free <= mostFreePages || (round > 0 && !shortened) {
			if err := db.main.writePage(1, p.first); err != nil {
				return err
			}
			return db.main.Sync()
		}
	}
}

// shortPlan moves rows from the file's end into its free pages, as many as can go at once.
func (s *stock) shortPlan() (p *plan, shortened bool, err error) {
	p, err = s.plan(mostPages)
	if err != nil || p.free <= mostFreePages {
		return p, false, err
	}
	for cut := p.free; cut > 0; cut /= 2 {
		shorter, err := s.plan(p.count - cut)
		if err != nil || shorter.count < p.count {
			return shorter, true, err
		}
	}
	return p, false, nil
}

// plan keeps no page beyond a limit.
func (s *stock) plan(limit int64) (*plan, error) {
	p := &plan{first: make([]byte, pageRoom)}
	p.layout = layout{pages: make(map[int64][]byte), pointers: make(map[int64]pointer), taken: make(map[int64]bool), spared: s.live}
	l, planned := &p.layout, make(map[int64][]byte)
	endStep := func() {
		step := maps.Clone(l.pages)
		maps.DeleteFunc(step, func(number int64, page []byte) bool { return bytes.Equal(page, planned[number]) })
		p.steps = append(p.steps, step)
		maps.Copy(planned, l.pages)
	}

	twice := slices.DeleteFunc(slices.Clone(s.rows), func(r *stockRow) bool { return s.draft.expendable(r.key) })
	tables := []*table{{rowsRoot, s.rows, make([]int64, len(s.rows))}, {sparesRoot, twice, make([]int64, len(twice))}}
	s.keepLeaves(l, tables[0], tables[1], limit)
	for _, t := range tables {
		if err := s.putLeaves(l, t, limit); err != nil {
			return nil, err
		}
	}
	endStep()

	// A leaf that is given up must be gone before the pages in which its rows went on are put to another use.
	for _, number := range s.found {
		if !l.taken[number] {
			l.pages[number] = make([]byte, pageRoom)
		}
	}
	endStep()

	l.spared, l.last = nil, 0
	for _, t := range tables {
		if err := s.putBranches(l, t); err != nil {
			return nil, err
		}
	}
	s.putIndex(l, keysRoot, func(r *stockRow) []byte { return r.key })
	s.putIndex(l, filesRoot, func(r *stockRow) []byte { return r.file })
	endStep()

	err := s.draft.use(func() error { return s.draft.main.readPage(1, p.first) })
	p.count, p.free = l.putFreeList(p.first)
	endStep()
	return p, err
}

// check has SQLite judge the file as it would be, before any of it is written. It also notes whether the long rows that stay are of another format.
func (p *plan) check(main *mainFile) error {
	v := &view{main: main, count: p.count, own: maps.Clone(p.pages), check: func(int64, uint32) error { return nil }}
	v.own[1] = bytes.Clone(p.first)
	v.own[1][journalModeAt], v.own[1][journalModeAt+1] = 1, 1
	c, err := connect(v, nil, "")
	if err != nil {
		return err
	}
	defer c.close()
	var verdict string
	err = c.query("PRAGMA integrity_check(1)", func(s *sqlite3.Stmt) bool { verdict = s.ColumnText(0); return false })
	if err == nil && verdict != "ok" {
		return fmt.Errorf("a repair in place would fail (%s): %w", verdict, syscall.ENOSPC)
	}
	if err != nil {
		return err
	}
	return c.query(`SELECT 1 FROM rows WHERE length(key) + length(CAST(value AS BLOB)) >= ?
		AND (typeof(value) = 'blob') != (SELECT user_version = ? FROM pragma_user_version)`, func(*sqlite3.Stmt) bool {
		putNumber(p.first[userVersionAt:], formatAdding)
		return false
	}, int64(longRow), int64(formatPlain))
}

// writePlan leaves the first page blank.
func (db *DB) writePlan(p *plan) error {
	main := db.main
	length := max(main.length, slices.Max(slices.Collect(maps.Keys(p.pages))))
	if err := db.makeWay((length-main.length)*pageSize+main.ages.lacks(length), 0); err != nil {
		return err
	}
	if err := main.ages.lengthen(length); err != nil {
		return err
	}
	if err := main.lengthen(length); err != nil {
		return err
	}
	main.ages.now = main.ages.next()
	if err := main.writePage(1, make([]byte, pageRoom)); err != nil {
		return err
	}
	main.ages.set(1, entry{}) // a page that is ahead of the list has the next salvage call Repair, as this one may have had to
	if err := main.sync(); err != nil {
		return err
	}
	for _, step := range p.steps {
		// A file system that never writes in place gets the old pages' room back only at a sync.
		for some := range slices.Chunk(slices.Sorted(maps.Keys(step)), workingRoom/pageSize) {
			for _, number := range some {
				if err := main.writePage(number, step[number]); err != nil {
					return err
				}
			}
			if err := main.sync(); err != nil {
				return err
			}
		}
	}
	return main.keepPages(p.count)
}
