package blobstore

import (
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A file is the blob's chunks, each followed by the link of the next. So any run of it can be checked
// and sent by itself. Its name decides every byte of it, and only checked chunks are ever written. So
// writing over a file can mend it, and cannot harm it.
//
// The functions here block, and run off the loop.
const (
	linkSize   = len(wire.ChunkLink{})
	recordSize = wire.ChunkSize + linkSize

	readChunks = 256 // in one read
)

var (
	errMissing = errors.New("its file is missing or short")
	errFalse   = errors.New("its file is not what was written")
)

func offsetOf(b wire.Blob, chunk int) int64 { return b.Bytes(chunk) + int64(chunk*linkSize) }

func fileSize(b wire.Blob) int64 { return offsetOf(b, b.Chunks()) }

// FileName has the size in it, or a claim that lies about that could spoil the true blob.
func FileName(b wire.Blob) string {
	return hex.EncodeToString(b.ID[:]) + "-" + strconv.FormatInt(b.Size, 10)
}

// listBlobs gives the size of each blob's file. Whatever else is in the folder is not the relay's.
func listBlobs(files host.Files) (map[wire.Blob]int64, error) {
	all, err := files.Sizes()
	sizes := make(map[wire.Blob]int64, len(all))
	for name, size := range all {
		var b wire.Blob
		digits, length, _ := strings.Cut(name, "-")
		id, _ := hex.DecodeString(digits)
		b.Size, _ = strconv.ParseInt(length, 10, 64)
		copy(b.ID[:], id)
		if FileName(b) == name && b.Size > 0 && b.Size <= wire.MaxBlob {
			sizes[b] = size
		}
	}
	return sizes, err
}

// readRun reads some chunks, and checks them against the link before them.
func readRun(files host.Files, b wire.Blob, from, until int) (blob.Run, error) {
	start := max(offsetOf(b, from)-int64(linkSize), 0)
	records := make([]byte, offsetOf(b, until)-start)
	if err := files.ReadAt(FileName(b), records, start); err != nil {
		return blob.Run{}, err
	}
	cursor := blob.Cursor{Blob: b, Have: from}
	if from > 0 {
		cursor.Next, records = wire.ChunkLink(records), records[linkSize:]
	}
	return takeRecords(&cursor, records)
}

// runOf checks nothing.
func runOf(first int, records []byte) blob.Run {
	run := blob.Run{First: first, Data: make([]byte, 0, len(records)), After: make([]wire.ChunkLink, 0, len(records)/recordSize+1)}
	for record := range slices.Chunk(records, recordSize) {
		end := len(record) - linkSize
		run.Data, run.After = append(run.Data, record[:end]...), append(run.After, wire.ChunkLink(record[end:]))
	}
	return run
}

func takeRecords(cursor *blob.Cursor, records []byte) (blob.Run, error) {
	unchecked := runOf(cursor.Have, records)
	run, ok := cursor.Take(unchecked.Frame(0, unchecked.First, unchecked.End()))
	if !ok {
		return blob.Run{}, errFalse
	}
	return run, nil
}

// readOn moves a cursor past the chunks that a file has right, and says what stopped it before the end.
// Each of their records is shown to keep, if that is given.
func readOn(files host.Files, cursor *blob.Cursor, keep func(records []byte, offset int64) error) error {
	b := cursor.Blob
	for step := readChunks; !cursor.Whole(); {
		offset := offsetOf(b, cursor.Have)
		records := make([]byte, offsetOf(b, min(cursor.Have+step, b.Chunks()))-offset)
		err := files.ReadAt(FileName(b), records, offset)
		if err == nil {
			_, err = takeRecords(cursor, records)
		}
		switch {
		case err != nil && step == 1:
			return err
		case err != nil:
			step = 1 // to find the very chunk, since a cellmate's file may be damaged close by
		case keep != nil:
			if err := keep(records, offset); err != nil {
				return err
			}
		}
	}
	return nil
}
