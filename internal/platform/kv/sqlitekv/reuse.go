package sqlitekv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/kv"
)

// A stock is the rows of a draft, and the places where a damaged file has the very same bytes.
type stock struct {
	main   *mainFile
	draft  *DB
	format int64          // of new cells, which have checksums if any old one does
	rows   []*stockRow    // by id
	leaves []stockLeaf    // that hold nothing else, by their first ids
	live   map[int64]bool // the pages that hold any part of any of them, or the rest of another row that has no checksum
	found  []int64        // every leaf that opens
}

type stockRow struct {
	id        int64
	key, file []byte
	copies    []place
}

// A place is a cell of the file.
type place struct {
	leaf     int64
	from, to int
	overflow []int64
}

type stockLeaf struct {
	number int64
	rows   []*stockRow
	places []place
}

// record is a row as a table of some format holds it. The id's column is NULL.
func (r row) record(format int64) []byte {
	if r.file == nil {
		return recordOf(nil, r.key, stored(r, format), nil)
	}
	return recordOf(nil, r.key, stored(r, format), r.file)
}

// eachRow visits those of the draft that meet a condition.
func (s *stock) eachRow(visit func(row), where string, arguments ...any) error {
	var garbled error
	err := s.draft.use(func() error {
		return s.draft.conn.query("SELECT key, value, file FROM rows "+where, func(result *sqlite3.Stmt) bool {
			var r row
			r, garbled = rowOf(result)
			visit(r)
			return garbled == nil
		}, arguments...)
	})
	return errors.Join(err, garbled)
}

// takeStock gives each row the id that it has in the file, or else a new one.
func takeStock(main *mainFile, draft *DB) (*stock, error) {
	s := &stock{main: main, draft: draft, format: draft.format, live: make(map[int64]bool)}
	type formatted struct {
		row    *stockRow
		format int64
	}
	byRecord, usedIDs := make(map[[sha256.Size]byte]formatted), make(map[int64]bool)
	err := s.eachRow(func(drafted row) {
		r := &stockRow{key: bytes.Clone(drafted.key), file: bytes.Clone(drafted.file)}
		s.rows = append(s.rows, r)
		for _, format := range []int64{formatChecksum, formatPlain} { // the file's is lost with its first page
			byRecord[sha256.Sum256(drafted.record(format))] = formatted{r, format}
		}
	}, "")
	if err != nil {
		return nil, err
	}
	var lastID int64
	match := func(id int64, record []byte) *stockRow {
		found := byRecord[sha256.Sum256(record)]
		r := found.row
		s.format = max(s.format, found.format)
		if r != nil && r.id == 0 && !usedIDs[id] {
			r.id, usedIDs[id], lastID = id, true, max(lastID, id)
		}
		if r == nil || r.id != id {
			return nil
		}
		return r
	}
	for number := range writtenPages(main.count) {
		err := s.readLeaf(number, match)
		if err != nil && !errors.Is(err, kv.ErrDamaged) {
			return nil, err
		}
	}
	for _, r := range s.rows {
		if r.id == 0 {
			lastID++
			r.id = lastID
		}
	}
	slices.SortFunc(s.rows, byID)
	slices.SortStableFunc(s.leaves, func(a, b stockLeaf) int { return byID(a.rows[0], b.rows[0]) })
	return s, nil
}

func byID(a, b *stockRow) int { return cmp.Compare(a.id, b.id) }

// readLeaf passes over any other page. A leaf that opens is as it was written, so its bounds need no checks.
func (s *stock) readLeaf(number int64, match func(id int64, record []byte) *stockRow) error {
	page, leaf := make([]byte, pageRoom), stockLeaf{number: number}
	_, err := s.main.readAnyAge(number, page)
	if err != nil || kindOf(number, page) != tableLeaf {
		return err
	}
	s.found = append(s.found, number)
	cells := int(binary.BigEndian.Uint16(page[3:]))
	for i := range cells {
		at := place{leaf: number, from: int(binary.BigEndian.Uint16(page[8+2*i:]))}
		id, record, err := s.readCell(page, &at)
		if err != nil && !errors.Is(err, kv.ErrDamaged) {
			return err
		}
		r := match(id, record)
		if r != nil {
			r.copies, leaf.rows, leaf.places = append(r.copies, at), append(leaf.rows, r), append(leaf.places, at)
			s.live[number] = true
		}
		if r != nil || !hasChecksum(record) { // or a crash would bring the row back with whatever was written there
			for _, more := range at.overflow {
				s.live[more] = true
			}
		}
	}
	if cells > 0 && len(leaf.rows) == cells && number > sparesRoot {
		s.leaves = append(s.leaves, leaf)
	}
	return nil
}

// hasChecksum goes by the type of the value in a record's header, where that of a text is odd.
func hasChecksum(record []byte) bool {
	var valueType int64
	for range 4 { // it follows the header's size, and the types of the id and the key
		valueType, record = cutVarint(record)
	}
	return valueType%2 == 1
}

// readCell fills in the rest of a place. Of a damaged record it returns the start, and notes the bad page too.
func (s *stock) readCell(page []byte, at *place) (id int64, record []byte, err error) {
	size, rest := cutVarint(page[at.from:])
	id, rest = cutVarint(rest)
	local := localSize(tableLeaf, int(size))
	record, rest = rest[:local:local], rest[local:]
	at.to = len(page) - len(rest)
	if local < int(size) {
		at.to += 4
	}
	for len(record) < int(size) {
		next := int64(binary.BigEndian.Uint32(rest))
		at.overflow = append(at.overflow, next)
		if next <= sparesRoot || next > s.main.count {
			return id, record, kv.ErrDamaged
		}
		rest = make([]byte, pageRoom)
		if _, err := s.main.readAnyAge(next, rest); err != nil {
			return id, record, err
		}
		record = append(record, rest[4:]...)
	}
	return id, record[:size], nil
}

// A table is the plan for one of the two.
type table struct {
	root int64
	rows []*stockRow
	kept []int64 // the leaf in which each row stays, or zero
}

// roomFor returns the entries of kept that a leaf would fill, or nil if it has no place in the table.
func (t *table) roomFor(leaf stockLeaf) []int64 {
	from, _ := slices.BinarySearchFunc(t.rows, leaf.rows[0], byID)
	to := min(from+len(leaf.rows), len(t.rows))
	if !slices.Equal(t.rows[from:to], leaf.rows) || slices.Max(t.kept[from:to]) > 0 {
		return nil
	}
	return t.kept[from:to]
}

// canStay reports whether a cell's overflow is still to be had, and ends by some page.
func (l *layout) canStay(at place, limit int64) bool {
	return !slices.ContainsFunc(at.overflow, func(number int64) bool { return number > limit || l.taken[number] })
}

// keepLeaves gives each leaf to a table. Nothing in a leaf says whose it was, and a wrong guess would cost its
// neighbours their places. So those that fit only one go first, from each end in turn.
func (s *stock) keepLeaves(l *layout, rows, spares *table, limit int64) {
	keep := func(leaf stockLeaf, guess bool) {
		mustGo := func(at place) bool { return !l.canStay(at, limit) }
		if l.taken[leaf.number] || leaf.number > limit || slices.ContainsFunc(leaf.places, mustGo) {
			return
		}
		room, other := rows.roomFor(leaf), spares.roomFor(leaf)
		if room == nil {
			room, other = other, nil
		}
		if room == nil || (other != nil && !guess) {
			return
		}
		l.taken[leaf.number] = true
		for i, at := range leaf.places {
			room[i] = leaf.number
			l.hang(at.overflow, leaf.number)
		}
	}
	for _, leaf := range s.leaves {
		keep(leaf, false)
	}
	for _, leaf := range slices.Backward(s.leaves) {
		keep(leaf, false)
	}
	for _, leaf := range s.leaves {
		keep(leaf, true)
	}
}

// cellsFor is for rows that need a new leaf. The rest of a long one stays where it is, if it can.
func (s *stock) cellsFor(l *layout, rows []*stockRow, limit int64) (cells []cell, err error) {
	page := make([]byte, pageRoom)
	for _, r := range rows {
		if i := slices.IndexFunc(r.copies, func(at place) bool { return l.canStay(at, limit) }); i >= 0 {
			at := r.copies[i]
			_, err = s.main.readAnyAge(at.leaf, page)
			cells = append(cells, cell{bytes.Clone(page[at.from:at.to]), at.overflow})
		} else {
			err = s.eachRow(func(drafted row) {
				cells = append(cells, l.newCell(tableLeaf, r.id, drafted.record(s.format)))
			}, "WHERE key = ?", r.key)
		}
		if err != nil {
			return nil, err
		}
	}
	return cells, nil
}

// putLeaves makes new ones for the rows that have none.
func (s *stock) putLeaves(l *layout, t *table, limit int64) error {
	for from := 0; from < len(t.rows); from++ {
		to := from
		for to < len(t.rows) && t.kept[to] == 0 {
			to++
		}
		if to == from {
			continue
		}
		cells, err := s.cellsFor(l, t.rows[from:to], limit)
		if err != nil {
			return err
		}
		for len(cells) > 0 {
			count := fitting(tableLeaf, cells)
			l.put(l.take(), tableLeaf, cells[:count], nil)
			copy(t.kept[from:], slices.Repeat([]int64{l.last}, count))
			cells, from = cells[count:], from+count
		}
	}
	return nil
}

// putBranches follows putLeaves.
func (s *stock) putBranches(l *layout, t *table) error {
	leaves := slices.Compact(slices.Clone(t.kept))
	if len(leaves) > 1 {
		var dividers []cell
		for i, leaf := range t.kept[1:] {
			if leaf != t.kept[i] {
				dividers = append(dividers, cell{bytes: appendVarint(nil, t.rows[i].id)})
			}
		}
		l.putTree(t.root, tableBranch, dividers, leaves)
		return nil
	}
	l.putTree(t.root, tableLeaf, nil, nil)
	if len(leaves) == 0 {
		return nil
	}
	// An only leaf must be the root itself.
	for number, p := range l.pointers {
		if p.parent == leaves[0] {
			l.pointers[number] = pointer{p.role, t.root}
		}
	}
	if made := l.pages[leaves[0]]; made != nil {
		l.pages[t.root] = made
		return nil
	}
	_, err := s.main.readAnyAge(leaves[0], l.pages[t.root])
	return err
}

// putIndex leaves out the rows for which the column is nil.
func (s *stock) putIndex(l *layout, root int64, column func(*stockRow) []byte) {
	rows := slices.DeleteFunc(slices.Clone(s.rows), func(r *stockRow) bool { return column(r) == nil })
	slices.SortFunc(rows, func(a, b *stockRow) int { return cmp.Or(bytes.Compare(column(a), column(b)), byID(a, b)) })
	cells := make([]cell, len(rows))
	for i, r := range rows {
		cells[i] = l.newCell(indexLeaf, 0, recordOf(column(r), r.id))
	}
	l.putTree(root, indexLeaf, cells, nil)
}
