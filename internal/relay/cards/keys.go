package cards

import (
	"cmp"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Bearing returns a record by which any relay can check what one of a name's keys has signed, or nil. The key may
// have ended, and the record may be void.
func (d *Directory) Bearing(name string, key wire.KeyID) *card.Card {
	entry := d.table.open(name)
	for _, c := range entry.records {
		if c.KeyID() == key && d.Provable(c) {
			return cmp.Or(entry.View.Proof(c.Key), c)
		}
	}
	return nil
}
