// Package volume keeps a tree of files inside one file, for a browser. Flushing a browser's file does not put its name
// on disk, and nothing else does, so a power cut could lose any new file whole.
//
// The volume is a row of chunks. A table says which chunks make up each file (table.go). Data is written in place,
// as on any file system. A chunk is used again only once a table without it is on disk, and is zeroed first, because
// what has been deleted must not stay behind in a file that can be copied.
package volume

import (
	"errors"
	"fmt"
	"io"
	"sync"
)

// A Medium is the one file. A write or a change of size is on disk only after Flush.
type Medium interface {
	io.ReaderAt
	io.WriterAt
	Size() (int64, error)
	// Truncate fails with syscall.ENOSPC if the file may not grow.
	Truncate(size int64) error
	Flush() error
}

// Why a volume cannot be used.
var (
	ErrDamaged = errors.New("the list of the device's files is damaged")
	ErrNewer   = errors.New("a newer Driftwood wrote the device's files")
	// ErrFailed follows a failed flush, after which nobody knows what is on disk. The volume must be mounted again.
	ErrFailed = errors.New("the disk has failed")
)

// A Volume is safe for concurrent use. Its paths are absolute, and its errors about them are a syscall.Errno.
type Volume struct {
	mu      sync.Mutex
	medium  Medium
	failure error

	root     *node
	nameless map[*node]struct{} // files that were removed while open
	lastID   uint64

	space   space
	granted int  // chunks that the medium has been allowed
	stored  head // the one on disk
	changed bool // the table on disk is out of date
	written bool // since the last flush
}

// Mount opens a volume, or makes one on an empty medium.
func Mount(medium Medium) (*Volume, error) {
	size, err := medium.Size()
	if err != nil {
		return nil, err
	}
	v := &Volume{medium: medium, nameless: make(map[*node]struct{})}
	v.root = v.newNode(true)
	if err := v.load(size); err != nil {
		return nil, err
	}
	v.space.held = make([]int32, max(size/chunkSize, headCount))
	v.takeStock()
	return v, nil
}

// Sync returns once all files, with their names, are on disk, and what they no longer hold is not.
func (v *Volume) Sync() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.changed {
		return v.commit()
	}
	return v.flush()
}

// commit puts the table on disk, after the data that it names.
func (v *Volume) commit() error {
	next, err := v.writeTable()
	if err != nil {
		return err
	}
	if err := v.flush(); err != nil {
		return err
	}
	if err := v.writeHeads(next); err != nil {
		return v.fail(err)
	}
	v.stored, v.changed = next, false
	if err := v.release(); err != nil {
		return v.fail(err)
	}
	return nil
}

func (v *Volume) flush() error {
	if v.failure != nil || !v.written {
		return v.failure
	}
	if err := v.medium.Flush(); err != nil {
		return v.fail(err)
	}
	v.written = false
	return nil
}

func (v *Volume) fail(cause error) error {
	if v.failure == nil {
		v.failure = fmt.Errorf("%w: %w", ErrFailed, cause)
	}
	return v.failure
}

func (v *Volume) write(p []byte, at int64) error {
	if v.failure != nil {
		return v.failure
	}
	v.written = true
	_, err := v.medium.WriteAt(p, at)
	return err
}

// read fails if the medium is shorter than the table says.
func (v *Volume) read(p []byte, at int64) error {
	_, err := io.ReadFull(io.NewSectionReader(v.medium, at, int64(len(p))), p)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
