package storedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/roster"
)

// HasRoster reports whether the relay in a folder has ever been given one.
func HasRoster(dir string) bool {
	return exists(filepath.Join(dir, startFile)) || slices.ContainsFunc(places, func(place string) bool {
		return rosterIn(filepath.Join(dir, place)) != nil
	})
}

// openVault returns the relay's trust state, and the roster in it. It is brought up to the roster that an
// earlier run left beside the key, and then to the one that this start was given.
func (f *Folder) openVault(given *roster.Bundle) (host.Vault, *roster.Bundle, error) {
	if err := durable.MkdirAll(f.path(dataDir, vaultDir)); err != nil {
		return nil, nil, err
	}
	vault, startPath := vaultIn(f.path(dataDir)), f.path(startFile)
	held, err := trust.Stored(vault)
	if err != nil && !errors.Is(err, trust.ErrUnpinned) {
		return nil, nil, err
	}
	first, firstErr := readRoster(startPath)
	switch {
	case held != nil && firstErr == nil && held.Fingerprint() != first.Fingerprint():
		return nil, nil, fmt.Errorf("%s is not this relay's: %w than %s does. Put the relay's own disk in its place", f.path(dataDir), roster.ErrOtherNetwork, startPath)
	case held == nil && firstErr == nil:
		if err := trust.Pin(vault, first, f.Clock()); err != nil {
			return nil, nil, err
		}
	case firstErr == nil:
		f.TakeRoster(first)
	case held == nil && given == nil && errors.Is(firstErr, fs.ErrNotExist):
		return nil, nil, errors.New("this relay has no roster yet: give it one with --roster")
	case held == nil && given == nil:
		return nil, nil, fmt.Errorf("give the relay a roster with --roster, since %s cannot be used: %w", startPath, firstErr)
	}
	if given != nil {
		if err := trust.Pin(vault, given, f.Clock()); err != nil {
			return nil, nil, fmt.Errorf("cannot start from the given roster: %w", err)
		}
	}
	held, err = trust.Stored(vault)
	if f.start = first; err == nil && firstErr != nil {
		err = f.writeStart(held)
	}
	return vault, held, err
}

// KeepAsStart copies a newer roster beside the key, so that the loss of the vault cannot seat a burned relay again.
// It may be given nil. If the disk refuses, the next call tries again.
func (f *Folder) KeepAsStart(held *roster.Bundle) {
	if held != nil && f.start != nil && held.Rank() > f.start.Rank() {
		f.writeStart(held)
	}
}

func (f *Folder) writeStart(b *roster.Bundle) error {
	err := durable.WriteFile(f.path(startFile), b.Bytes(), 0o600)
	if err == nil {
		f.start = b
	}
	return err
}

// checkVault returns durable.ErrGone once the vault has no file left. It mends the loss of one by itself, but
// takes the loss of both for a wipe, and would store no roster again.
func (f *Folder) checkVault() error {
	dir := f.path(dataDir, vaultDir)
	if trust.FilesAreGone(vaultPath(f.path(dataDir))) {
		return fmt.Errorf("%s: %w", dir, durable.ErrGone)
	}
	return nil
}

// TakeRoster advances the vault to a roster, if that is newer and not nil. It is only a head start, so it may fail.
func (f *Folder) TakeRoster(newer *roster.Bundle) {
	if newer != nil {
		trust.Pin(vaultIn(f.path(dataDir)), newer, f.Clock())
	}
}

// rosterIn is nil if a place has none that can be read.
func rosterIn(place string) *roster.Bundle {
	held, _ := trust.Stored(trust.ReadFile(vaultPath(place)))
	return held
}

func vaultPath(place string) string { return filepath.Join(place, vaultDir, "roster") }

func vaultIn(place string) host.Vault { return trust.OpenFile(vaultPath(place)) }

func readRoster(path string) (*roster.Bundle, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return roster.Parse(data)
}
