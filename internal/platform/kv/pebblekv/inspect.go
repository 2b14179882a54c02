package pebblekv

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Condition is whether a closed store has all its files. It says nothing of damage within them.
type Condition uint8

const (
	Absent     Condition = iota
	Complete             // or that could not be told, and Open will say why
	LacksLog             // it can be read, without its last commits
	LacksFiles           // it cannot be read
)

// Inspect changes no file. Open would put new ones in the place of those that are missing, and remove
// those that nothing names any more, and then the missing ones would be of no use if they came back.
func Inspect(dir string, options Options) Condition {
	if !Exists(options.FS, dir) {
		return Absent
	}
	names, err := options.FS.List(dir)
	if err != nil {
		return Complete
	}
	options.ReadOnly, options.LossRow = true, nil
	hasLog := slices.Contains(names, logNames[0]) && slices.Contains(names, logNames[1])
	db, err := Open(dir, options)
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) || !slices.ContainsFunc(names, isFormatMarker) ||
			!hasLog && errors.Is(err, errMissingCommits) {
			return LacksFiles
		}
		return Complete
	}
	defer db.Close()
	if !hasLog && (db.wentBack || !slices.Contains(names, endName)) {
		return LacksLog
	}
	return Complete
}

// Exists reports whether a folder has any part of a store, or cannot be listed.
func Exists(disk vfs.FS, dir string) bool {
	names, err := disk.List(dir)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool {
		return slices.Contains(logNames[:], name) || strings.HasSuffix(name, tableFile) || strings.HasPrefix(name, "MANIFEST-")
	})
}

func isFormatMarker(name string) bool { return strings.HasPrefix(name, "marker.format-version.") }
