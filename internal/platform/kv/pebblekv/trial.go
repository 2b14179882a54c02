package pebblekv

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A trial lasts from Pebble's opening until the log has been replayed. Pebble takes a manifest that it misreads for one
// with a torn end, and removes the tables that the rest named. Only the replay shows that. So nothing is removed until
// then, and a trial that fails takes back the files that it made.
type trial struct {
	mu      sync.Mutex
	passed  bool
	made    []string
	removed []string
}

func (t *trial) noteMade(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.passed {
		t.made = append(t.made, name)
	}
}

// defers reports whether a removal has to wait, and then notes it.
func (t *trial) defers(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.passed {
		t.removed = append(t.removed, name)
	}
	return !t.passed
}

// pass makes the removals that have waited.
func (t *trial) pass(disk vfs.FS) {
	t.mu.Lock()
	t.passed = true
	t.mu.Unlock()
	for _, name := range t.removed {
		disk.Remove(name)
	}
}

// undo does nothing after pass. The newest file goes first, so no marker is left without its manifest.
func (t *trial) undo(disk vfs.FS) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.passed {
		return
	}
	for _, name := range slices.Backward(t.made) {
		disk.Remove(name)
	}
}
