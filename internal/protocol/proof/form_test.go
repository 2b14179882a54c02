package proof

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Two segments with one secret would share their acks, so a thief could recall a saved one by its twin.
func TestAHeaderOpensOnlyInItsOwnForm(t *testing.T) {
	id, err := card.NewIdentity("amina", rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	own := card.Issue("test", id.Key, id.Public(), 1)
	for sealed := range Synthetic + 1 {
		h := wire.Header{Index: 1}
		_, secret, err := sealed.SealHeader(&h, id, own, Draft{1})
		if err != nil || FormOf(&h) != sealed {
			t.Fatalf("form %d is sealed as %d: %v", sealed, FormOf(&h), err)
		}
		for claimed := range Synthetic + 1 {
			twin := h
			twin.Box = append(bytes.Clone(h.Box[:32]), claimed.suffix()...)
			twin.Box[31] = twin.Box[31]&0x7f | bit(claimed != Bare)<<7
			segment := SegmentID(own.Name, own.Key, &twin)
			SignHeader(id.Key, segment, &twin)
			if opened, err := OpenHeader(segment, twin, own, id); (err == nil && opened == secret) != (claimed == sealed) {
				t.Errorf("form %d, shown as %d: %v", sealed, claimed, err)
			}
		}
	}
}

func TestAGuardHoldsOneTextToOneNumber(t *testing.T) {
	secret := Secret{1}
	inside := Inside{Label: []byte("take the bridge"), Salt: Salt{2}}
	ratchet := secret.Ratchet(2)
	inside.Guard = ratchet.Next(inside.Label, inside.Salt)
	// Letters wait on relays' disks, so these never change.
	for form, want := range map[Form]string{
		Guarded:   "721d76ceb3314f9951cbfe16aa048a8f17ca43b9a20e9faaf5470673e118a3ee968fd5ac0c1aaa892fbf40f42c8daed1768380",
		Synthetic: "3439da6f33414614c5f10df00da1b99f31ee17087bf7620cf333fe210d0df7290a9eeece9e5c7ece49ff45ab5deeb653d5b50e",
	} {
		body := form.Seal(secret.Key(), 2, inside)
		if got, ok := form.Open(secret, 2, body); !ok || !bytes.Equal(got.Label, inside.Label) || got.Salt != inside.Salt || hex.EncodeToString(body) != want {
			t.Errorf("form %d seals %x, and opens %+v", form, body, got)
		}
		late := Inside{Label: []byte("turn back"), Salt: inside.Salt}
		late.Guard = new(*ratchet).Next(late.Label, late.Salt)
		for name, forged := range map[string]Inside{
			"text": {late.Label, inside.Salt, inside.Guard}, "salt": {inside.Label, Salt{3}, inside.Guard}, "guard's key": late,
		} {
			if _, ok := form.Open(secret, 2, form.Seal(secret.Key(), 2, forged)); ok {
				t.Errorf("form %d opens with another %s", form, name)
			}
		}
		if _, ok := form.Open(secret, 3, form.Seal(secret.Key(), 3, inside)); ok {
			t.Errorf("form %d opens under another number", form)
		}
		for size := range body {
			if _, ok := form.Open(secret, 2, body[:size]); ok {
				t.Errorf("form %d opens when cut to %d bytes", form, size)
			}
		}
	}
}

// The second would otherwise be dropped as a repeat of the first.
func TestLettersWithoutASaltHaveIDsOfTheirOwn(t *testing.T) {
	if Synthetic.MessageID(Key{1}, 1, Salt{}) == Synthetic.MessageID(Key{1}, 2, Salt{}) {
		t.Error("two garbled letters have one id")
	}
}
