package node

import (
	"bytes"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Device is one of those that have had a name. Its Key is zero while the name has had no other.
type Device struct {
	Name string
	Key  wire.KeyID
}

// Row is the device's key in a table.
func (d Device) Row(table byte) []byte {
	if d.Key == (wire.KeyID{}) {
		return record.Key(table, d.Name)
	}
	return append(append(record.Key(table, d.Name), 0), d.Key[:]...)
}

// KeyInRow reads the Key back from a Row.
func KeyInRow(row []byte) (key wire.KeyID) {
	_, id, _ := bytes.Cut(row, []byte{0})
	copy(key[:], id)
	return key
}
