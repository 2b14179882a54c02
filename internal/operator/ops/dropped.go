package ops

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tideline.example/driftwood/roster"
)

// Dropped is a folder with a file for each mirror that a roster has dropped, and that has not taken it or a later
// one. Devices that are behind still poll that mirror, and no later roster names it.
type Dropped string

// Path names the file for a mirror of a roster's network.
func (dir Dropped) Path(b *roster.Bundle, url string) string {
	sum := sha256.Sum256([]byte(url))
	return filepath.Join(string(dir), fmt.Sprintf("%s.%x", b.Fingerprint(), sum[:8]))
}

// Note remembers those of some mirrors that b does not list.
func (dir Dropped) Note(b *roster.Bundle, urls []string) (err error) {
	for _, url := range urls {
		if !slices.Contains(webAddresses(b), url) {
			err = errors.Join(err, writeNote(dir.Path(b, url), []byte(url+"\n")))
		}
	}
	return err
}

// Owed lists the remembered mirrors that b does not list. With an error, it has those that could be read.
func (dir Dropped) Owed(b *roster.Bundle) (urls []string, err error) {
	files, err := os.ReadDir(string(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), b.Fingerprint()+".") {
			continue
		}
		path := filepath.Join(string(dir), file.Name())
		data, failure := os.ReadFile(path)
		switch url := strings.TrimSpace(string(data)); {
		case errors.Is(failure, fs.ErrNotExist): // another command has just reached it
		case failure != nil || dir.Path(b, url) != path:
			err = errors.Join(err, fmt.Errorf("%s cannot be read: delete it", path))
		case !slices.Contains(webAddresses(b), url):
			urls = append(urls, url)
		}
	}
	return urls, err
}

// Settle forgets the mirrors that have taken b. One that cannot be forgotten is only tried again.
func (dir Dropped) Settle(b *roster.Bundle, p *Publication) {
	for _, h := range slices.Concat(p.Mirrors, p.Former) {
		if h.Err == nil {
			os.Remove(dir.Path(b, h.Name))
		}
	}
}
