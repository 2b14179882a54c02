package ops

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/web/site"
)

// SiteNotes is a folder in which a desk keeps what it has seen at the web app's site. Each fact has a
// file of its own, so that several commands can watch at once.
type SiteNotes string

// siteNotes is the folder of one site of one network.
type siteNotes string

// The kinds of file in it. The last two are followed by a hash.
const (
	releaseNote   = "release" // the highest that the site has served
	versionsNote  = "copies"  // the versions of the app's files that browsers get, when they were found right
	signedPrefix  = "signed-" // the root has signed an installer or a service worker with this hash
	foreignPrefix = "alarm-"  // the site has served one with this hash
)

func (dir SiteNotes) of(b *roster.Bundle) siteNotes {
	sum := sha256.Sum256([]byte(b.Fingerprint() + b.Roster.Web.Site))
	return siteNotes(filepath.Join(string(dir), fmt.Sprintf("%x", sum[:8])))
}

func (dir siteNotes) path(name string) string { return filepath.Join(string(dir), name) }

func (dir siteNotes) has(name string) bool {
	_, err := os.Stat(dir.path(name))
	return err == nil
}

func (dir siteNotes) release() []byte {
	note, _ := os.ReadFile(dir.path(releaseNote)) // without it, the site's own is taken for the first
	return note
}

func (dir siteNotes) keepRelease(note []byte, release *site.Release) error {
	return errors.Join(dir.vouch(release), writeNote(dir.path(releaseNote), note))
}

// vouch also ends an alarm about a file that only reached the site before the release that lists it.
func (dir siteNotes) vouch(release *site.Release) (err error) {
	for _, file := range release.Front {
		err = errors.Join(err, writeNote(dir.path(signedPrefix+file.Hash), nil))
		os.Remove(dir.path(foreignPrefix + file.Hash)) // if it stays, so does the alarm
	}
	return err
}

func hashOf(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

func (dir siteNotes) wasSigned(body []byte) bool { return dir.has(signedPrefix + hashOf(body)) }

// mostForeign keeps a site that serves something new each time from filling the disk.
const mostForeign = 8

// keepForeign notes the first time that the site served something, and keeps the bytes as evidence.
func (dir siteNotes) keepForeign(what string, body []byte) error {
	name := foreignPrefix + hashOf(body)
	if noted, _ := fs.Glob(os.DirFS(string(dir)), foreignPrefix+"*"); dir.has(name) || len(noted) >= mostForeign {
		return nil
	}
	return writeNote(dir.path(name), fmt.Appendf(nil, "at %s, %s\n%s", time.Now().UTC().Format(time.RFC3339), what, body))
}

// excuseStartsOf ends each alarm of one kind whose bytes are only the start of a true file.
func (dir siteNotes) excuseStartsOf(whole []byte, what string) {
	names, _ := fs.Glob(os.DirFS(string(dir)), foreignPrefix+"*")
	for _, name := range names {
		note, _ := os.ReadFile(dir.path(name))
		if line, body, _ := bytes.Cut(note, []byte("\n")); bytes.HasSuffix(line, []byte(what)) && bytes.HasPrefix(whole, body) {
			os.Remove(dir.path(name)) // if it stays, so does the alarm
		}
	}
}

// foreign returns an alarm for each of those notes.
func (dir siteNotes) foreign(address string) (alarms []string) {
	names, _ := fs.Glob(os.DirFS(string(dir)), foreignPrefix+"*")
	for _, name := range names {
		note, _ := os.ReadFile(dir.path(name))
		what, _, _ := strings.Cut(string(note), "\n")
		alarms = append(alarms, fmt.Sprintf("%sthe site %s served, %s. %s. This alarm stays until you delete %s", AlarmPrefix, address, what, seizedSite, dir.path(name)))
	}
	return alarms
}

func (dir siteNotes) versions() (asks map[string]http.Header) {
	note, _ := os.ReadFile(dir.path(versionsNote))
	if json.Unmarshal(note, &asks) != nil {
		return nil // every file is then fetched again
	}
	return asks
}

func (dir siteNotes) keepVersions(asks map[string]http.Header) error {
	note, _ := json.Marshal(asks) // strings always encode
	return writeNote(dir.path(versionsNote), note)
}
