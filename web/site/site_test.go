package site

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"tideline.example/driftwood/roster"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRoot() ed25519.PrivateKey {
	_, root, _ := ed25519.GenerateKey(nil)
	return root
}

// appSaying is an app whose page shows only that it has run.
func appSaying(word string) fstest.MapFS {
	return fstest.MapFS{
		"index.html":      {Data: []byte(`<!doctype html><body><script type="module" src="boot.js"></script>`)},
		"boot.js":         {Data: []byte(`document.body.dataset.state = "` + word + `";`)},
		"languages/en.js": {Data: []byte("export {};")},
		".DS_Store":       {},
		Program:           {Data: []byte("\x00asm")},
		Program + ".br":   {Data: []byte("packed")},
	}
}

func appOf(t *testing.T, word string) App {
	app, err := ReadApp(appSaying(word))
	must(t, err)
	return app
}

func TestASiteHoldsWhatItsReleaseListsAndNoEarlierFile(t *testing.T) {
	dir, root, terms := filepath.Join(t.TempDir(), "site"), newRoot(), Terms{"tideline", "https://app.example.org", 2}
	must(t, Write(dir, appSaying("one"), terms, root))
	firstWorker, _ := os.ReadFile(filepath.Join(dir, Worker))
	terms.Number++
	must(t, Write(dir, appSaying("two"), terms, root))

	note, _ := os.ReadFile(filepath.Join(dir, ReleaseFile))
	release, err := Open(note, roster.KeyOf(root))
	must(t, err)
	if release.Terms != terms || len(release.Files) != 5 || len(release.Front) != 2 {
		t.Fatalf("the release is %+v", release)
	}
	for _, f := range release.Files {
		if body, _ := os.ReadFile(filepath.Join(dir, f.Path())); !f.Is(body) {
			t.Errorf("%s is not on the site", f.Name)
		}
	}
	if !release.Front[1].Is(firstWorker) {
		t.Error("the service worker changed with the app")
	}
	if held, _ := os.ReadDir(filepath.Join(dir, filesFolder)); len(held) != 7 {
		t.Errorf("five files and two packed copies are wanted, and the site has %v", held)
	}
	if _, err := Open(note, roster.KeyOf(newRoot())); !errors.Is(err, ErrNotSigned) {
		t.Errorf("under another root: %v", err)
	}
	if _, err := Open(bytes.Replace(note, []byte("number 3"), []byte("number 4"), 1), roster.KeyOf(root)); !errors.Is(err, ErrNotSigned) {
		t.Errorf("with another number: %v", err)
	}
	if _, err := roster.ReadNotes(note); err == nil {
		t.Error("a release passes for a roster")
	}
}

func TestASiteIsNotWrittenAmongOtherFiles(t *testing.T) {
	for _, name := range []string{"root.key", "index.html"} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, name), []byte("mine"), 0o600))
		if Write(dir, appSaying("one"), Terms{}, newRoot()) == nil {
			t.Errorf("a folder with only %s was taken for a site", name)
		}
	}
}

func TestAFolderThatIsNotTheAppIsRefused(t *testing.T) {
	lacking, odd := appSaying("one"), appSaying("one")
	delete(lacking, Program)
	odd["boot copy.js"] = odd["boot.js"]
	for _, folder := range []fstest.MapFS{lacking, odd} {
		if _, err := ReadApp(folder); err == nil {
			t.Errorf("took %v", folder)
		}
	}
}
