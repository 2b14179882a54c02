package inventory

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/roster"
)

// A Folder keeps a file for each server that was given a script.
type Folder string

// An Entry is a server's ticket and, once that has proved it, its key.
type Entry struct {
	firstboot.Ticket
	Key *roster.Key `toml:"key,omitempty"`
}

// Path names a server's file.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name+".toml") }

// Entry fails with fs.ErrNotExist for a server that has had no script.
func (f Folder) Entry(name string) (e Entry, err error) {
	data, err := os.ReadFile(f.Path(name))
	if err != nil {
		return e, err
	}
	if err := toml.Unmarshal(data, &e); err != nil {
		return e, fmt.Errorf("%s: %w", f.Path(name), err)
	}
	if e.Secret == "" { // anyone could then prove a key for the server
		return e, fmt.Errorf("%s lacks its secret: remove it, and give the server a new script", f.Path(name))
	}
	return e, nil
}

// Save writes a server's entry.
func (f Folder) Save(name string, e Entry) error {
	data, err := toml.Marshal(e)
	if err == nil {
		err = durable.MkdirAll(string(f))
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(f.Path(name), data, 0o600)
}

// Issue returns a server's entry, with the secret that it was given before if there is one.
func (f Folder) Issue(name, network string, peers []string) (Entry, error) {
	e, err := f.Entry(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		e.Network, e.Secret = network, rand.Text()
	case err != nil:
		return e, err
	case e.Network != network:
		return e, fmt.Errorf("%s is a server of another network: give each network a folder of its own with --dir", f.Path(name))
	}
	e.Peers = peers
	return e, f.Save(name, e)
}
