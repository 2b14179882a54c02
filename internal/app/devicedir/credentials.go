package devicedir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/card"
)

// A device that has joined keeps its identity and its card in two files each, since it opens no mail without them.

// replacedSuffix is for an identity that a restore has found under a key which it lacks. That key file may yet be put back.
const replacedSuffix = ".replaced"

func parseSealed[T any](h *held, name string, sealed []byte, parse func([]byte) (*T, error)) (*T, error) {
	data, err := h.unseal(name, sealed)
	if err != nil {
		return nil, err
	}
	return parse(data)
}

// load reads the identity or the card, from its copy if need be. It returns nil for one that does not exist.
// A copy that does not open counts as none, since an earlier release's wipe leaves it behind.
func load[T any](h *held, name string, parse func([]byte) (*T, error)) (*T, error) {
	read := func(file string) (*T, error) {
		sealed, err := os.ReadFile(h.path(file))
		if err != nil {
			return nil, unlessAbsent(err)
		}
		return parseSealed(h, name, sealed, parse)
	}
	value, err := read(name)
	if value != nil {
		return value, nil
	}
	for _, suffix := range []string{spareSuffix, replacedSuffix} {
		if value, _ = read(name + suffix); value != nil {
			return value, nil
		}
	}
	return nil, err
}

// credentials returns what the folder has so far of an identity and its card.
func (h *held) credentials() (*card.Identity, *card.Card, error) {
	identity, err := load(h, identityFile, card.ParseIdentity)
	if errors.Is(err, box.ErrForged) {
		err = fmt.Errorf("%w\nIf you have put back an earlier %s and its copy, put the later ones there again: they open the earlier mail too", err, keyFile)
	}
	if err != nil {
		return nil, nil, h.lost(identityFile, err)
	}
	own, err := load(h, cardFile, card.Parse)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("%s is damaged, and has no sound copy: %w\nRemove it, and join with this device's pass again. That costs no mail", h.path(cardFile), err)
	case own != nil && identity == nil:
		return nil, nil, h.lost(identityFile, fs.ErrNotExist)
	case own != nil && !identity.Owns(own):
		return nil, nil, h.lost(cardFile, errors.New("it is for other keys"))
	}
	return identity, own, nil
}

// writeCredentials writes whichever of the four files are not as they should be.
func (h *held) writeCredentials(identity, card []byte) error {
	if err := h.writeBoth(identityFile, identity); err != nil {
		return err
	}
	return h.writeBoth(cardFile, card)
}

func (h *held) writeBoth(name string, contents []byte) error {
	for _, file := range []string{name, name + spareSuffix} {
		sealed, _ := os.ReadFile(h.path(file))
		if present, current, _ := h.keys.Load().unseal(name, sealed); current && bytes.Equal(present, contents) {
			continue
		}
		if err := durable.Replace(h.disk(), h.path(file), h.seal(name, contents)); err != nil {
			return err
		}
	}
	return nil
}

// keepCredentials mends their files, unless the folder has been wiped. If the disk refuses, the next start tries again.
func (f *Files) keepCredentials() {
	if f.held.has(keyFile) {
		f.held.writeCredentials(f.identity, f.card)
	}
}
