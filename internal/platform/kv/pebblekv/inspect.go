package pebblekv

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
)

// A Condition is whether a closed store has all its files, and all of each. Only what a start reads is looked at.
type Condition uint8

const (
	Absent     Condition = iota
	Complete             // or that could not be told, and Open will say why
	LacksLog             // it can be read, without its last commits
	LacksFiles           // it cannot be read
	ShortLog             // as LacksLog, though both logs are there
	Spoiled              // as LacksFiles, though all are there: one is damaged, or is still being copied
)

// LacksAName reports whether a whole file is missing.
func (c Condition) LacksAName() bool { return c == LacksLog || c == LacksFiles }

// ReadsInPart reports whether the store opens, and may lack its last commits.
func (c Condition) ReadsInPart() bool { return c == LacksLog || c == ShortLog }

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
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, pebble.ErrDBDoesNotExist), !slices.ContainsFunc(names, isFormatMarker),
			!hasLog && errors.Is(err, errMissingCommits):
			return LacksFiles
		case errors.Is(err, kv.ErrDamaged) && !errors.Is(err, syscall.EIO):
			return Spoiled
		}
		return Complete
	}
	defer db.Close()
	switch {
	case db.wentBack && !hasLog:
		return LacksLog
	case db.wentBack:
		return ShortLog
	}
	return Complete
}

// mayBeCutShort is for a store without the file that says where its log ends. One of 2.0.0 never had that, but
// had both logs, which grew by whole steps.
func (db *DB) mayBeCutShort() bool {
	return !WasInUse(db.fs, db.dir) && (db.hadEnd || slices.ContainsFunc(logNames[:], func(name string) bool {
		file, err := db.fs.Open(db.fs.PathJoin(db.dir, name))
		if err != nil {
			return errors.Is(err, fs.ErrNotExist)
		}
		defer file.Close()
		info, err := file.Stat()
		return err == nil && info.Size()%growthStep != 0 || hasWriter(file)
	}))
}

// WasInUse reports whether a store has ever been ready for commits. One that a crash left half made has not.
func WasInUse(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(disk.PathJoin(dir, endName))
	return err == nil
}

// Exists reports whether a folder has any part of a store, or cannot be listed.
func Exists(disk vfs.FS, dir string) bool {
	names, err := disk.List(dir)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool {
		return slices.Contains(logNames[:], name) || strings.HasSuffix(name, tableFile) || strings.HasPrefix(name, "MANIFEST-")
	})
}

func isFormatMarker(name string) bool { return strings.HasPrefix(name, "marker.format-version.") }
