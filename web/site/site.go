package site

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

var (
	//go:embed sw.js
	workerScript string
	//go:embed release.js
	releaseScript string
	//go:embed install.js
	installScript string
	//go:embed install.html
	installPage string
)

// Program is the app's file that holds the device.
const Program = "device.wasm"

// Packed ends the name of a file's Brotli copy, which a web server sends in its place.
const Packed = ".br"

// An App is the web app's files by name, with any compressed copies.
type App map[string][]byte

// ReadApp reads the folder that a build of the app has written.
func ReadApp(folder fs.FS) (App, error) {
	// These come first, so that a wrong folder is not read whole.
	for _, name := range []string{Program, "index.html"} {
		if _, err := fs.Stat(folder, name); err != nil {
			return nil, fmt.Errorf("there is no %s", name)
		}
	}
	app := make(App)
	err := fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		// A stick that has been in a Mac has hidden files.
		if err != nil || entry.IsDir() || strings.Contains("/"+name, "/.") {
			return err
		}
		if !plainName.MatchString(name) {
			return fmt.Errorf("%.80q cannot be one of its files", name)
		}
		app[name], err = fs.ReadFile(folder, name)
		return err
	})
	// This one must fit the service worker, which is this program's. So a packed copy from another would be wrong.
	app["release.js"] = []byte(releaseScript)
	delete(app, "release.js"+Packed)
	return app, err
}

// ProgramHash lets a person compare the app with a release's SHA256SUMS.
func (a App) ProgramHash() string { return describe(Program, a[Program]).Hash }

// A Site is a signed release, with every file that a web server needs for it.
type Site struct {
	Note  []byte            // the signed list
	files map[string][]byte // by path, without that list
}

// Sign makes the site of a release.
func Sign(app App, t Terms, root ed25519.PrivateKey) *Site {
	s, release := &Site{files: make(map[string][]byte)}, Release{Terms: t}
	installer := installer()
	s.files[Installer], s.files[Worker] = []byte(installer), worker(roster.KeyOf(root), installer)
	release.Front = []File{describe(Installer, s.files[Installer]), describe(Worker, s.files[Worker])}
	for _, name := range slices.Sorted(maps.Keys(app)) {
		if path.Ext(name) == Packed {
			continue
		}
		file := describe(name, app[name])
		release.Files, s.files[file.Path()] = append(release.Files, file), app[name]
		// Not every web server can send Brotli. The other copy is quick to make, so no package need carry it.
		if packed, has := app[name+Packed]; has {
			s.files[file.Path()+Packed], s.files[file.Path()+".gz"] = packed, gzipped(app[name])
		}
	}
	note := roster.Note{Text: release.text()}
	note.SignAsRoot(root)
	s.Note = note.Bytes()
	return s
}

func gzipped(body []byte) []byte {
	var out bytes.Buffer // which takes every write
	w := gzip.NewWriter(&out)
	w.Write(body)
	w.Close()
	return out.Bytes()
}

// installer is one file, so that the service worker can hold a copy and never needs the site's again.
func installer() string {
	const importLine = "import { install } from \"./release.js\";\n"
	script := releaseScript + strings.Replace(installScript, importLine, "", 1)
	hash := sha256.Sum256([]byte(script))
	return strings.NewReplacer("SCRIPT_HASH", base64.StdEncoding.EncodeToString(hash[:]), "/* SCRIPT */", script).Replace(installPage)
}

// worker depends on neither the app nor the release's number, so a browser's copy seldom changes.
func worker(root roster.Key, installer string) []byte {
	quoted, _ := json.Marshal(installer) // a string always encodes
	return []byte(strings.NewReplacer("ROOT_KEY", base64.StdEncoding.EncodeToString(root[:]), `"INSTALLER"`, string(quoted)).Replace(workerScript))
}

// CheckFolder refuses a folder that holds anything but a site, since all of it will be published.
func CheckFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isSite := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == filesFolder && e.IsDir() })
	for _, entry := range entries {
		name := entry.Name()
		if !strings.HasPrefix(name, ".") && (!isSite || !slices.Contains([]string{ReleaseFile, Installer, Worker, filesFolder}, name)) {
			return fmt.Errorf("%s holds %q, so it is not a site that this program wrote: name a new folder", dir, name)
		}
	}
	return err
}

// hashedName matches what Write puts in the folder of files, and nothing that a person would.
var hashedName = regexp.MustCompile(`^[0-9a-f]{64}\.`)

// Write puts the site in a folder, in place of an earlier release. The signed list goes last, so a
// folder that is being served never names a file that it lacks.
func (s *Site) Write(dir string) error {
	if err := CheckFolder(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(dir, filesFolder), 0o755); err != nil {
		return err
	}
	for name, body := range s.files {
		if err := durable.WriteFile(filepath.Join(dir, name), body, 0o644); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(filepath.Join(dir, ReleaseFile), s.Note, 0o644); err != nil {
		return err
	}
	entries, err := os.ReadDir(filepath.Join(dir, filesFolder))
	for _, entry := range entries {
		name := filesFolder + "/" + entry.Name()
		if _, current := s.files[name]; !current && hashedName.MatchString(entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}

// Write signs the app in a folder and writes its site, for a caller that holds a root key and keeps no log.
func Write(dir string, folder fs.FS, t Terms, root ed25519.PrivateKey) error {
	app, err := ReadApp(folder)
	if err != nil {
		return err
	}
	return Sign(app, t, root).Write(dir)
}
