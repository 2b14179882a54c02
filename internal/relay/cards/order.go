package cards

import "tideline.example/driftwood/internal/protocol/card"

// Follows reports whether a name's records, void ones too, show that one key had it after another, and whether they
// show either way. It is for keys that were adopted with serial 0, whose own cards no longer say.
func (d *Directory) Follows(name string, key, other [8]byte) (follows, known bool) {
	follows = d.givenAfter(name, key, other)
	return follows, follows != d.givenAfter(name, other, key)
}

func (d *Directory) givenAfter(name string, key, other [8]byte) bool {
	var top *card.Card
	for _, c := range d.table.open(name).records {
		if !c.Revoked && [8]byte(c.Key[:]) == key && (top == nil || c.Serial > top.Serial) {
			top = c
		}
	}
	return top != nil && d.CameAfter(top, other)
}
