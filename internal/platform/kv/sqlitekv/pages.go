package sqlitekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"
	"syscall"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// SQLite leaves the last box.Overhead bytes of each page alone, so a sealed page is no larger.
const (
	pageSize = 4096
	pageRoom = pageSize - box.Overhead
)

// A sealedFile is a file of boxes, each labelled with its place.
type sealedFile struct {
	durable.File
	key    *box.Key
	former *[]box.Key // nil for none
	kind   byte       // zero if each box has a key of its own, and so needs no label
	mended func()
	failed func(at int64, size int) // the disk would not give these bytes
	buffer []byte
}

func (f *sealedFile) label(at int64) []byte {
	if f.kind == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64([]byte{f.kind}, uint64(at))
}

// read fills contents from the box at an offset, and returns its age. Anything but a sound box is damage.
func (f *sealedFile) read(contents []byte, at int64) (age uint32, err error) {
	size := len(contents) + box.Overhead
	if cap(f.buffer) < size {
		f.buffer = make([]byte, size)
	}
	sealed := f.buffer[:size]
	for range 2 { // the wrong bytes may have come from the way to the disk
		if _, err = durable.ReadAt(f.File, sealed, at); err != nil {
			break
		}
		var mended bool
		if mended, err = f.open(contents, sealed, at); err != nil {
			durable.DropCache(f.File) // which would only repeat them
			continue
		}
		if mended {
			f.WriteAt(sealed, at) // these are the bytes that it had, so a torn or failed write does no harm
			f.mended()
		}
		return box.Number(sealed), nil
	}
	if errors.Is(err, syscall.EIO) {
		f.failed(at, size)
	}
	if err == box.ErrForged || err == io.EOF || errors.Is(err, syscall.EIO) {
		return 0, kv.Damaged(fmt.Errorf("at byte %d: %w", at, err))
	}
	return 0, err
}

func (f *sealedFile) open(contents, sealed []byte, at int64) (mended bool, err error) {
	_, mended, err = f.key.Open(contents[:0], sealed, f.label(at))
	for i := 0; err != nil && f.former != nil && i < len(*f.former); i++ {
		_, mended, err = (*f.former)[i].Open(contents[:0], sealed, f.label(at))
	}
	return mended, err
}

func (f *sealedFile) write(contents []byte, at int64, age uint32) error {
	f.buffer = f.key.SealNumbered(f.buffer[:0], contents, f.label(at), age)
	_, err := f.WriteAt(f.buffer, at)
	return err
}

// pages are a database as SQLite sees it. They are numbered from 1, and have pageRoom bytes each.
type pages interface {
	readPage(number int64, page []byte) error
	writePage(number int64, page []byte) error
	pageCount() int64
	keepPages(count int64) error
}

// A mainFile is the pages on disk. Zeros may follow them, which hold the room for those in the log.
type mainFile struct {
	sealedFile
	ages   *ages
	count  int64
	length int64 // in pages, with the zeros
	ahead  int64 // how many pages of zeros outlast a checkpoint
	clean  [pageRoom]byte
	frozen atomic.Pointer[frozenFile] // while a snapshot is read
}

func (f *mainFile) measure() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	f.length = info.Size() / pageSize
	page := make([]byte, pageSize)
	for f.count = f.length; f.count > 0; f.count-- {
		if _, err := f.ReadAt(page, (f.count-1)*pageSize); err != nil || slices.Max(page) > 0 {
			break
		}
	}
	return nil
}

func (f *mainFile) readPage(number int64, page []byte) error {
	age, err := f.readAnyAge(number, page)
	if err != nil {
		return err
	}
	return f.ages.check(number, age)
}

func (f *mainFile) readAnyAge(number int64, page []byte) (age uint32, err error) {
	return f.read(page, (number-1)*pageSize)
}

// mark is of the page that was last read or written. It is ciphertext, and so is new with every write.
func (f *mainFile) mark() uint32 { return binary.BigEndian.Uint32(f.buffer) | 1 }

// readAges finds out the ages of some pages. Those past the end have none.
func (f *mainFile) readAges(first int64, count int) []entry {
	found, page := make([]entry, count), make([]byte, pageRoom)
	for i := 0; i < count && first+int64(i) <= f.count; i++ {
		var err error
		if found[i].Age, err = f.readAnyAge(first+int64(i), page); err != nil {
			found[i].Age = anyAge
		}
	}
	return found
}

func (f *mainFile) writePage(number int64, page []byte) error {
	copy(f.clean[:], page)
	clear(unusedMiddle(number, f.clean[:]))
	f.frozen.Load().keep(number, number)
	err := f.write(f.clean[:], (number-1)*pageSize, f.ages.now)
	f.ages.renew(number, f.mark())
	if err == nil {
		f.count, f.length = max(f.count, number), max(f.length, number)
	}
	return err
}

func (f *mainFile) pageCount() int64 { return f.count }

func (f *mainFile) keepPages(count int64) error {
	length := max(count, min(f.length, count+f.ahead))
	if count == f.count && length == f.length {
		return nil
	}
	f.frozen.Load().keep(count+1, mostPages)
	err := f.Truncate(length * pageSize)
	if used := min(f.count, length); err == nil && used > count {
		err = fillWithZeros(f, count*pageSize, used*pageSize)
	}
	if err == nil {
		f.count, f.length = count, length
	}
	return err
}

// lengthen takes the room for so many pages in all, or none of it.
func (f *mainFile) lengthen(length int64) error {
	if err := fillWithZeros(f, f.length*pageSize, length*pageSize); err != nil {
		f.frozen.Load().keep(f.length+1, mostPages)
		f.Truncate(f.length * pageSize)
		return err
	}
	f.length = length
	return nil
}

// sync makes a checkpoint's pages durable, and then their ages.
func (f *mainFile) sync() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return f.ages.savePages(min(f.length, f.count+f.ahead))
}

// What this package needs of SQLite's file format, which is fixed for good.
const (
	indexBranch, tableBranch, indexLeaf, tableLeaf = 2, 5, 10, 13 // a page's first byte

	// Every other page starts with a page's number, whose first byte is zero up to here.
	mostPages = 1<<24 - 1

	// SQLite keeps the page at byte 2^30 for file locks, and never writes it.
	lockPage = 1<<30/pageSize + 1
)

// writtenPages yields the numbers of the pages that SQLite has written, in a file of so many.
func writtenPages(count int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for number := int64(1); number <= count; number++ {
			if number != lockPage && !yield(number) {
				return
			}
		}
	}
}

func isPointerMap(number int64) bool { return number%(pageRoom/5+1) == 2 }

// kindOf is the first byte of a page of a tree, and otherwise zero.
func kindOf(number int64, page []byte) byte {
	if number == 1 || isPointerMap(number) {
		return 0
	}
	return page[0]
}

// unusedMiddle is the gap between a page's list of rows and the rows. When SQLite moves rows to
// another page it may leave copies there, which secure_delete then misses.
func unusedMiddle(number int64, page []byte) []byte {
	header := 8
	switch kindOf(number, page) {
	case indexBranch:
		header = 12
	case indexLeaf, tableLeaf:
	default:
		return nil
	}
	rows, firstRow := int(binary.BigEndian.Uint16(page[3:])), int(binary.BigEndian.Uint16(page[5:]))
	if start := header + 2*rows; start < firstRow && firstRow <= len(page) {
		return page[start:firstRow]
	}
	return nil
}
