package proof

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// fixedDevice is the same in each of the fuzzer's processes.
func fixedDevice(f *testing.F, name string) (*card.Identity, *card.Card) {
	id, err := card.NewIdentity(name, bytes.NewReader(bytes.Repeat([]byte(name), ed25519.SeedSize)))
	if err != nil {
		f.Fatal(err)
	}
	return id, card.Issue("tideline", id.Key, id.Public(), 1)
}

func FuzzPairProofs(f *testing.F) {
	amina, _ := fixedDevice(f, "amina")
	_, relay := fixedDevice(f, "relay")
	pairs := NewPairs(amina.Key, 4)
	receipt := pairs.With(relay.Key).Receipt(wire.Ref{}, 1, Stamps{2, 3})
	f.Add(relay.Key[:], receipt)
	f.Fuzz(func(t *testing.T, key, proof []byte) {
		var peer roster.Key
		copy(peer[:], key)
		pair := pairs.With(peer)
		if pair == nil {
			if peer.Check() == nil {
				t.Fatal("a sound key has no pair")
			}
			return
		}
		if _, ok := pair.CheckReceipt(wire.Ref{}, 1, proof); ok != (peer == relay.Key && bytes.Equal(proof, receipt)) {
			t.Fatal("the receipt was judged wrongly")
		}
		if pair.CheckFreshness([12]byte{}, 1, proof) || pair.CheckWant(new(wire.Want), 1, proof) {
			t.Fatal("a forged freshness proof or want passed")
		}
	})
}
