package inventory

import (
	"os"
	"testing"
)

func FuzzEntry(f *testing.F) {
	f.Add([]byte("network = 'n'\nsecret = 's'\npeers = ['a.test:1']\nkey = 'aaaa'\n"))
	f.Add([]byte("network = 'n'\nsecret = 's'\n"))
	f.Add([]byte("network = 'n'\n"))
	folder := Folder(f.TempDir())
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(folder.Path("a"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if e, err := folder.Entry("a"); err == nil && e.Secret == "" {
			t.Fatal("anyone could prove a key for this server")
		}
	})
}
