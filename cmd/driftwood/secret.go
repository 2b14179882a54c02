package main

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/zalando/go-keyring"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/keyfile"
)

// keyStoreService names this program's entries in the system's key store.
const keyStoreService = "driftwood"

// givenSecret is what --passphrase-file holds, if anything.
func (f *folder) givenSecret() (device.Secret, error) {
	if f.PassphraseFile != "" && f.secret.Passphrase == "" {
		passphrase, err := (&keyfile.Flags{PassphraseFile: f.PassphraseFile}).Ask("")
		f.secret.Passphrase = passphrase.Text
		return f.secret, err
	}
	return f.secret, nil
}

// secretFor gets what a lock needs, from the flag, the key store or the terminal.
func (f *folder) secretFor(lock device.Lock, what string) (_ device.Secret, err error) {
	given, err := f.givenSecret()
	switch {
	case err != nil, given.Passphrase != "", lock.Protection == device.Unprotected:
		return given, err
	case lock.Protection == device.ByKey:
		f.secret, err = keyFromStore(lock)
	default:
		var typed keyfile.Passphrase
		typed, err = new(keyfile.Flags).Ask(what)
		f.secret.Passphrase = typed.Text
	}
	return f.secret, err
}

// ownSecret is secretFor the folder's own lock.
func (f *folder) ownSecret(dir string) (device.Secret, error) {
	lock, err := device.LockOf(dir)
	if err != nil {
		return device.Secret{}, err
	}
	return f.secretFor(lock, "this device")
}

// unlocking runs try, and asks for the secret only if that needs it. A running device does not.
func (f *folder) unlocking(try func(device.Options) error) error {
	secret, err := f.givenSecret()
	if err == nil {
		err = f.enter()
	}
	if err != nil {
		return err
	}
	options := optionsWith(secret)
	options.FetchLimit = int64(f.FetchLimit)
	if err = try(options); !errors.Is(err, device.ErrLocked) {
		return err
	}
	if options.Secret, err = f.ownSecret("."); err != nil {
		return err
	}
	return try(options)
}

func keyFromStore(lock device.Lock) (device.Secret, error) {
	stored, err := keyring.Get(keyStoreService, lock.ID)
	if err != nil {
		return device.Secret{}, fmt.Errorf("this device's key is kept by an app, or by the key store of the user and machine that protected it: %w", err)
	}
	key, err := hex.DecodeString(stored)
	return device.Secret{Key: key}, err
}

// newKeyInStore returns a key only once the key store has given it back.
func newKeyInStore() (device.Secret, error) {
	secret := device.Secret{Key: make([]byte, 32)}
	rand.Read(secret.Key)
	if err := keyring.Set(keyStoreService, secret.KeyID(), hex.EncodeToString(secret.Key)); err != nil {
		return device.Secret{}, fmt.Errorf("the system's key store cannot be used: %w", err)
	}
	return keyFromStore(device.Lock{ID: secret.KeyID()})
}

// forgetKey tidies the key store after a lock has been replaced or destroyed.
func forgetKey(lock device.Lock) {
	if lock.Protection == device.ByKey {
		keyring.Delete(keyStoreService, lock.ID)
	}
}

// joiningSecret is the folder's secret. A person who joins in an unprotected one is asked to choose.
func (f *folder) joiningSecret(dir string) (device.Secret, error) {
	secret, err := f.ownSecret(dir)
	if err != nil || secret.Passphrase != "" || secret.Key != nil || !cli.Attended() {
		return secret, err
	}
	cli.Remarkf("Whoever takes this machine can read its mail, unless that is locked.")
	typed, err := keyfile.AskOptional("Passphrase for this device (or just Enter, to use the system's key store)")
	if err != nil || typed.Text != "" {
		f.secret.Passphrase = typed.Text
		return f.secret, err
	}
	if f.secret, err = newKeyInStore(); err != nil {
		cli.Remarkf("The device stays unprotected, because %v.\nRun 'driftwood passphrase' to protect it.", err)
	}
	return f.secret, nil
}
