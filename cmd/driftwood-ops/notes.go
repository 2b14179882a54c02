package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
)

// takeNotes copies what another desk's folder knows of servers, removed relays, dropped mirrors and the site, where this one has no word of its own.
func (f dirFlag) takeNotes(from dirFlag) error {
	// A server that has yet to prove its key is left out, since whoever has that folder could prove one for it.
	isProved := func(file string) bool {
		entry, err := from.serverNotes().Entry(strings.TrimSuffix(file, ".toml"))
		return err == nil && entry.Key != nil
	}
	all := func(string) bool { return true }
	return errors.Join(
		copyMissing(string(from.serverNotes()), string(f.serverNotes()), isProved), copyMissing(from.memory().Dir, f.memory().Dir, all),
		copyMissing(string(from.dropped()), string(f.dropped()), all), copyMissing(string(from.siteNotes()), string(f.siteNotes()), all))
}

func copyMissing(from, to string, wanted func(file string) bool) error {
	return fs.WalkDir(os.DirFS(from), ".", func(file string, entry fs.DirEntry, err error) error {
		if file == "." && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || !entry.Type().IsRegular() || !wanted(file) {
			return err
		}
		target := filepath.Join(to, file)
		if _, err := os.Stat(target); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		data, err := os.ReadFile(filepath.Join(from, file))
		if err == nil {
			err = durable.MkdirAll(filepath.Dir(target))
		}
		if err != nil {
			return err
		}
		return durable.WriteFile(target, data, 0o600)
	})
}
