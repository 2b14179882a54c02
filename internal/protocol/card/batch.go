package card

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/roster"
)

// Good returns the cards before the first that fails Verify, at less cost.
func Good(cards []*Card, r *roster.Roster) []*Card {
	// The first goes alone, so that a frame of forgeries costs one check.
	if len(cards) == 0 || cards[0].Verify(r) != nil {
		return nil
	}
	if rest := cards[1:]; !allGood(rest, r) {
		return cards[:1+slices.IndexFunc(rest, func(c *Card) bool { return c.Verify(r) != nil })]
	}
	return cards
}

func allGood(cards []*Card, r *roster.Roster) bool {
	var all []curve.Signed
	for _, c := range cards {
		signer, standing := c.signer(r)
		if standing == Void || c.checkKeys() != nil {
			return false
		}
		all = append(all, curve.Signed{Key: signer, Text: c.signed(r.Network), Sig: c.Sig})
	}
	return len(all) == 0 || curve.VerifyAll(all)
}

// NameIn finds the name in an encoded card without parsing it. It is empty if there is none.
func NameIn[T string | []byte](data T) T {
	if len(data) < 2 || data[0] != format || len(data) < 2+int(data[1]) {
		return data[:0]
	}
	return data[2 : 2+int(data[1])]
}
