package sqlitekv

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// This file writes SQLite's trees, as https://sqlite.org/fileformat.html specifies them. Only inplace.go needs that.

// A cell is one entry of a tree's page, with the pages in which it goes on.
type cell struct {
	bytes    []byte
	overflow []int64
}

// A pointer is a page's entry in the pointer map: what it is, and which page leads to it.
type pointer struct {
	role   byte
	parent int64
}

const rootPage, freePage, firstOverflow, laterOverflow, childPage = 1, 2, 3, 4, 5

// A layout is the pages that are to be written over a file, and the use of those that stay.
type layout struct {
	pages    map[int64][]byte
	pointers map[int64]pointer
	taken    map[int64]bool
	spared   map[int64]bool // not to be taken for now
	last     int64          // that was taken
}

// take returns the lowest page that may be written.
func (l *layout) take() int64 {
	l.last = max(l.last, sparesRoot) + 1
	for l.taken[l.last] || l.spared[l.last] || isPointerMap(l.last) || l.last == lockPage {
		l.last++
	}
	l.taken[l.last] = true
	return l.last
}

// appendVarint is for numbers below 2^56.
func appendVarint(b []byte, n int64) []byte {
	for shift := max(bits.Len64(uint64(n))-1, 0) / 7 * 7; shift > 0; shift -= 7 {
		b = append(b, byte(n>>shift)|0x80)
	}
	return append(b, byte(n)&0x7f)
}

func cutVarint(b []byte) (n int64, rest []byte) {
	for ; b[0] >= 0x80; b = b[1:] {
		n = n<<7 | int64(b[0]&0x7f)
	}
	return n<<7 | int64(b[0]), b[1:]
}

// recordOf takes a few of the values that a statement does.
func recordOf(values ...any) []byte {
	var types, data []byte
	for _, value := range values {
		kind := 0 // NULL
		switch v := value.(type) {
		case []byte:
			kind, data = 12+2*len(v), append(data, v...)
		case checksummed:
			kind, data = 13+2*len(v), append(data, v...)
		case int64:
			size := bits.Len64(uint64(v))/8 + 1
			kind = size
			if size > 4 {
				kind, size = 6, 8
			}
			data = append(data, binary.BigEndian.AppendUint64(nil, uint64(v))[8-size:]...)
		}
		types = appendVarint(types, int64(kind))
	}
	return slices.Concat([]byte{byte(len(types) + 1)}, types, data)
}

// overflowRoom is what an overflow page holds, after the number of the next.
const overflowRoom = pageRoom - 4

// localSize is how much of a record lies in its cell.
func localSize(kind byte, size int) int {
	const least = (pageRoom-12)*32/255 - 23
	most := (pageRoom-12)*64/255 - 23
	if kind == tableLeaf {
		most = pageRoom - 35
	}
	if size <= most {
		return size
	}
	if local := least + (size-least)%overflowRoom; local <= most {
		return local
	}
	return least
}

func putNumber(at []byte, n int64) { binary.BigEndian.PutUint32(at, uint32(n)) }

// newCell is for a leaf. Only a table's has an id.
func (l *layout) newCell(kind byte, id int64, record []byte) (c cell) {
	c.bytes = appendVarint(nil, int64(len(record)))
	if kind == tableLeaf {
		c.bytes = appendVarint(c.bytes, id)
	}
	local := localSize(kind, len(record))
	c.bytes = append(c.bytes, record[:local]...)
	if local == len(record) {
		return c
	}
	c.bytes = append(c.bytes, 0, 0, 0, 0)
	link := c.bytes[len(c.bytes)-4:]
	for part := range slices.Chunk(record[local:], overflowRoom) {
		number, page := l.take(), make([]byte, pageRoom)
		putNumber(link, number)
		copy(page[4:], part)
		l.pages[number], c.overflow, link = page, append(c.overflow, number), page
	}
	return c
}

// hang notes the page from which a cell's overflow hangs.
func (l *layout) hang(overflow []int64, from int64) {
	next := pointer{firstOverflow, from}
	for _, number := range overflow {
		l.taken[number], l.pointers[number], next = true, next, pointer{laterOverflow, number}
	}
}

// sizesIn returns those of a page's header, and of the child's number that goes before each cell.
func sizesIn(kind byte) (header, child int) {
	if kind == tableLeaf || kind == indexLeaf {
		return 8, 0
	}
	return 12, 4
}

// fitting is how many of the first cells fit into a page.
func fitting(kind byte, cells []cell) int {
	used, child := sizesIn(kind)
	for i, c := range cells {
		used += 2 + child + len(c.bytes)
		if used > pageRoom {
			return i
		}
	}
	return len(cells)
}

// put makes a page of a tree. A branch takes one more child than it has cells.
func (l *layout) put(number int64, kind byte, cells []cell, children []int64) {
	header, child := sizesIn(kind)
	page, at := make([]byte, pageRoom), pageRoom
	for i, c := range cells {
		at -= child + len(c.bytes)
		binary.BigEndian.PutUint16(page[header+2*i:], uint16(at))
		copy(page[at+child:], c.bytes)
		l.hang(c.overflow, number)
		if child > 0 {
			l.link(page[at:], children[i], number)
		}
	}
	if child > 0 {
		l.link(page[8:], children[len(cells)], number)
	}
	page[0] = kind
	binary.BigEndian.PutUint16(page[3:], uint16(len(cells)))
	binary.BigEndian.PutUint16(page[5:], uint16(at))
	l.pages[number] = page
}

func (l *layout) link(at []byte, child, parent int64) {
	putNumber(at, child)
	l.pointers[child] = pointer{childPage, parent}
}

// putTree makes one level of a tree and all above it. The cell between two pages goes up a level, so this is not for a table's leaves.
func (l *layout) putTree(root int64, kind byte, cells []cell, children []int64) {
	if fitting(kind, cells) == len(cells) {
		l.put(root, kind, cells, children)
		l.pointers[root] = pointer{role: rootPage}
		return
	}
	var dividers []cell
	var pages []int64
	for at := 0; at < len(cells); at++ {
		count := fitting(kind, cells[at:])
		if at+count == len(cells)-1 {
			count-- // or the last page would be empty
		}
		pages = append(pages, l.take())
		l.put(l.last, kind, cells[at:at+count], children[min(at, len(children)):])
		at += count
		if at < len(cells) {
			dividers = append(dividers, cells[at])
		}
	}
	if kind == indexLeaf {
		kind = indexBranch
	}
	l.putTree(root, kind, dividers, pages)
}

// putFreeList lists every page that has no use, up to the last that has, and then makes the pointer map. It fills in the first page.
func (l *layout) putFreeList(first []byte) (count, free int64) {
	const freeListAt, freeCountAt = 32, 36
	for number := range l.pointers {
		count = max(count, number)
	}
	var head int64
	var entries []byte
	for number := int64(2); number <= count; number++ {
		if isPointerMap(number) {
			entries = make([]byte, pageRoom)
			l.pages[number] = entries
			continue
		}
		p, used := l.pointers[number]
		if !used && number != lockPage {
			l.pages[number] = make([]byte, pageRoom)
			putNumber(l.pages[number], head)
			p.role, head, free = freePage, number, free+1
		}
		entries[0] = p.role
		putNumber(entries[1:], p.parent)
		entries = entries[5:]
	}
	putNumber(first[pageCountAt:], count)
	putNumber(first[freeListAt:], head)
	putNumber(first[freeCountAt:], free)
	return count, free
}
