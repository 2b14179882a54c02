package volume

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// The first two chunks each have a head, which says where two copies of the table are. A commit writes the same head to
// both, one after the other. So a power cut tears at most one, and damage to one never leads back to an older table.
//
// A head is the mark, its body's length, the body, and a CRC-32 of all those. The numbers are big-endian.
const (
	headCount = 2
	mark      = "driftwood volume"
	format    = 1

	longestName = 255
)

type head struct {
	format, serial uint64
	size, sum      int64 // of the table
	copies         [2][]int
}

func (h *head) Code(c *wire.Coder) {
	if c.Uint(&h.format); h.format != format {
		return
	}
	c.Uint(&h.serial)
	c.Count(&h.size)
	c.Count(&h.sum)
	for i := range h.copies {
		codeChunks(c, &h.copies[i], h.size)
	}
}

func codeChunks(c *wire.Coder, chunks *[]int, size int64) {
	wire.List(c, chunks, math.MaxInt32, func(chunk *int, c *wire.Coder) {
		wire.Int(c, chunk, math.MaxInt32)
		c.Require(*chunk >= headCount)
	})
	c.Require(len(*chunks) == chunksFor(size))
}

func (h *head) bytes() []byte {
	body := wire.Marshal(nil, h)
	data := append(binary.BigEndian.AppendUint32([]byte(mark), uint32(len(body))), body...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// parseHead returns nil for one that is torn, damaged or absent.
func parseHead(chunk []byte) *head {
	const start = len(mark) + 4
	length := binary.BigEndian.Uint32(chunk[len(mark):])
	if !bytes.HasPrefix(chunk, []byte(mark)) || length > uint32(len(chunk)-start-4) {
		return nil
	}
	end, h := start+int(length), new(head)
	if binary.BigEndian.Uint32(chunk[end:]) != crc32.ChecksumIEEE(chunk[:end]) || wire.Unmarshal(chunk[start:end], h) != nil {
		return nil
	}
	return h
}

// An entry is a row of the table: a file, or a folder with all that is in it.
type entry struct {
	name    string
	folder  bool
	size    int64
	chunks  []int
	entries []entry
}

func (e *entry) Code(c *wire.Coder) {
	c.String(&e.name, longestName)
	if c.Flags(&e.folder); e.folder {
		wire.List(c, &e.entries, math.MaxInt32, (*entry).Code)
	} else {
		c.Count(&e.size)
		codeChunks(c, &e.chunks, e.size)
	}
}

func entryOf(name string, n *node) entry {
	e := entry{name: name, folder: n.isFolder(), size: n.size, chunks: n.chunks}
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		e.entries = append(e.entries, entryOf(name, n.children[name]))
	}
	return e
}

func (v *Volume) nodeOf(e entry) *node {
	n := v.newNode(e.folder)
	n.size, n.chunks = e.size, e.chunks
	for _, child := range e.entries {
		n.children[child.name] = v.nodeOf(child)
	}
	return n
}

// load reads the newest head's table, and leaves that head on disk twice.
func (v *Volume) load(size int64) error {
	var heads [headCount]*head
	newest := 0
	for i := range heads {
		chunk := make([]byte, chunkSize)
		if at := int64(i) * chunkSize; at < size {
			if err := v.read(chunk[:min(chunkSize, size-at)], at); err != nil {
				return err
			}
		}
		heads[i] = parseHead(chunk)
		if heads[i] != nil && heads[i].format != format {
			return ErrNewer
		}
		if heads[i] != nil && (heads[newest] == nil || heads[i].serial > heads[newest].serial) {
			newest = i
		}
	}
	switch {
	case heads[newest] == nil && size > headCount*chunkSize:
		return ErrDamaged
	case heads[newest] == nil: // a volume grows only once it has its heads
		v.stored = head{format: format}
		if err := v.writeHeads(v.stored); err != nil {
			return err
		}
		return v.flush()
	}
	v.stored = *heads[newest]
	if err := v.readTable(); err != nil {
		return err
	}
	// A program that was killed may have left this head, or the other, only in the system's memory.
	if err := v.medium.Flush(); err != nil {
		return err
	}
	if other := 1 - newest; heads[other] == nil || heads[other].serial != v.stored.serial {
		if err := v.write(v.stored.bytes(), int64(other)*chunkSize); err != nil {
			return err
		}
	}
	return v.flush()
}

func (v *Volume) readTable() error {
	if v.stored.size == 0 {
		return nil
	}
	for _, chunks := range v.stored.copies {
		var root entry
		table := make([]byte, v.stored.size)
		if eachPart(chunks, table, 0, v.read) == nil && int64(crc32.ChecksumIEEE(table)) == v.stored.sum && wire.Unmarshal(table, &root) == nil {
			v.root = v.nodeOf(root)
			return nil
		}
	}
	return ErrDamaged
}

// writeTable returns the head that leads to what it has written.
func (v *Volume) writeTable() (head, error) {
	table := wire.Marshal(nil, new(entryOf("", v.root)))
	next := head{format: format, serial: v.stored.serial + 1, size: int64(len(table)), sum: int64(crc32.ChecksumIEEE(table))}
	each := chunksFor(next.size)
	// A table may grow only if the one after it will fit too, or a full volume could not record a deletion.
	growth := max(each-chunksFor(v.stored.size), 0)
	if err := v.haveFree(len(next.copies) * (each + growth)); err != nil {
		return next, err
	}
	for i := range next.copies {
		next.copies[i] = slices.Clone(v.space.free[i*each:][:each])
		if err := eachPart(next.copies[i], table, 0, v.write); err != nil {
			return next, err
		}
	}
	if len(next.bytes()) > chunkSize {
		return next, errFull
	}
	return next, nil
}

// writeHeads returns once the first is on disk. The caller flushes the second.
func (v *Volume) writeHeads(h head) error {
	data := h.bytes()
	if err := v.write(data, 0); err != nil {
		return err
	}
	if err := v.flush(); err != nil {
		return err
	}
	return v.write(data, chunkSize)
}
