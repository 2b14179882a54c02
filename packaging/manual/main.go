// Manual copies the manual into a folder, for the Debian package, with every file that it links to.
// SOURCE should have only tracked files, since a link to a folder takes all that is in it.
package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/mdlinks"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: manual SOURCE OUT")
		os.Exit(2)
	}
	if err := copyManual(os.DirFS(os.Args[1]), os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func copyManual(source fs.FS, out string) error {
	files, err := mdlinks.Follow(source, "README.md", "CHANGELOG.md", "docs")
	if err != nil {
		return err
	}
	for _, file := range files {
		data, err := fs.ReadFile(source, file)
		if err != nil {
			return err
		}
		to := filepath.Join(out, filepath.FromSlash(file))
		if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(to, data, 0o644); err != nil {
			return err
		}
	}
	return nil
}
