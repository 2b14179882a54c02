package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes a damaged end of its manifest for a torn write, and then opens without a run of
// commits from the middle of its history. So each commit replaces the last one's marker with its
// own. A missing run leaves two markers, or no format key if it was the first. A missing end
// leaves a store that is merely old, which the protocol repairs.
var (
	ownKeys   = []byte("\xff\xff\xff")
	formatKey = []byte("\xff\xff\xff\x00")
	format    = []byte("driftwood/1")
)

var errNewerFormat = errors.New("the store was written by a newer version: run that version")

func marker(commit uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("\xff\xff\xff\x01"), commit)
}

func (db *DB) extendChain(batch *pebble.Batch) {
	if db.commits == 0 {
		batch.Set(formatKey, format, nil)
	}
	batch.Delete(marker(db.commits), nil)
	db.commits++
	batch.Set(marker(db.commits), nil, nil)
}

// hasTables is asked before Pebble opens, since it removes those that its manifest does not name.
func (db *DB) hasTables() bool {
	names, _ := db.fs.List(db.dir)
	return slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == tableFile })
}

func (db *DB) checkChain(hadTables bool) error {
	var found []byte
	var markers []uint64
	err := scan(db.pebble, ownKeys, nil, func(key, value []byte) bool {
		if bytes.Equal(key, formatKey) {
			found = bytes.Clone(value)
		} else if len(key) == len(marker(0)) {
			markers = append(markers, binary.BigEndian.Uint64(key[len(key)-8:]))
		}
		return true
	})
	switch {
	case err != nil:
		return err
	case found == nil && len(markers) == 0 && !hadTables:
		db.commits = 0
	case found != nil && !bytes.Equal(found, format):
		return errNewerFormat
	case found == nil || len(markers) != 1:
		return errors.New("some of its commits are missing")
	default:
		db.commits = markers[0]
	}
	return nil
}
