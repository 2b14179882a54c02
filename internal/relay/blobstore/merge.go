package blobstore

import (
	"cmp"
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
// blob, since the store that names one may be on neither disk. Once it returns nil, the source can go.
func MergeFiles(into, from host.Files) error {
	sizes, err := listBlobs(from)
	if err != nil {
		return err
	}
	for _, b := range slices.SortedFunc(maps.Keys(sizes), compareBlobs) {
		if err := mergeFile(into, from, b); err != nil {
			return fmt.Errorf("copying the attachment %s: %w", FileName(b), err)
		}
	}
	return nil
}

// mergeFile takes from each file in turn, as far as that is sound.
func mergeFile(into, from host.Files, b wire.Blob) error {
	cursor, name := blob.Cursor{Blob: b}, FileName(b)
	for had := -1; had < cursor.Have; {
		readOn(into, &cursor, nil) // what it cannot read is written again
		had = cursor.Have
		err := readOn(from, &cursor, func(records []byte, offset int64) error { return into.WriteAt(name, records, offset) })
		if err != nil && !errors.Is(err, errFalse) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	switch {
	case cursor.Whole():
		return cmp.Or(into.Sync(name), readOn(into, &blob.Cursor{Blob: b}, nil))
	case cursor.Have > 0:
		return into.Sync(name)
	}
	return nil
}
