package proof

import (
	"crypto/ed25519"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func TestGoodLettersEndAtTheFirstFalseOne(t *testing.T) {
	const count = 5
	key, id := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.SegmentID{1}
	for bad := range count + 1 {
		letters := make([]wire.OldLetter, count)
		for i := range letters {
			l := &letters[i]
			l.Seq, l.Body = i+1, []byte{byte(i)}
			SignLetter(key, id, ContentOf(id, l), l)
			if i == bad {
				l.Unconfirmed++
			}
		}
		if good := GoodLetters(roster.KeyOf(key), id, letters); len(good) != bad {
			t.Errorf("%d letters are good, want %d", len(good), bad)
		}
	}
}

// linkedLetters is a run in which before may change each letter between its signing and the next's.
func linkedLetters(key ed25519.PrivateKey, id wire.SegmentID, count int, before func(*wire.OldLetter)) []wire.OldLetter {
	letters := make([]wire.OldLetter, count)
	var link wire.Link
	for i := range letters {
		l := &letters[i]
		l.Seq, l.Link, l.Body = i+1, link, []byte{byte(i)}
		SignLetter(key, id, ContentOf(id, l), l)
		before(l)
		link = LinkTo(ContentOf(id, l), l)
	}
	return letters
}

func TestNoPartOfALinkedLetterCanBeChanged(t *testing.T) {
	const count = 4
	key, id := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.SegmentID{1}
	for name, change := range map[string]func(*wire.OldLetter){
		"number":    func(l *wire.OldLetter) { l.Seq += count },
		"Back":      func(l *wire.OldLetter) { l.Unconfirmed++ },
		"link":      func(l *wire.OldLetter) { l.Link[0]++ },
		"body":      func(l *wire.OldLetter) { l.Body[0]++ },
		"signature": func(l *wire.OldLetter) { l.Sig[0]++ },
	} {
		for bad := range count {
			letters := linkedLetters(key, id, count, func(*wire.OldLetter) {})
			change(&letters[bad])
			if good := GoodLetters(roster.KeyOf(key), id, letters); len(good) != bad {
				t.Errorf("with the %s of letter %d changed, %d are good", name, bad+1, len(good))
			}
			// Nor does it help to mend the links that follow.
			for i := bad + 1; i < count; i++ {
				letters[i].Link = LinkTo(ContentOf(id, &letters[i-1]), &letters[i-1])
			}
			if good := GoodLetters(roster.KeyOf(key), id, letters); len(good) != bad {
				t.Errorf("with the %s of letter %d changed and linked anew, %d are good", name, bad+1, len(good))
			}
		}
	}
}

func TestTheLastSignatureVouchesForARun(t *testing.T) {
	key, id := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.SegmentID{1}
	letters := linkedLetters(key, id, 5, func(l *wire.OldLetter) {
		if l.Seq < 5 {
			l.Sig = wire.Signature{}
		}
	})
	if good := GoodLetters(roster.KeyOf(key), id, letters); len(good) != 5 {
		t.Errorf("%d letters of the run are good", len(good))
	}
	if good := GoodLetters(roster.KeyOf(key), id, letters[:4]); len(good) != 0 {
		t.Errorf("%d letters are good without the last", len(good))
	}
}
