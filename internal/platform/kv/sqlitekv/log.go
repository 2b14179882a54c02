package sqlitekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// SQLite's write-ahead log is a header and then frames, each a frame header and a page. Frame
// headers hold checksums of their pages, so they are sealed too.
const (
	logHeaderSize   = 32
	frameHeaderSize = 24
	frameSize       = frameHeaderSize + pageSize

	logSaltsAt, frameSaltsAt, saltsSize = 16, 8, 8
)

// A logFile is the write-ahead log on disk. It only grows, until a checkpoint empties it.
type logFile struct {
	sealedFile
	ages   *ages
	age    uint32 // of its header, and so of every frame
	headed bool   // it has a sound header
	header []byte // as it was found
	salts  []byte // of that header

	length  *atomic.Int64 // of the file, in which zeros may follow the frames
	written int64         // all beyond this is zeros
	copying bool          // the file system has wanted room to overwrite it

	size   int64 // as SQLite sees it
	synced int64 // the size after the last commit that is on disk

	// SQLite writes a frame in two parts, which are sealed together.
	frame     [frameSize]byte
	frameAt   int64 // -1 for none
	unwritten bool
}

// onDisk is where an offset lies in the file, whose header has grown by being sealed.
func onDisk(at int64) int64 {
	if at == 0 {
		return 0
	}
	return at + box.Overhead
}

func (l *logFile) contents() []byte { return l.frame[:frameHeaderSize+pageRoom] }

func (l *logFile) measureFile() error {
	info, err := l.Stat()
	if err == nil {
		l.length.Store(info.Size())
		l.written = info.Size()
	}
	return err
}

func (l *logFile) put(contents []byte, at int64) error {
	end := at + int64(len(contents)) + box.Overhead
	l.written = max(l.written, end)
	err := l.write(contents, at, l.age)
	switch {
	case err == nil:
		l.length.Store(max(l.length.Load(), end))
	case durable.Full(err) && end <= l.length.Load():
		l.copying = true
	}
	return err
}

// shorten gives up some of the zeros at the file's end.
func (l *logFile) shorten(length int64) {
	length = max(length, onDisk(l.size))
	if length < l.length.Load() && l.Truncate(length) == nil {
		l.length.Store(length)
	}
}

func (l *logFile) flush() error {
	if !l.unwritten {
		return nil
	}
	l.unwritten = false
	return l.put(l.contents(), onDisk(l.frameAt))
}

// seek makes l.frame the frame that holds an offset, and returns it from there on.
func (l *logFile) seek(at int64) ([]byte, error) {
	start := at - (at-logHeaderSize)%frameSize
	if start != l.frameAt {
		err := l.flush()
		l.frameAt = -1
		if err == nil && start < l.size {
			err = l.readFrame(start)
		}
		if err != nil {
			return nil, err
		}
		l.frameAt = start
	}
	return l.frame[at-start:], nil
}

func (l *logFile) readFrame(at int64) error {
	age, err := l.read(l.contents(), onDisk(at))
	// A folder may hold a log that release 2.0.0 has found and gone on with. Its frames have no age, but they repeat the header's salts.
	continued := age == 0 && bytes.Equal(l.frame[frameSaltsAt:][:saltsSize], l.salts)
	if err == nil && age != l.age && l.headed && !continued {
		return kv.Damaged(errOtherAge)
	}
	return err
}

func (l *logFile) readAt(p []byte, at int64) error {
	if at >= l.size {
		return io.EOF
	}
	if at < logHeaderSize {
		var header [logHeaderSize]byte
		_, err := l.read(header[:], 0)
		copy(p, header[at:])
		return err
	}
	frame, err := l.seek(at)
	copy(p, frame)
	return err
}

func (l *logFile) writeAt(p []byte, at int64) error {
	if at == 0 {
		l.size, l.age, l.headed, l.salts = logHeaderSize, l.ages.now, true, nil
		return l.put(p, 0)
	}
	frame, err := l.seek(at)
	if err != nil {
		return err
	}
	copy(frame, p)
	l.unwritten, l.size = true, max(l.size, l.frameAt+frameSize)
	return nil
}

// rewind forgets what is not synced. Trim must follow before the next write.
func (l *logFile) rewind() { l.size, l.frameAt, l.unwritten = l.synced, -1, false }

// trim erases what lies beyond the log's size, durably, so that no old frame can mix with new ones. Up to
// so many bytes of the file are kept, as zeros.
func (l *logFile) trim(keep func() int64) error {
	if err := l.ages.noteTrim(l.size); err != nil {
		return err
	}
	end := onDisk(l.size)
	length := max(end, min(keep(), l.length.Load()))
	if err := l.Truncate(length); err != nil {
		return err
	}
	l.length.Store(length)
	// The header goes last, since its age shows that the frames which a power cut leaves are spent.
	for _, from := range []int64{max(end, onDisk(logHeaderSize)), end} {
		if until := min(l.written, length); from < until {
			if err := l.zero(from, until); err != nil {
				l.copying = l.copying || durable.Full(err)
				return err
			}
			l.written = from
		}
	}
	l.written, l.headed = end, l.headed && end > 0
	return l.Sync()
}

// zero overwrites part of the file, durably.
func (l *logFile) zero(from, until int64) error {
	if err := fillWithZeros(l, from, until); err != nil {
		return err
	}
	return l.Sync()
}

// pagesAfter is the size of the database if the current frame ends a commit, and otherwise zero.
func (l *logFile) pagesAfter() int64 { return int64(binary.BigEndian.Uint32(l.frame[4:])) }

// measure finds the end of the last commit that is whole. A power cut can tear only the very last
// commit, so if two end after a bad frame, damage has cost some that were confirmed.
func (l *logFile) measure() (wentBack bool, err error) {
	info, err := l.Stat()
	if err != nil {
		return false, err
	}
	l.size, l.synced, l.frameAt = info.Size()-box.Overhead, 0, -1
	defer l.rewind()
	header := make([]byte, logHeaderSize)
	l.age, err = l.read(header, 0)
	l.header, l.salts = header, header[logSaltsAt:][:saltsSize]
	if l.headed = err == nil; err != nil && !errors.Is(err, kv.ErrDamaged) {
		return false, err
	}
	whole, commitsLost := l.headed, 0
	for at := int64(logHeaderSize); at+frameSize <= l.size; at += frameSize {
		_, err := l.seek(at)
		switch {
		case errors.Is(err, kv.ErrDamaged):
			whole = false
		case err != nil:
			return false, err
		case l.pagesAfter() > 0 && whole:
			l.synced = at + frameSize
		case l.pagesAfter() > 0:
			commitsLost++
		}
	}
	return commitsLost > 1, nil
}

// copyInto is a checkpoint for a database that SQLite cannot open.
func (l *logFile) copyInto(main *mainFile) error {
	for at := int64(logHeaderSize); at < l.synced; at += frameSize {
		frame, err := l.seek(at)
		if err == nil {
			err = main.writePage(int64(binary.BigEndian.Uint32(frame)), frame[frameHeaderSize:][:pageRoom])
		}
		if err == nil && at+frameSize == l.synced {
			err = main.keepPages(l.pagesAfter())
		}
		if err != nil {
			return err
		}
	}
	return main.sync()
}
