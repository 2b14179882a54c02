package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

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

func TestProofsHoldOnlyBetweenTheirPair(t *testing.T) {
	deviceKey, relayKey, otherKey := newKey(), newKey(), newKey()
	device := NewPairs(deviceKey, 4).With(roster.KeyOf(relayKey))
	relay := NewPairs(relayKey, 4).With(roster.KeyOf(deviceKey))
	other := NewPairs(otherKey, 4).With(roster.KeyOf(deviceKey))
	ref, otherRef := wire.Ref{Date: 1}, wire.Ref{Date: 1, Digest: [16]byte{1}}

	stamps, ok := device.CheckReceipt(ref, 48, relay.Receipt(ref, 48, Stamps{1, 2}))
	if !ok || stamps != (Stamps{1, 2}) || !device.CheckFreshness([12]byte{1}, 48, relay.Freshness([12]byte{1}, 48)) {
		t.Fatal("a true proof was refused")
	}
	for name, receipt := range map[string][]byte{
		"another relay's":  other.Receipt(ref, 48, Stamps{}),
		"another letter's": relay.Receipt(otherRef, 48, Stamps{}),
		"a newer roster's": relay.Receipt(ref, 49, Stamps{}),
		"a restamped":      append(make([]byte, stampsSize), relay.Receipt(ref, 48, Stamps{1, 2})[stampsSize:]...),
		"an empty":         nil,
	} {
		if _, ok := device.CheckReceipt(ref, 48, receipt); ok {
			t.Errorf("%s receipt counted", name)
		}
	}
	if device.CheckFreshness([12]byte{2}, 48, relay.Freshness([12]byte{1}, 48)) {
		t.Error("an old freshness proof counted")
	}
	if NewPairs(relayKey, 4).With(roster.Key{1}) != nil {
		t.Error("the identity point got a key")
	}

	tag := device.LetterTag(ref)
	if !relay.CheckLetterTag(ref, tag) || other.CheckLetterTag(ref, tag) || relay.CheckLetterTag(otherRef, tag) {
		t.Error("a letter's tag does not hold for that letter and its owner alone")
	}
	answer := wire.Answer{From: "amina", Ref: wire.Ref{ID: ref.ID}}
	spoilt := answer
	spoilt.Sig[0]++
	if tag := device.AnswerTag(&answer); !relay.CheckAnswerTag(&answer, tag) || other.CheckAnswerTag(&answer, tag) || relay.CheckAnswerTag(&spoilt, tag) {
		t.Error("an answer's tag does not hold for that answer and its owner alone")
	}
}

func TestAnEntryRelayCanChangeNeitherAQuestionNorItsReply(t *testing.T) {
	pair := NewPairs(newKey(), 1).With(roster.KeyOf(newKey()))
	ask, reply := wire.Ask{Question: 1, IDs: []wire.ID{{1}, {2}}}, wire.Reply{Question: 1, Answers: []wire.KeptAnswer{{}}}
	proof := pair.Reply(&ask, &reply)
	shorter, counted := wire.Ask{Question: 1, IDs: ask.IDs[:1]}, wire.Reply{Question: 1, Answers: []wire.KeptAnswer{{Counts: true}}}
	if !pair.CheckReply(&ask, &reply, proof) || pair.CheckReply(&shorter, &reply, proof) || pair.CheckReply(&ask, &counted, proof) {
		t.Error("a reply's proof does not cover the question and the answers")
	}
	want := wire.Want{To: "bilal", Refs: []wire.Ref{{Date: 1}}}
	proof = pair.Want(&want, 1)
	if !pair.CheckWant(&want, 1, proof) || pair.CheckWant(&want, 2, proof) || pair.CheckWant(&wire.Want{To: "bilal"}, 1, proof) {
		t.Error("a want's proof does not cover the offer's nonce and the letters")
	}
}
