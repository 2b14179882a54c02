package card

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf16"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

type fixture struct {
	id              *Identity
	active, retired ed25519.PrivateKey
	bundle          *roster.Bundle
	card            *Card
}

func newFixture(t testing.TB) fixture {
	random := rand.NewChaCha8([32]byte{1})
	id, err := NewIdentity("amina", random)
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{id: id, active: rostertest.NewKey(random), retired: rostertest.NewKey(random)}
	cells, _ := rostertest.Cells(random, 1)
	f.bundle = rostertest.New(random, "tideline").Sign(roster.Roster{Cells: cells,
		Enrollers: []roster.Key{roster.KeyOf(f.active)}, RetiredEnrollers: []roster.Key{roster.KeyOf(f.retired)}})
	f.card = Issue("tideline", f.active, id.Public(), 7)
	return f
}

func TestAMessageSealedToACardOpensWithTheStoredIdentity(t *testing.T) {
	f := newFixture(t)
	request, err := ParseRequest(f.id.Request())
	if err != nil {
		t.Fatal(err)
	}
	pass, err := ParsePass(Pass{Card: Issue("tideline", f.active, request, 1), Bundle: f.bundle}.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	stored, err := ParseIdentity(f.id.Marshal())
	if err != nil || !stored.Owns(pass.Card) || stored.KeyID() != pass.Card.KeyID() {
		t.Fatalf("the stored identity does not own its card: %v", err)
	}
	key, _ := pass.Card.SealPublicKey()
	enc, sent, _ := curve.Encapsulate([32]byte{9}, key, nil)
	if received, err := stored.Decapsulate(enc[:], nil); err != nil || received != sent {
		t.Fatal(err)
	}
	if _, err := stored.Decapsulate(enc[1:], nil); err == nil {
		t.Error("a short encapsulation was opened")
	}
}

func TestACardMayNameASealingKeyOfItsOwn(t *testing.T) {
	f := newFixture(t)
	rotated, want := *f.card, curve.X25519Public([32]byte{9})
	rotated.SealKey = want[:]
	c := Reissue("tideline", f.active, &rotated, 8)
	if got, err := c.SealPublicKey(); err != nil || got != want || c.Verify(f.bundle.Roster) != nil || c.KeyID() == f.card.KeyID() {
		t.Errorf("it is sealed to %x, %v", got, err)
	}
	rotated.SealKey = want[1:]
	c = Reissue("tideline", f.active, &rotated, 9)
	if _, err := c.SealPublicKey(); err == nil || c.Verify(f.bundle.Roster) == nil {
		t.Error("a short key passed")
	}
}

func TestNoBitOfACardOrIdentityCanChange(t *testing.T) {
	f := newFixture(t)
	for bit := range 8 * len(f.card.Bytes()) {
		data := f.card.Bytes()
		data[bit/8] ^= 1 << (bit % 8)
		if c, err := Parse(data); err == nil && c.Verify(f.bundle.Roster) == nil {
			t.Errorf("the card verifies with bit %d flipped", bit)
		}
	}
	for i := range f.id.Marshal() {
		data := f.id.Marshal()
		data[i] ^= 1
		if _, err := ParseIdentity(data); err == nil {
			t.Errorf("the identity parses with byte %d changed", i)
		}
	}
}

func TestStandingFollowsTheEnroller(t *testing.T) {
	f := newFixture(t)
	weak := *f.card
	weak.Key = roster.Key{1}
	future := *f.card
	future.Suite, future.Extra = 2, []byte("more")
	for name, c := range map[string]struct {
		card     *Card
		standing Standing
		err      error
	}{
		"active":          {f.card, Active, nil},
		"retired":         {Reissue("tideline", f.retired, f.card, 1), Retired, nil},
		"self-signed":     {Reissue("tideline", f.id.Key, f.card, 1), Void, ErrVoid},
		"another network": {Reissue("other", f.active, f.card, 1), Active, ErrSignature},
		"a weak key":      {Reissue("tideline", f.active, &weak, 1), Active, ErrMalformed},
		"a newer suite":   {Reissue("tideline", f.active, &future, 1), Active, nil},
	} {
		if standing, err := c.card.Standing(f.bundle.Roster), c.card.Verify(f.bundle.Roster); standing != c.standing || !errors.Is(err, c.err) {
			t.Errorf("%s: %v, %v", name, standing, err)
		}
	}
}

func TestSupersedesIsATotalOrder(t *testing.T) {
	f := newFixture(t)
	tied := []*Card{f.card, Reissue("tideline", f.retired, f.card, 7)}
	if bytes.Compare(tied[0].Bytes(), tied[1].Bytes()) > 0 {
		tied[0], tied[1] = tied[1], tied[0]
	}
	rising := []*Card{Revoke("tideline", f.active, f.card, 6), tied[0], tied[1], Revoke("tideline", f.active, f.card, 7), Reissue("tideline", f.active, f.card, 8)}
	for i, a := range rising {
		for j, b := range rising {
			if a.Supersedes(b) != (i > j) || a.KeyID() != b.KeyID() {
				t.Errorf("cards %d and %d", i, j)
			}
		}
	}
}

func TestARequestMustProveItsKeyAndHaveASoundOne(t *testing.T) {
	f := newFixture(t)
	for name, change := range map[string]func(*Request){
		"another's signing key":        func(r *Request) { r.Key = roster.KeyOf(f.active) },
		"a sealing key of small order": func(r *Request) { r.SealKey = make([]byte, 32) },
		"an unknown suite":             func(r *Request) { r.Suite = 9 },
		"a path for a name":            func(r *Request) { r.Name = "../amina" },
	} {
		r := signedRequest{Request: *f.id.Public()}
		change(&r.Request)
		r.sig = wire.Signature(ed25519.Sign(f.id.Key, r.signed()))
		if _, err := ParseRequest(armor(requestLabel, wire.Marshal(nil, &r))); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestARequestSurvivesMail(t *testing.T) {
	f := newFixture(t)
	text := string(f.id.Request())
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(text)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, c := range map[string]struct{ text, complaint string }{
		"Notepad":    {text: "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n")},
		"PowerShell": {text: string(wide)},
		"a reply":    {text: "Here it is:\n\n> > " + strings.ReplaceAll(text, "\n", "\n> > ") + "\nAmina"},
		"a chat":     {text: strings.NewReplacer("\n", "\u00a0", "--", "—").Replace(text)},
		"cut short":  {text[:100], "cut short"},
		"two":        {text + text, "more than one"},
		"a lost row": {text[:40] + text[104:], "damaged"},
		"a pass":     {string(Pass{Card: f.card, Bundle: f.bundle}.Bytes()), "not a request"},
		"too large":  {text + strings.Repeat(" ", MaxRequestSize), "larger than"},
	} {
		r, err := ParseRequest([]byte(c.text))
		if c.complaint == "" && (err != nil || !r.Matches(f.card)) || c.complaint != "" && (err == nil || !strings.Contains(err.Error(), c.complaint)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	x := newFixture(f)
	f.Add(x.card.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := Parse(data); err == nil {
			if !bytes.Equal(c.Bytes(), data) {
				t.Error("a card has two encodings")
			}
			if c.Verify(x.bundle.Roster) == nil && !bytes.Equal(data, x.card.Bytes()) {
				t.Error("a forged card verifies")
			}
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	x := newFixture(f)
	f.Add(x.id.Request())
	f.Fuzz(func(t *testing.T, text []byte) {
		if r, err := ParseRequest(text); err == nil && !r.Matches(x.card) {
			t.Error("a forged request verifies")
		}
	})
}

func FuzzParsePass(f *testing.F) {
	x := newFixture(f)
	f.Add(Pass{Card: x.card, Bundle: x.bundle}.Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		if p, err := ParsePass(text); err == nil && (!x.id.Owns(p.Card) || p.Bundle.Sum() != x.bundle.Sum()) {
			t.Error("a forged pass verifies")
		}
	})
}

func FuzzParseIdentity(f *testing.F) {
	stored := newFixture(f).id.Marshal()
	f.Add(stored[:len(stored)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		ParseIdentity(body)
		sum := sha256.Sum256(body) // or no change would get past the checksum
		data := append(bytes.Clone(body), sum[:]...)
		if id, err := ParseIdentity(data); err == nil && !bytes.Equal(id.Marshal(), data) {
			t.Error("an identity has two encodings")
		}
	})
}

func TestANewDeviceSealsWithAKeyOfItsOwn(t *testing.T) {
	id, _ := NewIdentity("amina", rand.NewChaCha8([32]byte{1}))
	again, err := ParseIdentity(id.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	fromSigningKey, _ := curve.PublicOf(roster.KeyOf(id.Key))
	if public := id.Public(); len(public.SealKey) != 32 || [32]byte(public.SealKey) == fromSigningKey || again.KeyID() != id.KeyID() {
		t.Errorf("its request is %+v", public)
	}
}
