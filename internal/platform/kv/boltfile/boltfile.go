//go:build !js

// Package boltfile reads the bbolt files in which the first release kept a device's mail and an
// enroller's ledger, so that they can be converted.
package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// Each value follows a checksum of its key and one of itself.
const sumsSize = 8

var bucketName = []byte("driftwood/1")

// Is reports whether a file starts as bbolt's do, with one of its two headers at least. A missing one does not.
func Is(path string) (bool, error) {
	const magic, magicAt, version = 0xED0CDAED, 16, 2
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	var unread error
	for _, page := range []int{0, os.Getpagesize()} {
		var fields [8]byte
		if _, err := file.ReadAt(fields[:], int64(page+magicAt)); err != nil && err != io.EOF {
			unread = err
		}
		if binary.NativeEndian.Uint32(fields[:]) == magic && binary.NativeEndian.Uint32(fields[4:]) == version {
			return true, nil
		}
	}
	return false, unread
}

// Copy commits every sound row of a file to a backend. It does not change the file.
func Copy(path string, to kv.Backend) (losses Losses, err error) {
	// bbolt answers a damaged page with a panic, or with a fault in its mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = kv.Damaged(fmt.Errorf("%v", r))
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return losses, durable.ErrLocked
	case errors.As(err, new(syscall.Errno)):
		return losses, err
	case err != nil:
		return losses, kv.Damaged(err)
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return losses, err
	}
	defer file.Close()
	p := pages{file: file, size: int64(db.Info().PageSize), seen: make(map[uint64]bool)}
	err = db.View(func(tx *bolt.Tx) error {
		bucket, err := p.checkedBucket(tx)
		if err != nil {
			return err
		}
		losses, err = copyRows(bucket, to)
		losses.Unnamed = losses.Unnamed || !p.bothHeadersSound()
		return err
	})
	return losses, err
}

func copyRows(bucket *bolt.Bucket, to kv.Backend) (losses Losses, err error) {
	const batchBytes = 1 << 20
	var batch []kv.Write
	size := 0
	// The bucket's sequence is the number of its last commit plus every row's checksums.
	total := uint64(bucket.Tx().ID())
	var last []byte
	c := bucket.Cursor()
	for key, stored := c.First(); key != nil; key, stored = c.Next() {
		if len(stored) <= sumsSize || binary.BigEndian.Uint32(stored) != crc32.ChecksumIEEE(key) {
			losses.Unnamed = true
			continue
		}
		if bytes.Compare(key, last) <= 0 {
			return losses, kv.Damaged(errors.New("its rows are out of order"))
		}
		last, total = slices.Clone(key), total+binary.BigEndian.Uint64(stored)
		value := stored[sumsSize:]
		if binary.BigEndian.Uint32(stored[4:]) != crc32.ChecksumIEEE(value) {
			losses.Keys = append(losses.Keys, last)
			continue
		}
		batch, size = append(batch, kv.Write{Key: last, Value: slices.Clone(value)}), size+len(key)+len(value)
		if size >= batchBytes {
			if err := to.Commit(batch); err != nil {
				return losses, err
			}
			batch, size = nil, 0
		}
	}
	losses.Unnamed = losses.Unnamed || total != bucket.Sequence()
	return losses, to.Commit(batch)
}
