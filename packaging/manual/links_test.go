package main

import (
	"io/fs"
	"os"
	"path"
	"testing"

	"tideline.example/driftwood/internal/platform/mdlinks"
)

var repository = os.DirFS("../..")

func TestNoPageOfTheRepositoryHasADeadLink(t *testing.T) {
	var pages []string
	fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if path.Ext(name) == ".md" {
			pages = append(pages, name)
		}
		return nil
	})
	if _, err := mdlinks.Follow(repository, pages...); err != nil || len(pages) < 100 {
		t.Errorf("in %d pages:\n%v", len(pages), err)
	}
}

func TestThePackagesManualHasNoDeadLink(t *testing.T) {
	out := t.TempDir()
	if err := copyManual(repository, out); err != nil {
		t.Fatal(err)
	}
	if _, err := mdlinks.Follow(os.DirFS(out), ".", "docs/runbooks.md", "journal/README.md"); err != nil {
		t.Error(err)
	}
}
