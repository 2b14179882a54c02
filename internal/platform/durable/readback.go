package durable

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
)

// ErrNotKept reports a disk that has taken a write without an error, and gives other bytes back. Worn sticks do.
var ErrNotKept = errors.New("the disk has not kept what was written: use another")

// Fill has write fill a new file that is open for reading too. It returns nil once the disk gives the same bytes back.
// It closes the file.
func Fill(file *os.File, write func(io.Writer) error) error {
	written, kept := sha256.New(), sha256.New()
	err := write(io.MultiWriter(file, written))
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		DropCache(file)
		_, err = io.Copy(kept, io.NewSectionReader(file, 0, 1<<62))
	}
	if err == nil && !bytes.Equal(written.Sum(nil), kept.Sum(nil)) {
		err = &fs.PathError{Op: "write", Path: file.Name(), Err: ErrNotKept}
	}
	closeErr := file.Close()
	return cmp.Or(err, closeErr)
}

// Uncache has the next reads of a file come from its disk, also if another program has only just copied it there.
// What is no file, or cannot be opened, is left to those reads.
func Uncache(path string) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return
	}
	if file, err := os.Open(path); err == nil {
		file.Sync() // the system drops nothing that it has yet to write
		DropCache(file)
		file.Close()
	}
}
