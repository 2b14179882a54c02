package sqlitekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tideline.example/driftwood/internal/platform/kv"
)

// A row that does not fit in its page goes on in others. In a copy of a running store those may be of
// another moment, and so of another row. So a long row's value ends in a checksum of its key and value.
// Such a value has SQLite's type TEXT, where all others are BLOBs: a row's types lie in its first page.

// The formats of a store, as SQLite's user_version. Releases up to 2.1.0 open only the first.
const (
	formatPlain    = 1
	formatAdding   = 2 // long rows are written with checksums, and older ones may still lack them
	formatChecksum = 3
)

// A row whose key and value are shorter than this lies in one page.
const longRow = pageRoom - 128

// A checksummed is a value with its checksum, as an argument of a statement.
type checksummed []byte

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("a row fails its checksum")
)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// stored is a row's value as an argument of a statement.
func stored(r row, format int64) any {
	if format == formatPlain || len(r.key)+len(r.value) < longRow {
		return r.value
	}
	return checksummed(binary.BigEndian.AppendUint32(slices.Clip(r.value), checksum(r.key, r.value)))
}

// rowOf reads a result's key, value and file, which last until the statement's next step.
func rowOf(s *sqlite3.Stmt) (row, error) {
	hasChecksum := s.ColumnType(1) == sqlite3.TEXT // asked first, since reading a column changes its type
	r := row{key: s.ColumnRawBlob(0), value: s.ColumnRawBlob(1)}
	if s.ColumnType(2) != sqlite3.NULL {
		r.file = s.ColumnRawBlob(2)
	}
	if !hasChecksum {
		return r, nil
	}
	end := len(r.value) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(r.value[end:]) != checksum(r.key, r.value[:end]) {
		return row{}, kv.Damaged(errChecksum)
	}
	r.value = r.value[:end]
	return r, nil
}

// AddChecksums gives one to every long row, now and from now on. Earlier releases then refuse the store.
// If it fails, as on a full disk, the store is sound and a later call goes on.
func (db *DB) AddChecksums() error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if db.storedFormat == formatChecksum {
		return nil
	}
	if db.readOnly != nil {
		return db.readOnly
	}
	defer db.planUpkeep()
	db.format = formatAdding
	for after, more := int64(0), true; more; {
		// A salvage numbers the rows afresh, but it also gives them all their checksums.
		err := db.salvaging(func() error {
			if err := db.checkpoint(); err != nil {
				return err
			}
			writes, last, err := db.lackingChecksums(after)
			if err != nil {
				return err
			}
			if len(writes) == 0 {
				db.format = formatChecksum
			}
			if err := db.commit(writes, workingRoom); err != nil {
				return err
			}
			after, more = last, len(writes) > 0
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lackingChecksums returns the next few long rows that have none, and the id of the last.
func (db *DB) lackingChecksums(after int64) (rows []row, last int64, err error) {
	const mostBytes = 1 << 20
	size := 0
	sql := fmt.Sprintf("SELECT key, value, id FROM rows WHERE id > ? AND typeof(value) = 'blob' AND length(key) + length(value) >= %d ORDER BY id", longRow)
	err = db.use(func() error {
		return db.conn.query(sql, func(s *sqlite3.Stmt) bool {
			r := row{key: s.ColumnBlob(0, nil), value: s.ColumnBlob(1, nil)}
			rows, last, size = append(rows, r), s.ColumnInt64(2), size+len(r.value)
			return size < mostBytes
		}, after)
	})
	return rows, last, err
}
