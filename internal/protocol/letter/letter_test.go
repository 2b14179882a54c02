package letter

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

type person struct {
	*card.Identity
	card *card.Card
}

func enrol(t testing.TB, name string, seed byte) person {
	id, err := card.NewIdentity(name, rand.NewChaCha8([32]byte{seed}))
	if err != nil {
		t.Fatal(err)
	}
	return person{id, card.Issue("test", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), id.Public(), 1)}
}

func boxFor(t testing.TB, from, to person) *Box {
	box, err := NewBox(from.Identity, to.card, [32]byte{1, 2, 3})
	if err != nil {
		t.Fatal(err)
	}
	return box
}

var text = []byte("The road north is open")

func sealed(t testing.TB, from, to person) *wire.Letter {
	l := &wire.Letter{Again: true, Date: 20, After: wire.Ref{Date: 10, ID: wire.ID{1}}}
	boxFor(t, from, to).Seal(l, Salt{9}, text)
	Sign(from.Key, l)
	return l
}

func open(l *wire.Letter, from, to person) (Salt, []byte, error) {
	box, err := OpenBox(l, from.card, to.Identity)
	if err != nil {
		return Salt{}, nil, err
	}
	return box.Open(l)
}

// eachChange calls try with a new value for every bit of the encoding whose change still parses.
func eachChange[T any, P interface {
	*T
	wire.Layout
}](v P, try func(bit int, changed P)) {
	data := wire.Marshal(nil, v)
	for bit := range 8 * len(data) {
		flipped, changed := slices.Clone(data), P(new(T))
		flipped[bit/8] ^= 1 << (bit % 8)
		if wire.Unmarshal(flipped, changed) == nil {
			try(bit, changed)
		}
	}
}

func TestOnlyItsRecipientOpensALetter(t *testing.T) {
	amina, bilal, replacement := enrol(t, "amina", 1), enrol(t, "bilal", 2), enrol(t, "bilal", 3)
	l := sealed(t, amina, bilal)
	if salt, label, err := open(l, amina, bilal); err != nil || salt != (Salt{9}) || !bytes.Equal(label, text) {
		t.Fatal(salt, label, err)
	}
	if bytes.Contains(l.Seal, text) {
		t.Error("the text is in the clear")
	}
	l.ToKey = replacement.KeyID()
	if _, _, err := open(l, amina, replacement); !errors.Is(err, ErrFalse) {
		t.Error("another key opens it:", err)
	}
}

func TestNoBitOfALetterCanChangeUnseen(t *testing.T) {
	amina, bilal := enrol(t, "amina", 1), enrol(t, "bilal", 2)
	l := sealed(t, amina, bilal)
	if !Signed(amina.card.Key, l) || Signed(bilal.card.Key, l) || !slices.Equal(EachSigned([]roster.Key{amina.card.Key, bilal.card.Key}, []*Hashed{Hash(l), Hash(l)}), []bool{true, false}) {
		t.Fatal("the signature does not name the sender")
	}
	eachChange(l, func(bit int, changed *wire.Letter) {
		_, _, err := open(changed, amina, bilal)
		switch {
		case RefOf(changed) == RefOf(l):
			t.Errorf("the ref does not cover bit %d", bit)
		case Signed(amina.card.Key, changed) || !slices.Equal(EachSigned([]roster.Key{amina.card.Key, amina.card.Key}, []*Hashed{Hash(l), Hash(changed)}), []bool{true, false}):
			t.Errorf("the signature does not cover bit %d", bit)
		case err == nil && changed.Sig == l.Sig:
			t.Errorf("the seal does not cover bit %d", bit)
		}
	})
}

func TestAMessageKeepsItsIDWhenItIsSealedAgain(t *testing.T) {
	amina, bilal, replacement := enrol(t, "amina", 1), enrol(t, "bilal", 2), enrol(t, "bilal", 3)
	first, second := sealed(t, amina, bilal), sealed(t, amina, replacement)
	if first.ID != second.ID || RefOf(first) == RefOf(second) {
		t.Error("two sealings of a message must have one id and two refs")
	}
	for what, id := range map[string]wire.ID{
		"sender":    IDOf(bilal.card.Key, "bilal", Salt{9}, text),
		"recipient": IDOf(amina.card.Key, "chen", Salt{9}, text),
		"salt":      IDOf(amina.card.Key, "bilal", Salt{8}, text),
		"label":     IDOf(amina.card.Key, "bilal", Salt{9}, text[1:]),
	} {
		if id == first.ID {
			t.Errorf("the id does not cover the %s", what)
		}
	}
}

// A copy of a running process has the box, and may draw the same salt and date.
func TestTwoTextsNeverShareAKeyStream(t *testing.T) {
	box := boxFor(t, enrol(t, "amina", 1), enrol(t, "bilal", 2))
	first, second := &wire.Letter{Date: 20}, &wire.Letter{Date: 20}
	box.Seal(first, Salt{9}, []byte("one"))
	box.Seal(second, Salt{9}, []byte("two"))
	if salt := len(Salt{}); bytes.Equal(first.Seal[:salt], second.Seal[:salt]) {
		t.Error("the same salt was encrypted to the same bytes")
	}
}

func TestAThiefCannotPutAnotherTextUnderAnID(t *testing.T) {
	amina, bilal := enrol(t, "amina", 1), enrol(t, "bilal", 2)
	forged := sealed(t, amina, bilal)
	forged.Seal = boxFor(t, amina, bilal).cipherFor(forged, lock{}).Seal(nil, zeroNonce[:], append(make([]byte, len(Salt{})), "The road is shut"...), nil)
	Sign(amina.Key, forged)
	if _, _, err := open(forged, amina, bilal); !errors.Is(err, ErrFalse) {
		t.Error(err)
	}
}

func TestNobodyCanSignAnothersLetterAsHisOwn(t *testing.T) {
	amina, bilal, chen := enrol(t, "amina", 1), enrol(t, "bilal", 2), enrol(t, "chen", 3)
	l := sealed(t, amina, bilal)
	l.From, l.FromKey = "chen", chen.KeyID()
	Sign(chen.Key, l)
	if _, _, err := open(l, chen, bilal); !errors.Is(err, ErrFalse) {
		t.Error(err)
	}
}

func TestNoBitOfAnAnswerOrAClaimCanChangeUnseen(t *testing.T) {
	amina, bilal := enrol(t, "amina", 1), enrol(t, "bilal", 2)
	l := sealed(t, amina, bilal)
	for kind, ref := range map[wire.AnswerKind]wire.Ref{wire.Acked: {ID: l.ID}, wire.Refused: RefOf(l), wire.FileCame: {ID: wire.ID{5}}} {
		a := &wire.Answer{Kind: kind, From: l.From, To: l.To, ToKey: l.ToKey, Ref: ref, Serial: 7, Day: 9}
		SignAnswer(bilal.Key, a)
		if !AnswerSigned(bilal.card.Key, a) || AnswerSigned(amina.card.Key, a) || a.Ends(&l.Route, RefOf(l)) != (kind != wire.FileCame) {
			t.Fatalf("kind %d", kind)
		}
		eachChange(a, func(bit int, changed *wire.Answer) {
			if AnswerSigned(bilal.card.Key, changed) || !slices.Equal(EachAnswerSigned([]roster.Key{bilal.card.Key, bilal.card.Key}, []*wire.Answer{a, changed}), []bool{true, false}) {
				t.Errorf("the signature of kind %d does not cover bit %d", kind, bit)
			}
		})
	}
	claim := &wire.Claim{Route: l.Route, Date: l.Date, Message: l.ID, Blob: wire.Blob{ID: [32]byte{1}, Size: 100}}
	SignClaim(amina.Key, claim)
	if !ClaimSigned(amina.card.Key, claim) {
		t.Fatal("a true claim is refused")
	}
	eachChange(claim, func(bit int, changed *wire.Claim) {
		if ClaimSigned(amina.card.Key, changed) {
			t.Errorf("a claim's signature does not cover bit %d", bit)
		}
	})
}

// BenchmarkLetter is a 256-byte text under a box that both ends have.
func BenchmarkLetter(b *testing.B) {
	amina, bilal := enrol(b, "amina", 1), enrol(b, "bilal", 2)
	box, l, label := boxFor(b, amina, bilal), &wire.Letter{Date: 20}, make([]byte, 256)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"seal", func() { box.Seal(l, Salt{}, label) }},
		{"sign", func() { Sign(amina.Key, l) }},
		{"ref", func() { RefOf(l) }},
		{"verify", func() { Signed(amina.card.Key, l) }},
		{"open", func() { _, _, _ = box.Open(l) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
