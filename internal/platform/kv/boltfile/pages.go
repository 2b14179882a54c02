//go:build !js

package boltfile

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"os"

	bolt "go.etcd.io/bbolt"

	"tideline.example/driftwood/internal/platform/kv"
)

// What this file needs of version 2 of bbolt's format.
const (
	pageHeaderSize, flagsAt, countAt = 16, 8, 10
	branchFlag, leafFlag             = 1, 2
	elementSize, childAt             = 16, 8
	headerSumAt, headerEnd           = 72, 80 // in each of the file's first two pages
)

var errTangled = kv.Damaged(errors.New("its pages do not form a tree"))

// pages looks for the damage that bbolt would pass over, or never return from.
type pages struct {
	file *os.File
	size int64
	seen map[uint64]bool
}

func (p pages) read(page uint64, length int) ([]byte, error) {
	data := make([]byte, length)
	if _, err := p.file.ReadAt(data, int64(page)*p.size); err != nil {
		return nil, kv.Damaged(err)
	}
	return data, nil
}

// checkedBucket returns the table, once it is safe to walk.
func (p pages) checkedBucket(tx *bolt.Tx) (*bolt.Bucket, error) {
	if err := p.checkTree(uint64(tx.Cursor().Bucket().Root())); err != nil {
		return nil, err
	}
	bucket := tx.Bucket(bucketName)
	if bucket == nil {
		return nil, kv.Damaged(errors.New("its table is missing"))
	}
	if bucket.Root() != 0 {
		return bucket, p.checkTree(uint64(bucket.Root()))
	}
	// A small table lies inside its parent's page. If that claims to be a branch, it is its own child.
	if stats := bucket.Stats(); stats.InlineBucketInuse == 0 {
		return nil, errTangled
	}
	return bucket, nil
}

// checkTree finds a branch that leads back to itself, which bbolt follows until memory runs out.
func (p pages) checkTree(page uint64) error {
	if page < 2 || p.seen[page] {
		return errTangled
	}
	p.seen[page] = true
	header, err := p.read(page, pageHeaderSize)
	if err != nil {
		return err
	}
	flags, count := binary.NativeEndian.Uint16(header[flagsAt:]), int(binary.NativeEndian.Uint16(header[countAt:]))
	switch {
	case flags == leafFlag:
		return nil
	case flags != branchFlag || count == 0:
		return errTangled
	}
	branch, err := p.read(page, pageHeaderSize+count*elementSize)
	for i := 0; err == nil && i < count; i++ {
		err = p.checkTree(binary.NativeEndian.Uint64(branch[pageHeaderSize+i*elementSize+childAt:]))
	}
	return err
}

// bothHeadersSound reports what bbolt hides. Commits write the two headers in turn, and if one is
// damaged bbolt uses the other, so the last commit may be missing.
func (p pages) bothHeadersSound() bool {
	for page := range uint64(2) {
		header, err := p.read(page, headerEnd)
		if err != nil {
			return false
		}
		sum := fnv.New64a()
		sum.Write(header[pageHeaderSize:headerSumAt])
		if sum.Sum64() != binary.NativeEndian.Uint64(header[headerSumAt:]) {
			return false
		}
	}
	return true
}
