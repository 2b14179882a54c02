package daemon

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

// keyFile is PKCS #8 in PEM, unencrypted, so that a server can start unattended. Package storedir has the rest of the folder.
const keyFile = "relay.key"

// Init makes a relay's folder and key, and returns its entry for a roster. A folder that has a
// key keeps it.
func Init(dir, name string, addresses []string) (roster.Relay, error) {
	key, err := LoadKey(dir)
	if errors.Is(err, fs.ErrNotExist) {
		_, key, err = ed25519.GenerateKey(nil)
	}
	if err != nil {
		return roster.Relay{}, err
	}
	return InitWithKey(dir, name, addresses, key)
}

// InitWithKey is Init for a given key. It never replaces another.
func InitWithKey(dir, name string, addresses []string, key ed25519.PrivateKey) (roster.Relay, error) {
	entry := roster.Relay{Name: name, Key: roster.KeyOf(key), Addresses: addresses}
	if err := entry.Check(); err != nil {
		return roster.Relay{}, err
	}
	if held, err := LoadKey(dir); err == nil && held.Equal(key) {
		return entry, nil
	}
	return entry, createKey(dir, key)
}

func createKey(dir string, key ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err == nil {
		err = durable.MkdirAll(dir)
	}
	if err != nil {
		return err
	}
	return durable.CreateFile(filepath.Join(dir, keyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

// LoadKey reads the key in a relay's folder.
func LoadKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, keyFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no relay key, so run driftwood-relay init first: %w", dir, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is damaged: make a new relay in another folder, and burn this one", path)
}
