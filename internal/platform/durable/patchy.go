package durable

import (
	"errors"
	"io"
	"syscall"
)

// A PatchyFile reads its bad sectors as zeros, for a caller that has checksums.
type PatchyFile struct {
	File io.ReaderAt
	Size int64
	// DiskWorks follows a failed read. If it reports false, the whole disk is away, and the read fails.
	DiskWorks func() bool
}

// ReadAt implements io.ReaderAt.
func (f PatchyFile) ReadAt(p []byte, at int64) (n int, err error) {
	const sector = 512
	if n, err = f.File.ReadAt(p, at); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n, err = 0, nil; n < len(p) && err == nil; {
		from := at + int64(n)
		if from >= f.Size {
			return n, io.EOF
		}
		part := p[n:][:min(int64(len(p)-n), sector-from%sector, f.Size-from)]
		if err = f.readSector(part, from); err == nil {
			n += len(part)
		}
	}
	return n, err
}

// readSector takes a sector for bad only if it fails between two moments at which the disk works.
func (f PatchyFile) readSector(p []byte, at int64) error {
	for range 2 {
		if _, err := ReadAt(f.File, p, at); !errors.Is(err, syscall.EIO) || !f.DiskWorks() {
			return err
		}
	}
	clear(p)
	return nil
}

// EitherEndReads asks the disk, and not the cache.
func EitherEndReads(file io.ReaderAt, size int64) bool {
	DropCache(file)
	first, _ := file.ReadAt(make([]byte, 1), 0)
	last, _ := file.ReadAt(make([]byte, 1), size-1)
	return first+last > 0
}
