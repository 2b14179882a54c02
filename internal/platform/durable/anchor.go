package durable

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrGone reports an open file that has lost its name. Writes to it still succeed, and no later
// start would find them.
var ErrGone = errors.New("it was removed, moved or replaced while in use")

// An Anchor remembers which file a path named.
type Anchor struct {
	path string
	file fs.FileInfo
}

// NewAnchor is for a file that the caller has open, so that no other can take its number.
func NewAnchor(path string) (Anchor, error) {
	info, err := Stat(path)
	return Anchor{path, info}, err
}

// Check returns ErrGone if the path no longer names that file. The zero Anchor always holds.
func (a Anchor) Check() error {
	if a.file == nil {
		return nil
	}
	info, err := Stat(a.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !sameFile(a.file, info) {
		return fmt.Errorf("%s: %w", a.path, ErrGone)
	}
	return err
}
