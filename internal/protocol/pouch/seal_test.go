package pouch

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"reflect"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type sample struct {
	pouch         *Pouch
	member, relay ed25519.PrivateKey
	sealed        []byte
	key           ReplyKey
}

func newSample(t testing.TB) (s sample) {
	who := must(card.NewIdentity("amina", rand.Reader))
	s.member, s.relay = who.Key, rostertest.NewKey(rand.Reader)
	s.pouch = &Pouch{
		Hello: wire.Hello{Card: card.Issue("test", rostertest.NewKey(rand.Reader), who.Public(), 1).Bytes()},
		Rank:  7, Expires: time.Unix(1_900_000_000, 0).UTC(), Echoed: []wire.Frame{&wire.Lookup{Name: "bilal"}},
	}
	var err error
	s.sealed, s.key, err = Seal(s.pouch, s.member, ID{1}, roster.KeyOf(s.relay))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlyItsRelayOpensAPouchAndOnlyAsItWasSealed(t *testing.T) {
	s := newSample(t)
	opened := must(Open(s.sealed, s.relay, ID{1}))
	if !reflect.DeepEqual(&opened.Pouch, s.pouch) || opened.ReplyKey != s.key || opened.Signer != roster.KeyOf(s.member) {
		t.Errorf("opened %+v", opened)
	}
	if bytes.Contains(s.sealed, []byte("amina")) || bytes.Contains(s.sealed, []byte("bilal")) {
		t.Error("a name shows")
	}
	if _, err := Open(s.sealed, rostertest.NewKey(rand.Reader), ID{1}); err == nil {
		t.Error("another relay opened it")
	}
	if _, err := Open(s.sealed, s.relay, ID{2}); err == nil {
		t.Error("it opened under another id")
	}
	for at := 0; at < len(s.sealed); at += 31 {
		altered := slices.Clone(s.sealed)
		altered[at] ^= 0x80
		for _, spoilt := range [][]byte{altered, s.sealed[:at]} {
			if _, err := Open(spoilt, s.relay, ID{1}); err == nil {
				t.Fatalf("it opened though spoilt at byte %d", at)
			}
		}
	}
}

func TestAPouchNeedsTheKeyOnItsCard(t *testing.T) {
	s := newSample(t)
	forged, _, _ := Seal(s.pouch, rostertest.NewKey(rand.Reader), ID{1}, roster.KeyOf(s.relay))
	if _, err := Open(forged, s.relay, ID{1}); err != ErrFalse {
		t.Errorf("a forged pouch gave %v", err)
	}
}

func TestARelayCannotSealAPouchAgain(t *testing.T) {
	s, kem := newSample(t), hpke.DHKEM(ecdh.X25519())
	private := must(kem.NewPrivateKey(new(curve.PrivateOf(s.relay))[:]))
	plain := must(hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), info(ID{1}, roster.KeyOf(s.relay)), s.sealed))
	for _, to := range []ed25519.PrivateKey{s.relay, rostertest.NewKey(rand.Reader)} {
		point, _ := curve.PublicOf(roster.KeyOf(to))
		again := must(hpke.Seal(must(kem.NewPublicKey(point[:])), hpke.HKDFSHA256(), hpke.AES256GCM(), info(ID{1}, roster.KeyOf(to)), plain))
		if _, err := Open(again, to, ID{1}); err == nil {
			t.Error("it opened, so its reply would go to whoever sealed it again")
		}
	}
}

func TestRepliesHaveFreshNoncesAndOneKey(t *testing.T) {
	s, reply := newSample(t), &Reply{Serves: true, Frames: []wire.Frame{&wire.Unknown{Name: "bilal"}}}
	first, second := must(s.key.Seal(reply)), must(s.key.Seal(reply))
	if bytes.Equal(first[:12], second[:12]) {
		t.Error("two replies share a nonce")
	}
	if got := must(s.key.Open(second)); !reflect.DeepEqual(got, reply) {
		t.Errorf("opened %+v", got)
	}
	if _, err := newSample(t).key.Open(first); err == nil {
		t.Error("another pouch's key opened it")
	}
}

func TestSizesArePowersOfTwo(t *testing.T) {
	for size, want := range map[int]int{0: 4096, 4092: 4096, 4093: 8192, MaxSize - 4: MaxSize, MaxSize - 3: 0} {
		padded, _ := pad(make([]byte, size))
		if len(padded) != want || (want > 0 && len(unpad(padded)) != size) {
			t.Errorf("%d bytes take %d, want %d", size, len(padded), want)
		}
	}
}
