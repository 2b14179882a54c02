package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// MergeFiles gives one folder of a relay that is not running all that another has right. It takes every
// blob, since the store that names one may be on neither disk.
func MergeFiles(into, from host.Files) error {
	return eachBlob(from, func(b wire.Blob) error { _, err := mergeFile(into, from, b); return err })
}

// MoveFiles is MergeFiles for a disk that may have no room for both folders. Each file is removed once its copy is whole.
func MoveFiles(ctx context.Context, into, from host.Files) error {
	return eachBlob(from, func(b wire.Blob) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		whole, err := mergeFile(into, from, b)
		if err == nil && whole {
			err = from.Remove(FileName(b))
		}
		return err
	})
}

// IsWhole reads a blob's file to its end.
func IsWhole(files host.Files, b wire.Blob) bool {
	return readOn(files, &blob.Cursor{Blob: b}, nil) == nil
}

// HasNoFiles reports whether a folder can be listed, and has no blob.
func HasNoFiles(files host.Files) bool {
	sizes, err := listBlobs(files)
	return err == nil && len(sizes) == 0
}

// eachBlob goes on past a file that fails, and returns the first error.
func eachBlob(files host.Files, take func(wire.Blob) error) error {
	sizes, first := listBlobs(files)
	for _, b := range slices.SortedFunc(maps.Keys(sizes), compareBlobs) {
		if err := take(b); err != nil && first == nil {
			first = fmt.Errorf("copying the attachment %s: %w", FileName(b), err)
		}
	}
	return first
}

// mergeFile takes from each file in turn, as far as that is sound.
func mergeFile(into, from host.Files, b wire.Blob) (whole bool, err error) {
	cursor, name := blob.Cursor{Blob: b}, FileName(b)
	for had := -1; had < cursor.Have; {
		readOn(into, &cursor, nil) // what it cannot read is written again
		had = cursor.Have
		err := readOn(from, &cursor, func(records []byte, offset int64) error { return into.WriteAt(name, records, offset) })
		if err != nil && !errors.Is(err, errFalse) && !errors.Is(err, io.EOF) {
			return false, err
		}
	}
	switch {
	case cursor.Whole():
		if err := into.Sync(name); err != nil {
			return false, err
		}
		return true, readOn(into, &blob.Cursor{Blob: b}, nil)
	case cursor.Have > 0:
		return false, into.Sync(name)
	}
	return false, nil
}
