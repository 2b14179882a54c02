package pebblekv

import (
	"bytes"
	"errors"
	"io"
	"math/big"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
)

// A store that is opened to be salvaged gives its log up to the first damage, and its tables without the stretches that cannot
// be read. A read that needs a bad block fails, so no row is ever older than that place in the log.

// A hole is a stretch of keys of which the tables can say nothing.
type hole struct{ from, limit []byte }

// Lacks reports whether damage to a table may hide a row with this prefix.
func (db *DB) Lacks(prefix []byte) bool {
	return slices.ContainsFunc(db.holes, func(h hole) bool {
		return bytes.Compare(prefix, h.limit) < 0 && (bytes.Compare(h.from, prefix) <= 0 || bytes.HasPrefix(h.from, prefix))
	})
}

// sectionEnd is past all keys that start with the same byte. Pebble reads ahead into any file that
// begins before a scan's limit, so a far limit would let one bad block hide all rows before it.
func sectionEnd(key []byte) []byte {
	if key[0] == stateKey[0] {
		return stateKey
	}
	return []byte{key[0] + 1}
}

// findHoles reads all the tables once.
func (db *DB) findHoles() error {
	for from := []byte{0}; bytes.Compare(from, stateKey) < 0; {
		end, unread := sectionEnd(from), from
		err := rowsOf(db.pebble)(from, end, func(key, _ []byte) bool {
			unread = append(bytes.Clone(key), 0)
			return true
		})
		if errors.Is(db.classify(err), kv.ErrDamaged) {
			end = db.nextReadable(unread, end)
			db.holes = append(db.holes, hole{unread, end})
		} else if err != nil {
			return err
		}
		from = end
	}
	return nil
}

// nextReadable returns a key soon after the damage at another, or the end. Pebble does not say where a block ends, so it takes keys
// for numbers, strides on until a seek succeeds, and then halves the last stride.
func (db *DB) nextReadable(bad, end []byte) []byte {
	const mostHalvings = 256 // each failed seek may wait for a bad sector
	width := max(len(bad), 128)
	number := func(key []byte) *big.Int {
		return new(big.Int).Lsh(new(big.Int).SetBytes(key), uint(8*(width-len(key))))
	}
	key := func(n *big.Int) []byte { return n.FillBytes(make([]byte, width)) }
	reads := func(n *big.Int) bool {
		return rowsOf(db.pebble)(key(n), end, func(_, _ []byte) bool { return false }) == nil
	}
	low, high := number(bad), number(end)
	if !reads(new(big.Int).Sub(high, big.NewInt(1))) {
		return end
	}
	for place := len(bad); place > 0; place-- {
		next := new(big.Int).Lsh(big.NewInt(1), uint(8*(width-place)))
		if next.Add(next, low); next.Cmp(high) >= 0 {
			break
		} else if reads(next) {
			high = next
			break
		}
		low = next
	}
	for range mostHalvings {
		middle := new(big.Int).Add(low, high)
		if middle.Rsh(middle, 1); middle.Cmp(low) == 0 {
			break
		} else if reads(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	if high.Cmp(number(end)) == 0 {
		return end
	}
	return key(high)
}

// aroundHoles is rowsOf for a store that is being salvaged.
func (db *DB) aroundHoles(from, limit []byte, visit func(key, value []byte) bool) error {
	more := true
	for _, h := range append(slices.Clip(db.holes), hole{limit, limit}) {
		for more && bytes.Compare(from, h.from) < 0 && bytes.Compare(from, limit) < 0 {
			end := slices.MinFunc([][]byte{h.from, limit, sectionEnd(from)}, bytes.Compare)
			err := rowsOf(db.pebble)(from, end, func(key, value []byte) bool {
				more = visit(key, value)
				// Pebble would look into the bad block to find that the stretch has ended.
				return more && !(len(h.from) == len(key)+1 && bytes.HasPrefix(h.from, key) && h.from[len(key)] == 0)
			})
			if err != nil {
				return err
			}
			from = end
		}
		from = slices.MaxFunc([][]byte{from, h.limit}, bytes.Compare)
	}
	return nil
}

// zeroedDisk reads a bad sector of a log as zeros, which no record can pass for.
type zeroedDisk struct{ vfs.FS }

func (d zeroedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &zeroedFile{File: file}, nil
}

type zeroedFile struct {
	vfs.File
	offset int64
}

func (f *zeroedFile) Read(p []byte) (int, error) {
	p = p[:min(len(p), blockSize)]
	n, err := f.ReadAt(p, f.offset)
	if errors.Is(err, syscall.EIO) {
		clear(p)
		n, err = len(p), nil
	} else if n > 0 && err == io.EOF {
		err = nil
	}
	f.offset += int64(n)
	return n, err
}
