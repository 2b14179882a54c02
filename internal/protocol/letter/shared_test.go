package letter

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A mailing is one text, sealed for many. Every third has a message key, and each label has a few bytes of its own.
type mailing struct {
	from    person
	to      []person
	shares  []Share
	letters []*wire.Letter
}

func newMailing(t testing.TB, names int) *mailing {
	m, ephemeral := &mailing{from: enrol(t, "amina", 1)}, [32]byte{7}
	for i := range names {
		to := enrol(t, fmt.Sprintf("%.*s%d", i%20, "field.team-north_east", i), byte(i))
		box, err := NewBox(m.from.Identity, to.card, ephemeral)
		if err != nil {
			t.Fatal(err)
		}
		share := Share{Letter: &wire.Letter{Again: i%2 == 0, Date: 1000 + wire.Date(i%3), Waited: wire.Date(i / 7)}, Box: box, Salt: Salt{9}}
		if share.Label = fmt.Appendf(nil, "%s, %d, until dusk", text, i*7); i%3 == 0 {
			share.Key = MessageKey{Tick(50 + i), keytree.Key{byte(i), 1}}
		}
		if i%5 == 1 {
			share.Letter.After, share.Letter.Follows = wire.Ref{Date: wire.Date(900 - i), ID: wire.ID{byte(i)}, Digest: [16]byte{3}}, wire.ShortID{4}
		}
		m.to, m.shares, m.letters = append(m.to, to), append(m.shares, share), append(m.letters, share.Letter)
	}
	SealShared(m.from.Key, ephemeral, m.shares)
	return m
}

func (m *mailing) open(i int, key MessageKey, l *wire.Letter) ([]byte, error) {
	box, err := OpenBox(l, m.from.card, m.to[i].Identity)
	if err != nil {
		return nil, err
	}
	_, label, err := box.OpenUnder(key, l)
	return label, err
}

func TestEachLetterToManyProvesItselfAndOpensOnlyWithItsOwnKeys(t *testing.T) {
	for _, names := range []int{1, 2, 3, 37, wire.MostShared} {
		m := newMailing(t, names)
		for i, l := range m.letters {
			share := m.shares[i]
			if label, err := m.open(i, share.Key, l); err != nil || !bytes.Equal(label, share.Label) || !Signed(m.from.card.Key, l) {
				t.Fatalf("letter %d of %d opens as %q, %v", i, names, label, err)
			}
			if l.ID != IDOf(m.from.card.Key, l.To, share.Salt, share.Label) || IsTicked(l) == share.Key.IsZero() {
				t.Fatalf("letter %d would have another id or key if it went singly", i)
			}
			for _, lacking := range []MessageKey{{}, {Tick: share.Key.Tick}} {
				if _, err := m.open(i, lacking, l); err == nil && !share.Key.IsZero() {
					t.Fatalf("letter %d opens after its key is erased", i)
				}
			}
			if other := m.to[(i+1)%names]; names > 1 && other.KeyID() != l.FromKey && bytes.Contains(wire.Marshal(nil, l), new(other.KeyID())[:]) {
				t.Fatalf("letter %d shows who else has one", i)
			}
		}
	}
}

func TestNoBitOfALetterToManyCanBeChanged(t *testing.T) {
	m := newMailing(t, 7)
	eachChange(m.letters[6], func(bit int, changed *wire.Letter) {
		if Signed(m.from.card.Key, changed) {
			t.Errorf("it is still signed with bit %d changed", bit)
		}
	})
}

func TestARecipientCannotGiveAnotherAText(t *testing.T) {
	m := newMailing(t, 3)
	own, _ := sharedSealOf(m.letters[1])
	bodyKey := gcmUnder(m.shares[1].Box.wrap(m.letters[1], MessageKey{}, own.body, own.own)[:bodyKeySize])
	common, err := bodyKey.Open(nil, zeroNonce[:], own.body, nil)
	if err != nil {
		t.Fatal(err)
	}
	forged := *m.letters[2]
	seal, _ := sharedSealOf(&forged)
	seal.body = bodyKey.Seal(nil, zeroNonce[:], bytes.Replace(common, []byte("open"), []byte("shut"), 1), nil)
	forged.Seal = seal.bytes()
	if _, err := m.open(2, MessageKey{}, &forged); err == nil || Signed(m.from.card.Key, &forged) || SigningOf(&forged) == SigningOf(m.letters[2]) {
		t.Error("the forgery passes")
	}
}

func throughTheWire(t testing.TB, f *wire.Bundle) (*wire.Bundle, int) {
	data := wire.Append(nil, f)
	_, length := binary.Uvarint(data)
	read, err := wire.Decode(data[length:])
	if err != nil {
		t.Fatal(err)
	}
	return read.(*wire.Bundle), len(data)
}

func TestAnyPartOfAMailingIsUnpackedAsItWas(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	for _, names := range []int{2, 5, 100, wire.MostShared} {
		m := newMailing(t, names)
		for odds := range 40 {
			part := slices.DeleteFunc(slices.Clone(m.letters), func(*wire.Letter) bool { return chance.IntN(1+odds) > 0 })
			if len(part) == 0 {
				continue
			}
			f, _ := throughTheWire(t, Pack(part))
			if got := Unpack(f, m.from.Name, m.from.KeyID()); !reflect.DeepEqual(got, part) {
				t.Fatalf("%d letters of %d came back as others", len(part), names)
			}
		}
	}
}

func TestABundleThatWouldSwampARelayIsNotUnpacked(t *testing.T) {
	m := newMailing(t, wire.MostShared)
	f := Pack(m.letters)
	if f.Body = make([]byte, wire.MaxPart); Unpack(f, m.from.Name, m.from.KeyID()) != nil {
		t.Error("it is")
	}
}

func FuzzUnpack(f *testing.F) {
	m := newMailing(f, 5)
	f.Add(wire.Marshal(nil, Pack(m.letters[1:4])))
	f.Fuzz(func(t *testing.T, data []byte) {
		var bundle wire.Bundle
		if wire.Unmarshal(data, &bundle) != nil {
			return
		}
		for _, l := range Unpack(&bundle, m.from.Name, m.from.KeyID()) {
			if err := wire.Unmarshal(wire.Marshal(nil, l), new(wire.Letter)); err != nil { // it would end the entry's link to an owner
				t.Fatal(err)
			}
			if Signed(m.from.card.Key, l) && !slices.ContainsFunc(m.letters, func(sent *wire.Letter) bool { return reflect.DeepEqual(sent, l) }) {
				t.Fatal("a letter that was never sealed is signed")
			}
		}
	})
}
