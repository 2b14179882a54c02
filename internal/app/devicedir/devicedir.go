// Package devicedir lays out a device's folder, so that a crash at any point of setting it up
// can be made good by doing the same again.
//
// All that the folder holds is sealed under a random key. The key file keeps that under a
// passphrase or an app's key, or else in the clear (key.go). A new secret gets a new key (protect.go).
package devicedir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
)

// The files, in the order in which they are made. The device has joined once it has a card.
const (
	keyFile      = "key"
	identityFile = "identity"
	trustFile    = "trust"
	mailFile     = "mail.db"
	cardFile     = "card"

	bulkDir     = "mail.bulk"
	reserveFile = "mail.reserve"
	agesFile    = "mail.db-ages"
	addressFile = "addresses"
	dealFile    = "deal"

	spareSuffix = ".copy" // of the key, identity, trust, card and deal files
	draftSuffix = ".new"
)

var (
	// ErrNotJoined reports a folder without a card.
	ErrNotJoined = errors.New("no device has joined a network in this folder: run 'driftwood join', or check --dir")
	// ErrInUse reports a folder that is open already.
	ErrInUse = durable.ErrLocked
)

// A Folder is where a device lives, and what unlocks it.
type Folder struct {
	Dir    string
	Secret Secret
	Disk   durable.Disk        // nil: the real one
	Clock  func() host.Reading // nil: the real one

	OnUpgrade func() // if set, it is called once the folder of an earlier release has been converted
}

func (f Folder) path(name string) string { return filepath.Join(f.Dir, name) }

// exists is for whatever destroys or skips a file, since a look that fails is no answer.
func (f Folder) exists(name string) (bool, error) {
	_, err := os.Stat(f.path(name))
	return err == nil, unlessAbsent(err)
}

// has is true also if the folder may have the file.
func (f Folder) has(name string) bool {
	_, err := durable.Lstat(f.path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (f Folder) disk() durable.Disk {
	if f.Disk == nil {
		return durable.OwnedAs{Path: f.path(identityFile)}
	}
	return f.Disk
}

func (f Folder) now() host.Reading {
	if f.Clock == nil {
		return live.SystemClock()
	}
	return f.Clock()
}

// removeBoth removes a file and its copy.
func (f Folder) removeBoth(name string) error {
	return errors.Join(unlessAbsent(f.disk().Remove(f.path(name))), unlessAbsent(f.disk().Remove(f.path(name+spareSuffix))))
}

// lost explains a file that a device cannot do without. Starting afresh is no way out, because
// a device that forgot its roster could be led back to one that has been replaced.
func (f Folder) lost(name string, cause error) error {
	return fmt.Errorf("%s is missing or damaged: %w\nRestore a backup, or ask your operator to enrol a replacement device, in a new folder", f.path(name), cause)
}

// A held folder is locked against other programs. Once it is unlocked it has its key.
type held struct {
	Folder
	lock   io.Closer
	record *keyRecord
	keys   atomic.Pointer[keyring]
}

// hold takes the folder, and clears up after a wipe or a restore that was cut short.
func (f Folder) hold() (*held, error) {
	if err := durable.MkdirAll(f.Dir); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(f.Dir)
	if errors.Is(err, ErrInUse) {
		err = fmt.Errorf("%s: %w: stop 'driftwood run', or the app that has this device open", f.Dir, ErrInUse)
	}
	if err != nil {
		return nil, err
	}
	wiping, err := f.exists(wipingFile)
	if wiping {
		err = f.Wipe()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	f.dropRestoring() // a disk that takes no writes can still be read
	return &held{Folder: f, lock: lock}, nil
}

// unlocked takes the folder and its key, and converts what the first release wrote. If the folder
// has no device, the error is absent, or if that is nil a key is made.
func (f Folder) unlocked(absent error) (_ *held, err error) {
	h, err := f.hold()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			h.lock.Close()
		}
	}()
	if h.record, err = f.loadKey(f.disk()); err != nil {
		return nil, err
	}
	plainKeys, err := f.isFirstRelease()
	if err != nil && h.record != nil && !h.record.Converting {
		err = nil // the folder is sealed, so the identity's copy can stand in
	}
	plainMail := false
	if plainKeys {
		plainMail, err = boltfile.Is(f.path(mailFile))
	}
	switch {
	case err != nil:
	case h.record != nil && !h.record.Converting && plainMail:
		err = h.convertAgain()
	case h.record != nil:
		err = h.unlock(f.Secret)
	case plainKeys:
		err = h.makeKey(true)
	case f.has(identityFile):
		err = f.lost(keyFile+" or "+identityFile, fs.ErrNotExist)
	case f.has(cardFile):
		err = f.lost(identityFile, fs.ErrNotExist)
	case absent != nil:
		err = absent
	default:
		err = h.makeKey(false)
	}
	if err == nil && h.record.Converting {
		err = h.convert()
	}
	return h, err
}

func (h *held) seal(name string, contents []byte) []byte { return h.keys.Load().seal(name, contents) }

func (h *held) unseal(name string, sealed []byte) ([]byte, error) {
	contents, _, err := h.keys.Load().unseal(name, sealed)
	return contents, err
}

func (h *held) write(name string, contents []byte) error {
	return durable.Replace(h.disk(), h.path(name), h.seal(name, contents))
}
