package proof

import (
	"crypto/subtle"

	"tideline.example/driftwood/internal/protocol/wire"
)

const rollLabel = "driftwood/2 roll\x00"

// Roll is a relay's word that it holds no roster newer than the version.
//
// The XOR of several relays' tags proves each of them, since nobody can make it without them all.
// That is the aggregate MAC of Katz and Lindell.
func (p *Pair) Roll(nonce [12]byte, version uint64) wire.Tag {
	return p.tag(rollLabel, nonce[:], number(version))
}

// SumRoll is what a wire.Roll carries for the tags of the relays that are present.
func SumRoll(tags []wire.Tag, itemised bool) []byte {
	if itemised {
		items := make([]byte, 0, wire.ShortTag*len(tags))
		for _, tag := range tags {
			items = append(items, tag[:wire.ShortTag]...)
		}
		return items
	}
	sum := make([]byte, len(wire.Tag{}))
	for i := range tags {
		subtle.XORBytes(sum, sum, tags[i][:])
	}
	return sum
}

// CheckRoll reports which of the tags a wire.Roll proves. A false sum proves none.
func CheckRoll(tags []wire.Tag, itemised bool, shown []byte) []bool {
	proved, want := make([]bool, len(tags)), SumRoll(tags, itemised)
	if len(shown) != len(want) {
		return proved
	}
	for i := range proved {
		from, to := 0, len(want)
		if itemised {
			from, to = i*wire.ShortTag, (i+1)*wire.ShortTag
		}
		proved[i] = subtle.ConstantTimeCompare(want[from:to], shown[from:to]) == 1
	}
	return proved
}
