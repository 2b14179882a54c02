package storedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/durable"
)

// A note says which store is the relay's own. It lies beside the key, so it stays when a volume does not.
type note struct {
	Store  string   `toml:"store"`
	Merged []merged `toml:"merged,omitempty"`
}

// merged is another store in the folder, as it was when the relay's own took in what could be read of it.
type merged struct {
	Store string   `toml:"store"`
	Whole bool     `toml:"whole"`
	Files []string `toml:"files"` // see listFiles
}

// readNote goes on without a note that does not parse. A rebuild then reads every store, and writes another.
func (f *Folder) readNote() error {
	f.note = note{}
	data, err := os.ReadFile(f.path(noteFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	isNoStore := func(path string) bool { return !filepath.IsLocal(path) || !storeName.MatchString(filepath.Base(path)) }
	err = toml.Unmarshal(data, &f.note)
	if err != nil || isNoStore(f.note.Store) || slices.ContainsFunc(f.note.Merged, func(m merged) bool { return isNoStore(m.Store) }) {
		f.Log.Warn("the note that names the store is damaged, so the relay makes a new store from all that it finds", "file", f.path(noteFile))
		f.note = note{}
	}
	return nil
}

func (f *Folder) writeNote(next note) error {
	data, err := toml.Marshal(next)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(f.path(noteFile), data, 0o600); err != nil {
		// If only the last sync has failed, the new note is in place, and is the one to go by.
		return errors.Join(err, f.readNote())
	}
	f.note = next
	return nil
}
