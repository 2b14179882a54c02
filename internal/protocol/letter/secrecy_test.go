package letter

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestATickedLetterOpensOnlyWithItsKey(t *testing.T) {
	amina, bilal := enrol(t, "amina", 1), enrol(t, "bilal", 2)
	box, id := boxFor(t, amina, bilal), IDOf(amina.card.Key, "bilal", Salt{9}, text)
	key, l := NewMessageKey(0x0102030405, id, keytree.Key{4}), &wire.Letter{Date: 20}
	box.SealUnder(key, l, Salt{9}, text)
	if _, got, err := box.OpenUnder(key, l); err != nil || !bytes.Equal(got, text) || TickIn(l) != key.Tick || l.Form != wire.Ticked {
		t.Fatalf("it opens to %q, %v, and has the tick %x", got, err, TickIn(l))
	}
	for _, other := range []MessageKey{{}, {key.Tick + 1, key.Secret}, NewMessageKey(key.Tick, id, keytree.Key{5}), NewMessageKey(key.Tick, wire.ID{1}, keytree.Key{4})} {
		if _, _, err := box.OpenUnder(other, l); err == nil {
			t.Errorf("it opens with %v", other)
		}
	}
	eachChange((*unsigned)(l), func(bit int, changed *unsigned) {
		if _, _, err := box.OpenUnder(key, (*wire.Letter)(changed)); err == nil {
			t.Errorf("it opens with bit %d changed", bit)
		}
	})
}

func TestATickedLetterIsSealedAsTheManualSays(t *testing.T) {
	amina, bilal := enrol(t, "amina", 1), enrol(t, "bilal", 2)
	leaf, l := keytree.Key{4}, &wire.Letter{Date: 20}
	boxFor(t, amina, bilal).SealUnder(NewMessageKey(0x0102030405, IDOf(amina.card.Key, "bilal", Salt{9}, text), leaf), l, Salt{9}, text)

	mac := func(key []byte, parts ...[]byte) []byte {
		h := hmac.New(sha256.New, key)
		h.Write(slices.Concat(parts...))
		return h.Sum(nil)
	}
	shared, _ := bilal.Decapsulate(l.Box[:], boxInfo(l.Route, amina.card.Key))
	tick, messageKey := []byte{1, 2, 3, 4, 5}, mac(leaf[:], []byte("driftwood/3 message key\x00"), l.ID[:])[:16]
	key, _ := hkdf.Extract(sha256.New, messageKey, mac(shared[:], wire.Marshal(nil, (*header)(l)), tick))
	block, _ := aes.NewCipher(key)
	gcm, _ := cipher.NewGCM(block)
	salt := Salt{9}
	if want := gcm.Seal(tick, make([]byte, 12), append(salt[:], text...), nil); !bytes.Equal(l.Seal, want) {
		t.Errorf("the seal is %x, not %x", l.Seal, want)
	}
}

func TestAGrantOpensOnlyWithTheKeyOfItsAsk(t *testing.T) {
	amina, bilal := enrol(t, "amina", 1), enrol(t, "bilal", 2)
	there, back := boxFor(t, amina, bilal), boxFor(t, bilal, amina)
	ask := there.SealAsk(AskKey{1}, Salt{1})
	asker, err := there.OpenAsk(ask)
	if err != nil {
		t.Fatal(err)
	}
	keys := keytree.New(keytree.Key{3}, TreeHeight).After(Tick(77).LastLeaf())
	grant, err := back.SealGrant(asker, keys, Salt{2}, Encapsulate)
	if err != nil || !RefOf(ask).IsKeyLetter() || !RefOf(grant).IsKeyLetter() {
		t.Fatal("they are not key letters:", err)
	}
	if got, err := back.OpenGrant(AskKey{1}, grant); err != nil || !reflect.DeepEqual(got, keys) {
		t.Errorf("the grant opens to %v, %v", got, err)
	}
	if _, err := back.OpenGrant(AskKey{2}, grant); err == nil {
		t.Error("it opens with another ask's key")
	}
	for size := 0; size < len(grant.Seal); size += 40 {
		short := *grant
		short.Seal = grant.Seal[:size]
		if _, err := back.OpenGrant(AskKey{1}, &short); err == nil {
			t.Errorf("its first %d bytes open", size)
		}
	}
	tall, _ := back.SealGrant(asker, keytree.New(keytree.Key{3}, TreeHeight+1), Salt{2}, Encapsulate)
	if _, err := back.OpenGrant(AskKey{1}, tall); err == nil {
		t.Error("a grant of ticks that no letter can bear is taken")
	}
}
