package signer

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
)

// newKeyName is the root key until its folder is whole. Nobody has seen such a folder's record.
const newKeyName = keyName + ".new"

func has(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name)) // a link counts while its stick is away
	return err == nil
}

// brokeOff reports whether the making of a folder was cut short, so that it can be made again.
func brokeOff(dir string) bool { return has(dir, newKeyName) && !has(dir, keyName) }

// CheckUnused refuses a folder that is already a signer's.
func CheckUnused(dir string) error {
	if !brokeOff(dir) && (has(dir, keyName) || has(dir, recordsName) || has(dir, proposalName)) {
		return fmt.Errorf("%s already holds a root key, or its records: give a new folder with --dir", dir)
	}
	return nil
}

// createRoot makes a signer's folder, whole or not at all. Fill writes all but the key.
func createRoot(dir string, root ed25519.PrivateKey, passphrase keyfile.Passphrase, fill func() error) error {
	err := CheckUnused(dir)
	if brokeOff(dir) {
		for _, name := range []string{recordsName, proposalName, logName} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
	}
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Join(dir, logName)); err != nil {
		return err
	}
	if err := keyfile.Replace(filepath.Join(dir, newKeyName), keyfile.Root, root, passphrase); err != nil {
		return err
	}
	if err := fill(); err != nil {
		return err
	}
	return durable.Rename(filepath.Join(dir, newKeyName), filepath.Join(dir, keyName))
}
