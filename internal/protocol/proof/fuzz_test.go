package proof

import (
	"bytes"
	"crypto/ed25519"
	"slices"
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

func FuzzHeader(f *testing.F) {
	amina, aminaCard := fixedDevice(f, "amina")
	bilal, bilalCard := fixedDevice(f, "bilal")
	made := wire.Header{Index: 7, Prev: wire.SegmentID{9}, PrevLast: 3}
	id, secret, _ := SealHeader(&made, amina, bilalCard, Draft{1})
	SignHeader(amina.Key, id, &made)
	f.Add(wire.Marshal(nil, &made))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h wire.Header
		if wire.Unmarshal(data, &h) != nil {
			return
		}
		if CheckHeader(id, &h, aminaCard) && !bytes.Equal(wire.Marshal(nil, &h), wire.Marshal(nil, &made)) {
			t.Fatal("another header passed under the same id")
		}
		// A sender can sign any header, and so get it as far as decapsulation.
		signedID := SegmentID(amina.Name, aminaCard.Key, &h)
		SignHeader(amina.Key, signedID, &h)
		if got, err := OpenHeader(signedID, h, aminaCard, bilal); err == nil && (signedID != id || got != secret) {
			t.Fatal("a header opened that nobody sealed")
		}
	})
}

// letterList is letters as a hand-off lists them.
type letterList []wire.OldLetter

func (l *letterList) Code(c *wire.Coder) {
	wire.List(c, (*[]wire.OldLetter)(l), wire.MaxSeq, (*wire.OldLetter).Code)
}

func FuzzGoodLetters(f *testing.F) {
	amina, aminaCard := fixedDevice(f, "amina")
	id := wire.SegmentID{1}
	signed := letterList(linkedLetters(amina.Key, id, 4, func(*wire.OldLetter) {}))
	f.Add(wire.Marshal(nil, &signed))
	f.Add(wire.Marshal(nil, &letterList{signed[0], signed[2], signed[3]}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var letters letterList
		if wire.Unmarshal(data, &letters) != nil {
			return
		}
		want := slices.IndexFunc(letters, func(l wire.OldLetter) bool { return !CheckLetter(aminaCard.Key, id, ContentOf(id, &l), &l) })
		if want < 0 {
			want = len(letters)
		}
		if good := GoodLetters(aminaCard.Key, id, letters); len(good) != want {
			t.Fatalf("%d letters are good together, and %d one by one", len(good), want)
		}
	})
}

func FuzzPairProofs(f *testing.F) {
	amina, _ := fixedDevice(f, "amina")
	_, relay := fixedDevice(f, "relay")
	pairs := NewPairs(amina.Key, 4)
	receipt := pairs.With(relay.Key).OldReceipt(Content{}, 1, Stamps{2, 3})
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
		if _, ok := pair.CheckOldReceipt(Content{}, 1, proof); ok != (peer == relay.Key && bytes.Equal(proof, receipt)) {
			t.Fatal("the receipt was judged wrongly")
		}
		if pair.CheckFreshness([12]byte{}, 1, proof) || pair.CheckOldWant(new(wire.OldWant), 1, proof) {
			t.Fatal("a forged freshness proof or want passed")
		}
	})
}
