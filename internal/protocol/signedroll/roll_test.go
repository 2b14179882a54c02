package signedroll

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

var identity, nonces = [32]byte{1}, [][]byte{{1}, {2}, {3}}

func network(relays int) (proven, shares [][]byte, keys *Keys, shown map[int][]byte) {
	for i := range relays {
		w := NewWitness(ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i)))
		proven, shares = append(proven, w.ProvenKey()), append(shares, w.Share(identity, NewBatch(identity, nonces).Root()))
	}
	keys, _ = Admit(proven)
	shown = make(map[int][]byte)
	for place := range relays + 1 {
		shown[place] = keys.Show(place)
	}
	return proven, shares, keys, shown
}

func TestOnlyATrueRollPasses(t *testing.T) {
	_, shares, keys, shown := network(9)
	shares[2], shares[5] = nil, shares[6]
	b := NewBatch(identity, nonces)
	b.Add(keys, shares)
	if want := []int{0, 1, 3, 4, 6, 7, 8}; !slices.Equal(b.Present, want) {
		t.Fatalf("present: %v, want %v", b.Present, want)
	}
	check := func(roster [32]byte, nonce []byte, absent ...int) bool {
		c := Checker{Roster: roster, KeysRoot: keys.Root(), Relays: 9}
		return c.Check(nonce, 1, b.Path(1), b.Signature(), absent, shown)
	}
	if !check(identity, nonces[1], 2, 5) {
		t.Error("a true roll failed")
	}
	for lie, passed := range map[string]bool{
		"a replay":         check(identity, []byte{9}, 2, 5),
		"a hidden absence": check(identity, nonces[1], 2),
		"another roster":   check([32]byte{2}, nonces[1], 2, 5),
	} {
		if passed {
			t.Errorf("%s passed", lie)
		}
	}
}

func TestARogueKeyIsRefused(t *testing.T) {
	proven, _, keys, _ := network(2)
	rogue := keys.points[0]
	rogue.Neg()
	rogue.Add(&rogue, bls.G2Generator())
	copy(proven[1], rogue.BytesCompressed())
	if _, err := Admit(proven); err == nil {
		t.Error("it was admitted")
	}
}

func BenchmarkShare(b *testing.B) {
	w := NewWitness(ed25519.NewKeyFromSeed(make([]byte, 32)))
	for b.Loop() {
		w.Share(identity, [nonceNode]byte{})
	}
}

func BenchmarkRoll(b *testing.B) {
	for _, relays := range []int{9, 60, 300} {
		_, shares, keys, shown := network(relays)
		var batch *Batch
		b.Run(fmt.Sprint("add/", relays), func(b *testing.B) {
			for b.Loop() {
				batch = NewBatch(identity, nonces)
				batch.Add(keys, shares)
			}
		})
		b.Run(fmt.Sprint("check/", relays), func(b *testing.B) {
			c, signature := Checker{Roster: identity, KeysRoot: keys.Root(), Relays: relays}, batch.Signature()
			for b.Loop() {
				if !c.Check(nonces[0], 0, batch.Path(0), signature, nil, shown) {
					b.Fatal("a true roll failed")
				}
			}
		})
	}
}
