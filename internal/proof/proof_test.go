package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"tideline.example/driftwood/internal/card"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func enrol(t testing.TB, name string) (*card.Identity, *card.Card) {
	id, err := card.NewIdentity(name, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return id, card.Issue("tideline", newKey(), id.Public(), 1)
}

func TestAHeaderOpensOnlyAsItWasMade(t *testing.T) {
	amina, aminaCard := enrol(t, "amina")
	bilal, bilalCard := enrol(t, "bilal")
	chen, chenCard := enrol(t, "chen")
	secret := Secret{1}
	h := wire.Header{Index: 7, Prev: wire.ConvID{9}, PrevLast: 3}
	id, err := SealHeader(&h, amina, bilalCard, secret)
	if err != nil || !CheckHeader(id, &h, aminaCard) {
		t.Fatal("a true header was refused", err)
	}
	if got, err := OpenHeader(id, &h, bilal); err != nil || got != secret {
		t.Fatal("its recipient could not open it", err)
	}
	if _, err := OpenHeader(id, &h, chen); err == nil {
		t.Error("another device opened it")
	}
	if CheckHeader(id, &h, chenCard) {
		t.Error("it passed as another sender's")
	}

	// Another sender that copies the sealed secret cannot pass the letters off as its own.
	stolen := h
	if _, err := OpenHeader(ConvID("chen", chenCard.Key, &stolen), &stolen, bilal); err == nil {
		t.Error("the secret opened under another conversation")
	}

	encoded := wire.Marshal(nil, &h)
	for i := range encoded {
		var changed wire.Header
		flipped := bytes.Clone(encoded)
		flipped[i] ^= 1
		if wire.Unmarshal(flipped, &changed) == nil && CheckHeader(id, &changed, aminaCard) {
			t.Errorf("byte %d of the header is not covered", i)
		}
	}

	again := wire.Header{Index: 7, Prev: wire.ConvID{9}, PrevLast: 3}
	if sameID, _ := SealHeader(&again, amina, bilalCard, secret); sameID != id {
		t.Error("a restored sender would make another conversation of the same letters")
	}
}

func TestAMarkProvesNoMoreThanItsNumber(t *testing.T) {
	secret := Secret{2}
	mark := func(n int) wire.Mark { return wire.Mark{Acked: n, Token: secret.Token(n)} }
	for known := range wire.MaxSeq + 1 {
		for next := range wire.MaxSeq + 1 {
			if Advances(mark(known), mark(next)) != (next > known) {
				t.Fatalf("from %d to %d", known, next)
			}
		}
		if Advances(mark(0), wire.Mark{Acked: known + 1, Token: secret.Token(known)}) {
			t.Fatalf("the token of %d passed for the next", known)
		}
	}
}

func TestALetterOpensOnlyUnderItsNumber(t *testing.T) {
	cipher := Secret{3}.Key().Cipher()
	body := cipher.Seal(5, []byte("road north is open"))
	if text, err := cipher.Open(5, body); err != nil || string(text) != "road north is open" {
		t.Fatal(text, err)
	}
	if _, err := cipher.Open(6, body); err == nil {
		t.Error("it opened as the next letter")
	}
}

func TestProofsHoldOnlyBetweenTheirPair(t *testing.T) {
	deviceKey, relayKey, otherKey := newKey(), newKey(), newKey()
	device := NewPairs(deviceKey, 4).With(roster.KeyOf(relayKey))
	relay := NewPairs(relayKey, 4).With(roster.KeyOf(deviceKey))
	other := NewPairs(otherKey, 4).With(roster.KeyOf(deviceKey))
	content := Content{1}

	if !device.CheckReceipt(content, 48, relay.Receipt(content, 48)) || !device.CheckWord([12]byte{1}, 48, relay.Word([12]byte{1}, 48)) {
		t.Fatal("a true proof was refused")
	}
	for name, receipt := range map[string][]byte{
		"another relay's":  other.Receipt(content, 48),
		"another letter's": relay.Receipt(Content{2}, 48),
		"a newer roster's": relay.Receipt(content, 49),
		"an empty":         nil,
	} {
		if device.CheckReceipt(content, 48, receipt) {
			t.Errorf("%s receipt counted", name)
		}
	}
	if device.CheckWord([12]byte{2}, 48, relay.Word([12]byte{1}, 48)) {
		t.Error("an old word counted")
	}
	if NewPairs(relayKey, 4).With(roster.Key{1}) != nil {
		t.Error("the identity point got a key")
	}

	upload := func() *wire.Upload {
		up := &wire.Upload{Opening: &wire.Opening{Header: wire.Header{Box: []byte{1}}}}
		up.Tags[1] = device.Upload(content, up)
		return up
	}
	if !relay.CheckUpload(content, upload(), 1) || other.CheckUpload(content, upload(), 1) {
		t.Fatal("an upload's tag does not hold for its owner alone")
	}
	for name, change := range map[string]func(*wire.Upload){
		"Back":             func(up *wire.Upload) { up.Letter.Back++ },
		"signature":        func(up *wire.Upload) { up.Letter.Sig[0]++ },
		"header signature": func(up *wire.Upload) { up.Opening.Header.Sig[0]++ },
		"sealed secret":    func(up *wire.Upload) { up.Opening.Header.Box[0]++ },
		"PrevDone":         func(up *wire.Upload) { up.Opening.Header.PrevLast, up.Opening.Header.PrevDone = 1, true },
	} {
		up := upload()
		if change(up); relay.CheckUpload(content, up, 1) {
			t.Errorf("an entry relay can change the %s", name)
		}
	}
}

// BenchmarkOwner is what an owner spends on the proofs of one letter of 256 bytes.
func BenchmarkOwner(b *testing.B) {
	key := newKey()
	pair := NewPairs(newKey(), 1).With(roster.KeyOf(key))
	up := &wire.Upload{Letter: wire.Letter{Seq: 1, Body: make([]byte, 280)}}
	content := ContentOf(up.Conv, &up.Letter)
	SignLetter(key, content, &up.Letter)
	b.Run("uploaded", func(b *testing.B) {
		for b.Loop() {
			pair.CheckUpload(ContentOf(up.Conv, &up.Letter), up, 0)
			pair.Receipt(content, 1)
			Advances(wire.Mark{}, wire.Mark{Acked: 1})
		}
	})
	b.Run("handed on", func(b *testing.B) {
		for b.Loop() {
			CheckLetter(roster.KeyOf(key), ContentOf(up.Conv, &up.Letter), &up.Letter)
		}
	})
}
