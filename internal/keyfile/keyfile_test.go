package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestKeyFile(t *testing.T) {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	_, key, _ := ed25519.GenerateKey(nil)
	path := filepath.Join(dir, "key")
	if err := Create(path, Root, key, Passphrase{Text: "two words", WorkFactor: 2}); err != nil {
		t.Fatal(err)
	}
	file, _ := os.ReadFile(path)

	// Both files as a Windows editor saves them.
	flags := Flags{PassphraseFile: write("pw", []byte("\ufefftwo words \r\n"))}
	passphrase, err := flags.Ask("the key")
	if err != nil {
		t.Fatal(err)
	}
	edited := write("edited", append([]byte("\ufeff"), bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n"))...))
	if got, err := Load(edited, Root, passphrase); err != nil || !got.Equal(key) {
		t.Errorf("loading gave %v", err)
	}

	if _, err := Load(path, Root, Passphrase{Text: "other"}); !errors.Is(err, ErrPassphrase) {
		t.Errorf("a wrong passphrase gave %v", err)
	}
	if _, err := Load(path, Enroller, passphrase); err == nil {
		t.Error("a root key passes for an enroller's")
	}
	if _, err := Load(write("cut", file[:len(file)-60]), Root, passphrase); err == nil || errors.Is(err, ErrPassphrase) {
		t.Errorf("a damaged file gave %v", err)
	}
	if _, err := (&Flags{PassphraseFile: write("empty", []byte("\n"))}).AskNew("the key"); err == nil {
		t.Error("an empty passphrase is accepted")
	}
}
