package proof

import (
	"crypto/ed25519"
	"testing"

	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

func TestGoodLettersEndAtTheFirstFalseOne(t *testing.T) {
	const count = 5
	key, id := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.ConvID{1}
	for bad := range count + 1 {
		letters := make([]wire.Letter, count)
		for i := range letters {
			l := &letters[i]
			l.Seq, l.Body = i+1, []byte{byte(i)}
			if SignLetter(key, ContentOf(id, l), l); i == bad {
				l.Back++
			}
		}
		if good := GoodLetters(roster.KeyOf(key), id, letters); len(good) != bad {
			t.Errorf("%d letters are good, want %d", len(good), bad)
		}
	}
}
