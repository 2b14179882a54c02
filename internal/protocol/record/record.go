// Package record keeps wire.Layout values in a host.Store.
package record

import (
	"encoding/binary"
	"fmt"
	"iter"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// FormatKey names the row that holds the version of a store's format, in one byte.
var FormatKey = []byte{0}

// Claim marks an empty store with the version of its format, and refuses any other version.
func Claim(store host.Store, version byte) error {
	switch found := store.Get(FormatKey); {
	case found == nil:
		store.Put(FormatKey, []byte{version})
	case found[0] < version:
		return fmt.Errorf("the store has format %d, and has not been upgraded to format %d", found[0], version)
	case found[0] > version:
		return fmt.Errorf("the store has format %d and this program reads format %d: use a newer Driftwood", found[0], version)
	}
	return nil
}

// Key joins the byte that names a table with what names a row.
func Key[T ~string | ~[]byte](table byte, row T) []byte {
	return append(append(make([]byte, 0, len(row)+10), table), row...)
}

// Numbered extends a key with a number, so that rows sort by it.
func Numbered(key []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(key, n) }

// Number reads back the number at the end of a Numbered key.
func Number(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// Put stores v. A value that would not read back is this program's mistake, and ends it before the store is spoiled.
func Put(store host.Store, key []byte, v wire.Layout) {
	data, err := wire.MarshalRow(make([]byte, 0, 160), v)
	if err != nil {
		panic(fmt.Sprintf("a %T cannot be stored, since it would not parse", v))
	}
	store.Put(key, data)
}

// Get fills v, and reports whether the key is there.
func Get(store host.Store, key []byte, v wire.Layout) bool {
	data := store.Get(key)
	if data != nil {
		Read(data, v)
	}
	return data != nil
}

// Read fills v from a stored value. Stores check their own sums, and Put what it writes, so a value that does
// not parse is this program's mistake.
func Read(data []byte, v wire.Layout) {
	if err := wire.UnmarshalRow(data, v); err != nil {
		panic(fmt.Sprintf("a stored %T does not parse", v))
	}
}

// Each visits every row of a table, without the table's byte.
func Each(store host.Store, table byte, visit func(row, value []byte)) {
	store.Scan([]byte{table}, nil, func(key, value []byte) bool {
		visit(key[1:], value)
		return true
	})
}

// Rows is a Scan to range over.
func Rows(store host.Store, prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { store.Scan(prefix, from, yield) }
}

// Values is Rows with each value read into a new T.
func Values[T any, P interface {
	*T
	wire.Layout
}](store host.Store, prefix, from []byte) iter.Seq2[[]byte, *T] {
	return func(yield func([]byte, *T) bool) {
		store.Scan(prefix, from, func(key, value []byte) bool {
			v := new(T)
			Read(value, P(v))
			return yield(key, v)
		})
	}
}
