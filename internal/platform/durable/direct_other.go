//go:build !js

package durable

import (
	"io/fs"
	"os"
)

// GrowingIsDear is true only in a browser.
const GrowingIsDear = false

func open(path string, flag int) (File, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Stat is os.Stat, for a look that every message pays for. In a browser it is much quicker.
func Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

// Lstat is likewise os.Lstat.
func Lstat(path string) (fs.FileInfo, error) { return os.Lstat(path) }

func sameFile(a, b fs.FileInfo) bool { return os.SameFile(a, b) }
