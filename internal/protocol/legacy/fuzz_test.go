package legacy

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Any relay can hand on a converted letter, so its seal is anybody's bytes.
func FuzzConvertedLetter(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	from := Sender{Name: "amina", Key: roster.KeyOf(key)}
	made := &Envelope{Header: Header{To: "bilal", Index: 7}, Letter: Letter{Number: 3, Body: []byte("a sealed text")}}
	made.Letter.Sig = wire.Signature(ed25519.Sign(key, made.SignedText(from)))
	signed := made.Wrap(from)
	f.Add(signed.Seal)
	f.Fuzz(func(t *testing.T, seal []byte) {
		other := &Envelope{Letter: Letter{Sig: signed.Sig}}
		if wire.Unmarshal(seal, other) != nil {
			return
		}
		l := other.Wrap(from)
		l.Seal = seal
		if passes := LetterSigned(from.Key, l); passes != bytes.Equal(seal, signed.Seal) {
			t.Fatalf("the signature's check gives %v for %x", passes, seal)
		}
	})
}
