package kvtest

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/box"
)

// Recover is all that an examiner with the key gets from a folder that holds an encrypted store:
// every file as it is, every page and frame of a log whether in use or not, and every bulk value
// whose key lies anywhere in those. It shares no code with the store.
//
// The store may be running. A checkpoint between the reading of its file and of its log would hide a page
// from both, so the folder is read until it has stood still, and what an earlier reading showed counts too.
func Recover(t testing.TB, dir string, key box.Key) (found []byte) {
	readings := []map[string][]byte{readFolder(t, dir)}
	for {
		again := readFolder(t, dir)
		if maps.EqualFunc(again, readings[len(readings)-1], bytes.Equal) {
			break
		}
		readings = append(readings, again)
	}
	for _, files := range readings {
		found = append(found, recoverFrom(files, key)...)
	}
	return found
}

// readFolder returns each file by its path, and passes over one that is removed meanwhile.
func readFolder(t testing.TB, dir string) map[string][]byte {
	files := make(map[string][]byte)
	Must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(path)
		}
		if path != dir && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return files
}

func recoverFrom(files map[string][]byte, key box.Key) (found []byte) {
	for _, data := range files {
		found = append(found, data...)
		for _, layout := range []struct {
			kind        byte
			first, size int
		}{{'p', 0, 4096}, {'l', 32 + box.Overhead, 24 + 4096}} {
			for at := layout.first; at+layout.size <= len(data); at += layout.size {
				page, _, _ := key.Open(nil, data[at:][:layout.size], binary.BigEndian.AppendUint64([]byte{layout.kind}, uint64(at)))
				found = append(found, page...)
			}
		}
	}
	const locatorSize = 32 + 3*8 // it comes just before the file's name
	pages := found
	for path, data := range files {
		id, err := hex.DecodeString(filepath.Base(path))
		for from := locatorSize; err == nil && bytes.Contains(pages[from:], id); {
			at := from + bytes.Index(pages[from:], id)
			locator := pages[at-locatorSize : at]
			from = at + 1
			start, length := binary.BigEndian.Uint64(locator[32:]), binary.BigEndian.Uint64(locator[40:])
			if size := uint64(len(data)); start < size && length < size && start+length+box.Overhead <= size {
				value, _, _ := (*box.Key)(locator[:32]).Open(nil, data[start:][:length+box.Overhead], nil)
				found = append(found, value...)
			}
		}
	}
	return found
}
