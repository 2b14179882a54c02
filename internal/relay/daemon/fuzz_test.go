package daemon

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/protocol/firstboot"
)

// The files beside a relay's key.
func FuzzFolder(f *testing.F) {
	f.Add([]byte("network = 'n'\nsecret = 's'\npeers = ['a.test:1']\n"))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte) {
		must(t, os.WriteFile(filepath.Join(dir, firstboot.File), data, 0o600))
		if ticket, err := readTicket(dir); err == nil && (ticket.Secret == "" || ticket.Network == "") {
			t.Fatalf("the ticket is %+v", ticket)
		}
		for _, name := range []string{stampFile, "stores.toml"} {
			must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
		config := Config{Dir: dir}
		config.setDefaults()
		folder, err := config.openFolder(make([]byte, ed25519.PrivateKeySize))
		if err != nil {
			t.Fatalf("a damaged note stops the relay: %v", err)
		}
		folder.Close()
	})
}
