package durable

import (
	"fmt"
	"os"
)

// A Held is a folder that stays within reach after it is moved, unmounted or hidden by a mount.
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

// Path leads to the folder wherever it is now. Only on Linux does it lead anywhere.
func (h *Held) Path() string { return fmt.Sprintf("/proc/self/fd/%d", h.dir.Fd()) }

// Close lets the folder go.
func (h *Held) Close() error { return h.dir.Close() }
