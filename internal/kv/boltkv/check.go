package boltkv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"os"

	bolt "go.etcd.io/bbolt"

	"tideline.example/driftwood/internal/kv"
)

// ErrFellBack is returned once, by the Open that finds the damage and mends it.
var ErrFellBack = errors.New("the file was damaged and has been mended, but its very last change may be lost")

// What this file needs of version 2 of bbolt's format.
const (
	headerSize, flagsAt, countAt = 16, 8, 10
	branchFlag, leafFlag         = 1, 2
	elementSize, childAt         = 16, 8
	metaSum, metaEnd             = 72, 80 // the checksum follows the fields
)

// check looks for the damage that bbolt would pass over, or never return from.
func (db *DB) check() error {
	p := db.pages()
	err := guard(func() error { return db.bolt.View(p.checkTable) })
	if err == nil {
		err = p.checkMetas()
	}
	if err == ErrFellBack {
		return errors.Join(err, db.Commit(nil)) // which writes over the meta page that is not in use
	}
	return err
}

type pages struct {
	file *os.File
	size int64
	seen map[uint64]bool
}

func (db *DB) pages() pages { return pages{db.file, int64(db.pageSize), make(map[uint64]bool)} }

func (p pages) read(page uint64, length int) ([]byte, error) {
	data := make([]byte, length)
	if _, err := p.file.ReadAt(data, int64(page)*p.size); err != nil {
		return nil, kv.Damaged(err)
	}
	return data, nil
}

func (p pages) checkTable(tx *bolt.Tx) error {
	if tx.Size() > checkedSize {
		return nil
	}
	if err := p.checkTree(uint64(tx.Cursor().Bucket().Root())); err != nil {
		return err
	}
	bucket := tx.Bucket(bucketName)
	if bucket == nil {
		return errNoTable
	}
	if root := uint64(bucket.Root()); root != 0 { // a small bucket has no page of its own
		if err := p.checkTree(root); err != nil {
			return err
		}
	}
	return checkTotal(bucket)
}

// checkTree finds a branch that leads back to itself, which bbolt follows until memory runs out.
func (p pages) checkTree(page uint64) error {
	header, err := p.read(page, headerSize)
	if err != nil {
		return err
	}
	flags, count := binary.NativeEndian.Uint16(header[flagsAt:]), int(binary.NativeEndian.Uint16(header[countAt:]))
	if p.seen[page] || flags != leafFlag && (flags != branchFlag || count == 0) {
		return kv.Damaged(errors.New("its pages do not form a tree"))
	}
	if p.seen[page] = true; flags == leafFlag {
		return nil
	}
	branch, err := p.read(page, headerSize+count*elementSize)
	for i := 0; err == nil && i < count; i++ {
		err = p.checkTree(binary.NativeEndian.Uint64(branch[headerSize+i*elementSize+childAt:]))
	}
	return err
}

// checkTotal finds a damaged page that hides entries, or that leads to a page of an earlier
// commit. The bucket's sequence is the number of the last commit plus every entry's checksums.
func checkTotal(bucket *bolt.Bucket) error {
	total := uint64(bucket.Tx().ID())
	var last []byte
	c := bucket.Cursor()
	for key, sealed := c.First(); bytes.Compare(key, last) > 0; key, sealed = c.Next() {
		last = key
		total += binary.BigEndian.Uint64(sealed)
	}
	if total != bucket.Sequence() {
		return kv.Damaged(errors.New("some of its entries are missing or old"))
	}
	return nil
}

// checkMetas reports what bbolt hides. Commits write the two meta pages in turn, and if one is
// damaged bbolt uses the other, so it may have gone back by a commit. A power cut does not cause
// that unless it spoils a whole sector, since the fields lie in one.
func (p pages) checkMetas() error {
	for page := range uint64(2) {
		meta, err := p.read(page, metaEnd)
		if err != nil {
			return err
		}
		sum := fnv.New64a()
		sum.Write(meta[headerSize:metaSum])
		if sum.Sum64() != binary.NativeEndian.Uint64(meta[metaSum:]) {
			return ErrFellBack
		}
	}
	return nil
}
