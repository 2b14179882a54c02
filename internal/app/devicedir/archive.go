package devicedir

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"strings"
)

// A backup may be a device's last copy, so a bad sector in it costs only what lay there. Package zip gives up at the first.

// An entry is one of a backup's files.
type entry struct {
	name     string
	file     io.ReaderAt
	at, size int64
	sum      uint32
}

func (e entry) isMail() bool {
	return strings.HasPrefix(e.name, mailFile) || strings.HasPrefix(e.name, bulkDir)
}

// copyTo returns zip.ErrChecksum if what it has copied is damaged.
func (e entry) copyTo(w io.Writer) error {
	sum := crc32.NewIEEE()
	if _, err := io.Copy(io.MultiWriter(w, sum), io.NewSectionReader(e.file, e.at, e.size)); err != nil {
		return err
	}
	if sum.Sum32() != e.sum {
		return zip.ErrChecksum
	}
	return nil
}

// Package zip writes each file as a header, its name, its contents, and a trailer with their checksum and size.
const (
	headerMark, headerSize   = "PK\x03\x04", 30
	trailerMark, trailerSize = "PK\x07\x08", 16
)

var errNewerBackup = errors.New("a newer Driftwood wrote this backup: use that version")

// listEntries goes by the directory at the file's end.
func listEntries(file io.ReaderAt, size int64) (entries []entry, err error) {
	archive, err := zip.NewReader(file, size)
	switch {
	case err != nil:
		return nil, err
	case !strings.HasPrefix(archive.Comment, backupKind):
		return nil, zip.ErrFormat
	case archive.Comment != backupComment:
		return nil, errNewerBackup
	}
	var next int64
	for _, listed := range archive.File {
		at, err := listed.DataOffset()
		if errors.Is(err, zip.ErrFormat) {
			at = next + headerSize + int64(len(listed.Name))
		} else if err != nil {
			return nil, err
		}
		if listed.Method != zip.Store || listed.UncompressedSize64 > uint64(size) {
			return nil, zip.ErrFormat
		}
		e := entry{listed.Name, file, at, int64(listed.UncompressedSize64), listed.CRC32}
		entries, next = append(entries, e), e.at+e.size+trailerSize
	}
	return entries, nil
}

// findEntries reads the whole file for trailers.
func findEntries(file io.ReaderAt, size int64) (entries []entry, err error) {
	r := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), 1<<20)
	for read := int64(0); ; {
		passed, err := r.ReadSlice(trailerMark[0])
		read += int64(len(passed))
		switch err {
		case nil:
		case bufio.ErrBufferFull:
			continue
		case io.EOF:
			return entries, nil
		default:
			return nil, err
		}
		rest, _ := r.Peek(trailerSize - 1)
		if fields, is := bytes.CutPrefix(rest, []byte(trailerMark[1:])); is && len(rest) == trailerSize-1 {
			e := entry{file: file, sum: binary.LittleEndian.Uint32(fields), size: int64(binary.LittleEndian.Uint32(fields[4:]))}
			e.at = read - 1 - e.size
			if e.name = nameBefore(file, e.at); e.name != "" {
				entries = append(entries, e)
			}
		}
	}
}

// nameBefore is empty unless a header ends at an offset.
func nameBefore(file io.ReaderAt, at int64) string {
	const longestName = 64
	before := make([]byte, max(min(at, headerSize+longestName), 0))
	file.ReadAt(before, at-int64(len(before)))
	start := bytes.LastIndex(before, []byte(headerMark))
	if start < 0 || start+headerSize > len(before) {
		return ""
	}
	return string(before[start+headerSize:])
}
