//go:build unix

package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestALockOutlastsItsFile(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	if err = errors.Join(err, os.Remove(filepath.Join(dir, LockFile))); err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
		t.Errorf("a second lock gave %v", err)
	}
}
