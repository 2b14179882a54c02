package curve

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/hex"
	"testing"
)

func FuzzSignaturesAreTheStandardLibrarys(f *testing.F) {
	f.Add([]byte("seed"), []byte("text"), uint16(0))
	f.Add([]byte{}, []byte{}, uint16(511))
	f.Fuzz(func(t *testing.T, seed, text []byte, bit uint16) {
		sum := sha256.Sum256(seed)
		key := ed25519.NewKeyFromSeed(sum[:])
		public, sig := [32]byte(key[32:]), Sign(key, text)
		if !bytes.Equal(sig[:], ed25519.Sign(key, text)) {
			t.Fatal("the signatures differ")
		}
		spoilt := sig
		spoilt[bit/8%64] ^= 1 << (bit % 8)
		for _, c := range []struct {
			sig  []byte
			good bool
		}{{sig[:], true}, {spoilt[:], false}, {sig[:63], false}, {nil, false}} {
			sound := Signed{public, text, sig}
			alone := Verify(public, text, c.sig)
			together := len(c.sig) == len(sig) && VerifyAll([]Signed{sound, {public, text, [64]byte(c.sig)}, sound})
			if alone != c.good || together != c.good {
				t.Errorf("%x passes alone: %v, and in a batch: %v", c.sig, alone, together)
			}
		}
	})
}

func FuzzX25519IsTheStandardLibrarys(f *testing.F) {
	for _, point := range []string{
		"09", "02", // on the curve, and on its twist
		"00", "01", // these and the rest have small order, and the last two are not canonical
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	} {
		raw, _ := hex.DecodeString(point)
		f.Add([]byte("seed"), raw)
	}
	f.Fuzz(func(t *testing.T, seed, point []byte) {
		var public [32]byte
		copy(public[:], point)
		private := sha256.Sum256(seed)
		key, _ := ecdh.X25519().NewPrivateKey(private[:])
		peer, _ := ecdh.X25519().NewPublicKey(public[:])
		if own := X25519Public(private); !bytes.Equal(own[:], key.PublicKey().Bytes()) {
			t.Error("the public keys differ")
		}
		want, err := key.ECDH(peer)
		if got, ok := X25519(private, public); ok != (err == nil) || ok && !bytes.Equal(got[:], want) {
			t.Errorf("got %x, %v; want %x, %v", got, ok, want, err)
		}
	})
}

func TestHPKEWorksWithTheStandardLibrarysAtEitherEnd(t *testing.T) {
	private, info := sha256.Sum256([]byte("seed")), []byte("info")
	public := X25519Public(private)
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(private[:])
	if err != nil {
		t.Fatal(err)
	}
	same := func(ours Shared, export func(string, int) ([]byte, error)) {
		t.Helper()
		if want, err := export("", len(ours)); err != nil || !bytes.Equal(ours[:], want) {
			t.Errorf("the exports differ (%v)", err)
		}
	}

	enc, sent, err := Encapsulate(sha256.Sum256([]byte("ephemeral")), public, info)
	if err != nil {
		t.Fatal(err)
	}
	recipient, err := hpke.NewRecipient(enc[:], key, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if err != nil {
		t.Fatal(err)
	}
	same(sent, recipient.Export)

	theirs, sender, err := hpke.NewSender(key.PublicKey(), hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	if err != nil {
		t.Fatal(err)
	}
	received, err := Decapsulate([32]byte(theirs), private, public, info)
	if err != nil {
		t.Fatal(err)
	}
	same(received, sender.Export)
}

func TestHPKERefusesPointsOfSmallOrder(t *testing.T) {
	private := sha256.Sum256([]byte("seed"))
	if _, _, err := Encapsulate(private, [32]byte{1}, nil); err == nil {
		t.Error("a secret was made for a key that anyone holds")
	}
	if _, err := Decapsulate([32]byte{1}, private, X25519Public(private), nil); err == nil {
		t.Error("a secret was taken that anyone knows")
	}
}

func TestBothHalvesOfASigningKeyConvertToOnePair(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	if public, ok := PublicOf([32]byte(key[32:])); !ok || public != X25519Public(PrivateOf(key)) {
		t.Error("the halves do not match")
	}
	if _, ok := PublicOf([32]byte{2}); ok {
		t.Error("bytes that are no point were converted")
	}
}

func BenchmarkEncapsulate(b *testing.B) {
	to := X25519Public([32]byte{1})
	for b.Loop() {
		Encapsulate([32]byte{2}, to, nil)
	}
}
