//go:build !windows

package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// SyncDir makes the creation, renaming and removal of a directory's files durable.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func syncName(path string) error { return SyncDir(filepath.Dir(path)) }
