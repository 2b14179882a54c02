package durable

import "os"

// A Held is an Anchor for a folder. It keeps the folder open, so that no other can take its number.
type Held struct {
	Anchor
	dir *os.File
}

// Hold keeps the folder's volume busy until Close.
func Hold(path string) (*Held, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := dir.Stat()
	if err != nil {
		dir.Close()
		return nil, err
	}
	return &Held{Anchor{path, info}, dir}, nil
}

// Close lets the folder go.
func (h *Held) Close() error { return h.dir.Close() }
