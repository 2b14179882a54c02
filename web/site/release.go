// Package site signs a release of the web app, and writes the static site that serves it.
// It contains no network code, since the signer links it.
//
// A site has three files that a browser takes unchecked or that say what to trust: the installer
// (index.html), the service worker (sw.js) and the root's signed list of files (release). The app's
// own files lie in files/, under their hashes. The service worker serves the app from its cache, and
// lets into that only a release that the root has signed and whose number is higher.
//
// None of this stops whoever holds the site, who can replace the service worker. It makes her do so,
// which the console can see, and keeps out old, mixed, damaged and foreign files.
package site

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"tideline.example/driftwood/roster"
)

// The names of a site's own files.
const (
	ReleaseFile = "release"
	Installer   = "index.html"
	Worker      = "sw.js"

	filesFolder = "files"
)

// MaxNote is the size of the largest signed list.
const MaxNote = 256 << 10

const firstLine = "driftwood-release 1"

// Terms say which release of which network's app this is.
type Terms struct {
	Network string
	Site    string // the only origin at which it is taken: see roster.Web
	Number  uint64
}

// A Release is what the root signs.
type Release struct {
	Terms
	Front []File // the installer and the service worker, which only a watcher of the site checks
	Files []File // the app's
}

// A File is one that a release lists.
type File struct {
	Name string
	Size int
	Hash string // SHA-256, in hex
}

func describe(name string, body []byte) File {
	return File{name, len(body), fmt.Sprintf("%x", sha256.Sum256(body))}
}

// Is reports whether these are the file's bytes.
func (f File) Is(body []byte) bool { return describe(f.Name, body) == f }

// Path is where on the site one of the app's files lies. Its ending tells a web server to compress it.
func (f File) Path() string { return filesFolder + "/" + f.Hash + path.Ext(f.Name) }

// plainName matches the names that need no escape in a URL or in a release's line.
var plainName = regexp.MustCompile(`^(\w[\w.-]*/)*\w[\w.-]*\.\w+$`)

func (r *Release) text() []byte {
	text := fmt.Appendf(nil, "%s\nnetwork %s\nsite %s\nnumber %d\n", firstLine, r.Network, r.Site, r.Number)
	for _, f := range r.Front {
		text = fmt.Appendf(text, "front %s %d %s\n", f.Name, f.Size, f.Hash)
	}
	for _, f := range r.Files {
		text = fmt.Appendf(text, "file %s %d %s\n", f.Name, f.Size, f.Hash)
	}
	return text
}

// ErrNotSigned reports a list of files that the given root did not sign.
var ErrNotSigned = errors.New("it is not signed by the network's root")

// Open verifies a site's list of files. Like the service worker, it passes over lines that it does not know.
func Open(signed []byte, root roster.Key) (*Release, error) {
	key, err := note.NewEd25519VerifierKey("root", root[:])
	if err != nil {
		return nil, err
	}
	verifier, err := note.NewVerifier(key)
	if err != nil {
		return nil, err
	}
	opened, err := note.Open(signed, note.VerifierList(verifier))
	if err != nil {
		return nil, ErrNotSigned
	}
	lines, isRelease := strings.CutPrefix(opened.Text, firstLine+"\n")
	if !isRelease {
		return nil, errors.New("it is not a release that this program can read")
	}
	r := new(Release)
	for line := range strings.Lines(lines) {
		var f File
		switch keyword, value, _ := strings.Cut(strings.TrimSpace(line), " "); keyword {
		case "network":
			r.Network = value
		case "site":
			r.Site = value
		case "number":
			_, err = fmt.Sscan(value, &r.Number)
		case "front":
			_, err = fmt.Sscan(value, &f.Name, &f.Size, &f.Hash)
			r.Front = append(r.Front, f)
		case "file":
			_, err = fmt.Sscan(value, &f.Name, &f.Size, &f.Hash)
			r.Files = append(r.Files, f)
		}
		if err != nil {
			return nil, fmt.Errorf("the line %.80q is not valid", line)
		}
	}
	return r, nil
}
