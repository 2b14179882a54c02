package holder

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Nameplate is the newest record that carries a display name to the device with a key, or nil.
func (v *View) Nameplate(id wire.KeyID) (newest *card.Card) {
	for _, e := range v.records {
		if terms := e.Terms(); terms.Nameplate != nil && terms.SealedTo == id && (newest == nil || terms.Signed.After(newest.Terms().Signed)) {
			newest = e.Card
		}
	}
	return newest
}
