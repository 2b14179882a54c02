// Package keyfile keeps root, successor and enroller keys in files that a passphrase protects.
// A file is in the armoured age format, so the age program can open it too.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"filippo.io/age"
	"filippo.io/age/armor"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
)

// A Kind is what a key is for. It is sealed with the key, so that one cannot pass for another.
type Kind string

const (
	Root      Kind = "root"
	Successor Kind = "successor"
	Enroller  Kind = "enroller"
)

// A Passphrase protects a key file.
type Passphrase struct {
	Text string
	// WorkFactor is the base-2 logarithm of scrypt's cost for a new file. Zero is age's own
	// choice, about a second. Only tests and the lab lower it.
	WorkFactor int
}

// ErrPassphrase reports a passphrase that does not open a file.
var ErrPassphrase = errors.New("the passphrase is wrong")

const (
	contents = "driftwood-key 1 %s %s\n"
	maxFile  = 16 << 10
)

// Create writes a key to a file that must not exist yet.
func Create(path string, kind Kind, key ed25519.PrivateKey, passphrase Passphrase) error {
	file, err := seal(kind, key, passphrase)
	if err != nil {
		return err
	}
	err = durable.CreateFile(path, file, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return Exists(path)
	}
	return err
}

// Replace writes a key over its file, under a new passphrase. A crash leaves the old file or the new.
// A link stays one, so that no copy of the key is left where the link is.
func Replace(path string, kind Kind, key ed25519.PrivateKey, passphrase Passphrase) error {
	file, err := seal(kind, key, passphrase)
	if err != nil {
		return err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	} else if _, absent := os.Lstat(path); absent == nil {
		return err
	}
	return durable.WriteFile(path, file, 0o600)
}

func seal(kind Kind, key ed25519.PrivateKey, passphrase Passphrase) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(text.Passphrase(passphrase.Text))
	if err != nil {
		return nil, err
	}
	if passphrase.WorkFactor != 0 {
		recipient.SetWorkFactor(passphrase.WorkFactor)
	}
	var file bytes.Buffer
	armoured := armor.NewWriter(&file)
	sealed, err := age.Encrypt(armoured, recipient)
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(sealed, contents, kind, hex.EncodeToString(key.Seed()))
	err = errors.Join(err, sealed.Close(), armoured.Close())
	return file.Bytes(), err
}

// Exists is Create's refusal, for a caller that looks before it asks for a passphrase.
func Exists(path string) error {
	return fmt.Errorf("%s: %w, and a key is never overwritten", path, fs.ErrExist)
}

// Load opens a key file as its disk has it, so that a check of a copy shows whether that copy will last.
func Load(path string, kind Kind, passphrase Passphrase) (ed25519.PrivateKey, error) {
	durable.Uncache(path)
	file, err := cli.ReadFile(path, maxFile)
	if err != nil {
		return nil, err
	}
	var identities []age.Identity
	// The first release sealed files under the passphrase just as it was typed.
	for _, spelling := range slices.Compact([]string{text.Passphrase(passphrase.Text), passphrase.Text}) {
		identity, err := age.NewScryptIdentity(spelling)
		if err != nil {
			return nil, err
		}
		identities = append(identities, identity)
	}
	return open(path, file, kind, identities...)
}

func open(path string, file []byte, kind Kind, identities ...age.Identity) (ed25519.PrivateKey, error) {
	// A key that was kept in a password manager, or on paper, comes back with other lines.
	sealed, err := text.Unarmor(file, "AGE ENCRYPTED FILE", "key file")
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var plain []byte
	opened, err := age.Decrypt(bytes.NewReader(sealed), identities...)
	if err == nil {
		plain, err = io.ReadAll(opened)
	}
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, fmt.Errorf("%s: %w", path, ErrPassphrase)
	} else if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is not a key file: %w", path, err)
	}
	return parse(path, plain, kind)
}

func parse(path string, plain []byte, kind Kind) (ed25519.PrivateKey, error) {
	var found, encoded string
	_, err := fmt.Sscanf(string(plain), contents, &found, &encoded)
	seed, _ := hex.DecodeString(encoded)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s holds no key that this version can read", path)
	}
	if Kind(found) != kind {
		return nil, fmt.Errorf("%s holds the wrong kind of key: %.20q, where %q is needed", path, found, kind)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
