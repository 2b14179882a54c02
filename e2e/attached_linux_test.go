//go:build long

package e2e

import (
	"crypto/rand"
	"os"
	"path/filepath"
)

// attached is the files that were sent, by recipient and then by name.
type attached map[string]map[string]string

func (a attached) send(f *fleet, from, to string, size int, wait string) {
	name := rand.Text() + ".bin"
	contents := make([]byte, size)
	rand.Read(contents)
	f.write(name, string(contents))
	if a[to] == nil {
		a[to] = make(map[string]string)
	}
	a[to][name] = string(contents)
	// 2.0.0 takes no text from standard input beside a file.
	p := f.phones[from]
	p.Lock()
	defer p.Unlock()
	f.run("%s/driftwood send --dir %s %s %s --attach %[4]s --wait %s", p.programs, from, to, name, wait)
	f.expect(from, to, digest(name))
}

func (a attached) check(f *fleet) {
	for to, files := range a {
		into := f.TempDir()
		for _, m := range objects[struct {
			Pos         int
			Attachments []struct{ Name string }
		}](f.site, "driftwood inbox --dir %s --json", to) {
			if len(m.Attachments) > 0 {
				f.run("driftwood inbox --dir %s --save %d --into %q", to, m.Pos, into)
			}
		}
		for name, want := range files {
			if got, err := os.ReadFile(filepath.Join(into, name)); string(got) != want {
				f.Errorf("%s has %d of the %d bytes of %s, or others: %v", to, len(got), len(want), name, err)
			}
		}
	}
}
