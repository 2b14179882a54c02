package pebblekv

import (
	"bytes"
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
	ShortLog             // as LacksLog, though both logs are there: they stop early, or do not show where they end
	Spoiled              // as LacksFiles, though all are there: one is damaged, or is still being copied
)

// LacksAName reports whether a whole file is missing.
func (c Condition) LacksAName() bool { return c == LacksLog || c == LacksFiles }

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

// mayBeCutShort follows the replay. Only an end file that is no older than the checkpoint says where the log ends.
// 2.0.0 keeps none, so its logs have to show that themselves.
func (db *DB) mayBeCutShort(checkpointed, end uint64) bool {
	switch {
	case end == 0 && db.hadEnd:
		return true
	case end > 0 && end >= checkpointed:
		return false
	}
	var logs [2][]byte
	for i, name := range logNames {
		path := db.fs.PathJoin(db.dir, name)
		data, err := readFile(db.fs, path)
		if err != nil || !hasGrownBySteps(data) || db.isBeingWritten(path) {
			return true
		}
		logs[i] = data
	}
	if checkpointed%leap == 0 && checkpointed == db.commits.last {
		return len(logs[1]) == 0 // a start was killed before it wrote the end. Its first commit would have gone here
	}
	return !(&commitLog{salt: db.commits.salt, last: checkpointed}).showsItsEnd(logs)
}

func (db *DB) isBeingWritten(path string) bool {
	file, err := db.fs.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return hasWriter(file)
}

// hasGrownBySteps is false of most copies that broke off, also if the copier set the size first: a log takes
// a further step only for a record that reaches into it.
func hasGrownBySteps(log []byte) bool {
	return len(log)%growthStep == 0 && len(log)-len(bytes.TrimRight(log, "\x00")) < growthStep
}

// Exists reports whether a folder has any part of a store, or cannot be listed.
func Exists(disk vfs.FS, dir string) bool {
	names, err := disk.List(dir)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool {
		return slices.Contains(logNames[:], name) || strings.HasSuffix(name, tableFile) || strings.HasPrefix(name, "MANIFEST-")
	})
}

func isFormatMarker(name string) bool { return strings.HasPrefix(name, "marker.format-version.") }
