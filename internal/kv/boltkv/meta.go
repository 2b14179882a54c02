package boltkv

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"os"

	bolt "go.etcd.io/bbolt"
)

// ErrFellBack is returned once, by the Open that finds the damage and mends it.
var ErrFellBack = errors.New("the file was damaged and has been mended, but its very last change may be lost")

// Where a meta page keeps its fields and their checksum, in version 2 of bbolt's format.
const metaStart, metaSum, metaEnd = 16, 72, 80

// checkMetas reports what bbolt hides. Commits write the two meta pages in turn, and if one is
// damaged bbolt uses the other, so it may have gone back by a commit. A power cut does not cause
// that unless it spoils a whole sector, since the fields lie in one.
func (db *DB) checkMetas(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for page := range int64(2) {
		var meta [metaEnd]byte
		if _, err := file.ReadAt(meta[:], page*int64(db.bolt.Info().PageSize)); err != nil {
			return err
		}
		sum := fnv.New64a()
		sum.Write(meta[metaStart:metaSum])
		if sum.Sum64() != binary.NativeEndian.Uint64(meta[metaSum:]) {
			// An empty commit writes over the page that is not in use.
			return errors.Join(ErrFellBack, inBucket(db.bolt.Update, func(*bolt.Bucket) error { return nil }))
		}
	}
	return nil
}
