package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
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
	h := wire.Header{Index: 7, Prev: wire.SegmentID{9}, PrevLast: 3}
	id, secret, err := SealHeader(&h, amina, bilalCard, Draft{1})
	if err != nil || CheckHeader(id, &h, aminaCard) {
		t.Fatal("a header passed without a header signature", err)
	}
	SignHeader(amina.Key, id, &h)
	if !CheckHeader(id, &h, aminaCard) {
		t.Fatal("a true header was refused")
	}
	delivered := h
	delivered.To, delivered.ToKey, delivered.Anchor = "", wire.KeyID{}, wire.Token{}
	if got, err := OpenHeader(id, delivered, aminaCard, bilal); err != nil || got != secret {
		t.Fatal("its recipient could not open it", err)
	}
	if _, err := OpenHeader(id, h, aminaCard, chen); err == nil {
		t.Error("another device opened it")
	}
	if CheckHeader(id, &h, chenCard) {
		t.Error("it passed as another sender's")
	}

	// Another sender that copies the box cannot pass the letters off as its own.
	stolen, stolenID := h, SegmentID("chen", chenCard.Key, &h)
	SignHeader(chen.Key, stolenID, &stolen)
	if _, err := OpenHeader(stolenID, stolen, chenCard, bilal); err == nil {
		t.Error("the secret opened under another segment")
	}

	encoded := wire.Marshal(nil, &h)
	for i := range encoded {
		var changed wire.Header
		flipped := bytes.Clone(encoded)
		flipped[i] ^= 1
		if wire.Unmarshal(flipped, &changed) != nil {
			continue
		}
		if CheckHeader(id, &changed, aminaCard) {
			t.Errorf("byte %d of the header is not covered", i)
		}
		ignored := changed.To != h.To || changed.ToKey != h.ToKey || changed.Anchor != h.Anchor
		if _, err := OpenHeader(id, changed, aminaCard, bilal); err == nil && !ignored {
			t.Errorf("the recipient does not check byte %d", i)
		}
	}
}

func TestADraftGivesOneSegmentForEachRecipient(t *testing.T) {
	amina, _ := enrol(t, "amina")
	_, lost := enrol(t, "bilal")
	_, replacement := enrol(t, "bilal")
	var first, again, other wire.Header
	id, secret, _ := SealHeader(&first, amina, lost, Draft{1})
	if sameID, sameSecret, _ := SealHeader(&again, amina, lost, Draft{1}); sameID != id || sameSecret != secret {
		t.Error("a restored sender would make another segment of the same letters")
	}
	if _, otherSecret, _ := SealHeader(&other, amina, replacement, Draft{1}); otherSecret == secret || bytes.Equal(other.Box, first.Box) {
		t.Error("two devices share a secret, or an ephemeral key")
	}
}

func TestALetterSignsOnlyItsOwnSegmentsHeader(t *testing.T) {
	amina, aminaCard := enrol(t, "amina")
	bilal, bilalCard := enrol(t, "bilal")
	var h, forged wire.Header
	id, _, _ := SealHeader(&h, amina, bilalCard, Draft{1})
	letter := &wire.OldLetter{Seq: 1, Unconfirmed: 2, Body: []byte("sealed")}
	SignLetter(amina.Key, id, ContentOf(id, letter), letter)
	h.HeaderSignature = HeaderSignatureOf(ContentOf(id, letter), letter)
	if !CheckHeader(id, &h, aminaCard) {
		t.Fatal("the letter does not vouch for its header")
	}

	// Sealing takes no private key, so anyone can get this far in another's name.
	forgedID, _, _ := SealHeader(&forged, amina, bilalCard, Draft{2})
	forged.HeaderSignature = h.HeaderSignature
	if _, err := OpenHeader(forgedID, forged, aminaCard, bilal); err == nil || CheckHeader(forgedID, &forged, aminaCard) {
		t.Error("it vouches for another header")
	}

	SignHeader(amina.Key, id, &h)
	letter.Sig = h.HeaderSignature.Sig
	if CheckLetter(aminaCard.Key, id, ContentOf(id, letter), letter) {
		t.Error("a header's signature passed for a letter's signature")
	}
}

// The pairs take turns, so that each loses its keyed hash and uses the next one again.
func TestATagIsHMAC(t *testing.T) {
	pairs := NewPairs(newKey(), 8)
	var all [5]*Pair
	for i := range all {
		all[i] = pairs.With(roster.KeyOf(newKey()))
	}
	for size := range 400 {
		pair := all[size/3%len(all)]
		text := bytes.Repeat([]byte{byte(size)}, size)
		mac := hmac.New(sha256.New, pair.key[:])
		mac.Write(append([]byte("label"), text...))
		if got := pair.tag("label", text[:size/2], text[size/2:]); got != wire.Tag(mac.Sum(nil)) {
			t.Fatalf("the tag of %d bytes is %x", size, got)
		}
	}
}

func TestAnAckProvesNoMoreThanItsNumber(t *testing.T) {
	secret := Secret{2}
	ack := func(n int) wire.Ack { return wire.Ack{Acked: n, Token: secret.Token(n)} }
	for known := range wire.MaxSeq + 1 {
		for next := range wire.MaxSeq + 1 {
			if Advances(ack(known), ack(next)) != (next > known) {
				t.Fatalf("from %d to %d", known, next)
			}
		}
		if Advances(ack(0), wire.Ack{Acked: known + 1, Token: secret.Token(known)}) {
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

	stamps, ok := device.CheckOldReceipt(content, 48, relay.OldReceipt(content, 48, Stamps{1, 2}))
	if !ok || stamps != (Stamps{1, 2}) || !device.CheckFreshness([12]byte{1}, 48, relay.Freshness([12]byte{1}, 48)) {
		t.Fatal("a true proof was refused")
	}
	for name, receipt := range map[string][]byte{
		"another relay's":  other.OldReceipt(content, 48, Stamps{}),
		"another letter's": relay.OldReceipt(Content{2}, 48, Stamps{}),
		"a newer roster's": relay.OldReceipt(content, 49, Stamps{}),
		"a restamped":      append(make([]byte, stampsSize), relay.OldReceipt(content, 48, Stamps{1, 2})[stampsSize:]...),
		"an empty":         nil,
	} {
		if _, ok := device.CheckOldReceipt(content, 48, receipt); ok {
			t.Errorf("%s receipt counted", name)
		}
	}
	if device.CheckFreshness([12]byte{2}, 48, relay.Freshness([12]byte{1}, 48)) {
		t.Error("an old freshness proof counted")
	}
	if NewPairs(relayKey, 4).With(roster.Key{1}) != nil {
		t.Error("the identity point got a key")
	}

	upload := func() *wire.OldUpload {
		up := new(wire.OldUpload)
		up.Tags[1] = device.OldUpload(content, up)
		return up
	}
	if !relay.CheckOldUpload(content, upload(), 1) || other.CheckOldUpload(content, upload(), 1) {
		t.Fatal("an upload's tag does not hold for its owner alone")
	}
	for name, change := range map[string]func(*wire.OldUpload){
		"Back":      func(up *wire.OldUpload) { up.Letter.Unconfirmed++ },
		"signature": func(up *wire.OldUpload) { up.Letter.Sig[0]++ },
		"Link":      func(up *wire.OldUpload) { up.Letter.Link[0]++ },
	} {
		up := upload()
		change(up)
		if relay.CheckOldUpload(content, up, 1) {
			t.Errorf("an entry relay can change the %s", name)
		}
	}
}

// BenchmarkOwner is what an owner spends on the proofs of one letter of 256 bytes.
func BenchmarkOwner(b *testing.B) {
	key := newKey()
	pair := NewPairs(newKey(), 1).With(roster.KeyOf(key))
	up := &wire.OldUpload{Letter: wire.OldLetter{Seq: 1, Body: make([]byte, 280)}}
	content := ContentOf(up.Segment, &up.Letter)
	SignLetter(key, up.Segment, content, &up.Letter)
	b.Run("uploaded", func(b *testing.B) {
		for b.Loop() {
			pair.CheckOldUpload(ContentOf(up.Segment, &up.Letter), up, 0)
			pair.OldReceipt(content, 1, Stamps{})
			Advances(wire.Ack{}, wire.Ack{Acked: 1})
		}
	})
	b.Run("handed on", func(b *testing.B) {
		for b.Loop() {
			CheckLetter(roster.KeyOf(key), up.Segment, ContentOf(up.Segment, &up.Letter), &up.Letter)
		}
	})
}

// BenchmarkOpening is what the two devices spend on a segment's header and first letter,
// beside the check of each other's card.
func BenchmarkOpening(b *testing.B) {
	amina, aminaCard := enrol(b, "amina")
	bilal, bilalCard := enrol(b, "bilal")
	var h wire.Header
	letter := &wire.OldLetter{Seq: 1, Body: make([]byte, 280)}
	send := func() wire.SegmentID {
		id, _, _ := SealHeader(&h, amina, bilalCard, Draft{1})
		SignLetter(amina.Key, id, ContentOf(id, letter), letter)
		return id
	}
	id := send()
	b.Run("sender", func(b *testing.B) {
		for b.Loop() {
			send()
		}
	})
	b.Run("recipient", func(b *testing.B) {
		for b.Loop() {
			h.HeaderSignature = HeaderSignatureOf(ContentOf(id, letter), letter)
			if _, err := OpenHeader(id, h, aminaCard, bilal); err != nil {
				b.Fatal(err)
			}
		}
	})
}
