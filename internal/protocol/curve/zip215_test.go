package curve

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	s, _ := new(edwards25519.Scalar).SetUniformBytes(sum[:])
	return s
}

// passesZIP215 is the rule itself, on the standard library's arithmetic: 8(sB - kA - R) is zero.
func passesZIP215(key [32]byte, text []byte, sig [64]byte) bool {
	a, errA := new(edwards25519.Point).SetBytes(key[:])
	r, errR := new(edwards25519.Point).SetBytes(sig[:32])
	s, errS := new(edwards25519.Scalar).SetCanonicalBytes(sig[32:])
	if errA != nil || errR != nil || errS != nil {
		return false
	}
	rest := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(hashToScalar(sig[:32], key[:], text), a.Negate(a), s)
	return rest.MultByCofactor(rest.Subtract(rest, r)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// offGroup is sB, moved by so many steps of a point of order 8.
func offGroup(s *edwards25519.Scalar, steps uint8) []byte {
	raw, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	step, _ := new(edwards25519.Point).SetBytes(raw)
	p := new(edwards25519.Point).ScalarBaseMult(s)
	for range steps % 8 {
		p.Add(p, step)
	}
	return p.Bytes()
}

// A dishonest sender picks its own points. It must not find a letter that one check passes and
// another refuses, or two relays could never agree on it.
func FuzzVerifyIsZIP215(f *testing.F) {
	for steps := range uint8(64) {
		f.Add([]byte("text"), steps, steps/8, []byte{})
	}
	for at := range 96 {
		f.Add([]byte{}, uint8(0), uint8(0), append(make([]byte, at), 0x80))
	}
	f.Fuzz(func(t *testing.T, text []byte, keySteps, nonceSteps uint8, noise []byte) {
		private, nonce := hashToScalar([]byte("key"), text), hashToScalar([]byte("nonce"), text)
		a, r := offGroup(private, keySteps), offGroup(nonce, nonceSteps)
		s := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(r, a, text), private, nonce)
		honest := slices.Concat(a, r, s.Bytes())
		all := bytes.Clone(honest)
		for i := range min(len(noise), len(all)) {
			all[i] ^= noise[i]
		}
		key, sig := [32]byte(all), [64]byte(all[32:])

		want := passesZIP215(key, text, sig)
		if !want && (bytes.Equal(all, honest) || ed25519.Verify(key[:], text, sig[:])) {
			t.Fatal("the rule refuses a good signature")
		}
		one, other := Signed{key, text, sig}, Signed{[32]byte(honest), text, [64]byte(honest[32:])}
		for _, batch := range [][]Signed{{one}, {one, one}, {other, one}} {
			if alone, together := Verify(key, text, sig[:]), VerifyAll(batch); alone != want || together != want {
				t.Errorf("alone: %v, in a batch of %d: %v, by the rule: %v", alone, len(batch), together, want)
			}
		}

		public, ok := PublicOf(key)
		if point, err := new(edwards25519.Point).SetBytes(key[:]); ok != (err == nil) || ok && !bytes.Equal(public[:], point.BytesMontgomery()) {
			t.Errorf("the X25519 form of %x is not %x, %v", key, public, ok)
		}
	})
}

// ZIP 215's own cases: every pair of the encodings of points of small order, canonical or not, with a scalar of zero.
func TestABatchTakesEveryEncodingOfASmallPointThatASingleCheckDoes(t *testing.T) {
	var encodings [][]byte
	for steps := range uint8(8) {
		encodings = append(encodings, offGroup(edwards25519.NewScalar(), steps))
	}
	for _, low := range []byte{0xec, 0xed, 0xee, 0xef} { // y is about the prime, and the last is no point of small order
		for _, high := range []byte{0x7f, 0xff} {
			encodings = append(encodings, slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{high}))
		}
	}
	encodings = append(encodings, slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}))
	passed := make(map[[64]byte]bool)
	for _, key := range encodings {
		for _, r := range encodings {
			one := Signed{Key: [32]byte(key), Text: []byte("Zcash")}
			copy(one.Sig[:], r)
			want := passesZIP215(one.Key, one.Text, one.Sig)
			if Verify(one.Key, one.Text, one.Sig[:]) != want || VerifyAll([]Signed{one, one}) != want {
				t.Errorf("the key %x and the point %x should pass: %v", key, r, want)
			}
			if want {
				passed[[64]byte(slices.Concat(key, r))] = true
			}
		}
	}
	if len(passed) != 14*14 {
		t.Errorf("%d pairs pass", len(passed))
	}
}

// signedBy has runs of one key, and keys that come again.
func signedBy(keys, n int) (all []Signed) {
	for i := range n {
		key, text := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i / 3 % keys)}, ed25519.SeedSize)), []byte{byte(i), byte(i >> 8)}
		all = append(all, Signed{[32]byte(key[32:]), text, Sign(key, text)})
	}
	return all
}

// The library sums a large batch by another method than a small one.
func TestABatchOfAnySizeFindsOneFalseSignature(t *testing.T) {
	for _, keys := range []int{1, 5, 256} {
		all := signedBy(keys, 1024)
		for _, n := range []int{1, 2, 64, 100, 256, 300, 512, 1024} {
			for _, spoilt := range []int{-1, 0, n / 2, n - 1} {
				batch, want := slices.Clone(all[:n]), slices.Repeat([]bool{true}, n)
				if spoilt >= 0 {
					batch[spoilt].Text, want[spoilt] = []byte("another text"), false
				}
				if VerifyAll(batch) != (spoilt < 0) || !slices.Equal(VerifyEach(batch), want) {
					t.Errorf("a batch of %d by %d keys, with number %d spoilt, is misjudged", n, keys, spoilt)
				}
			}
		}
	}
}

// Without a factor of its own for each signature, these two errors would cancel.
func TestTwoFalseSignaturesDoNotCancel(t *testing.T) {
	batch, step := signedBy(1, 2), hashToScalar()
	for i := range batch {
		s, _ := new(edwards25519.Scalar).SetCanonicalBytes(batch[i].Sig[32:])
		copy(batch[i].Sig[32:], s.Add(s, step).Bytes())
		step.Negate(step)
	}
	if VerifyAll(batch) {
		t.Error("the batch passes")
	}
}

// Adding the group's order to the scalar leaves the equation true.
func TestABatchRefusesAScalarThatIsTooLarge(t *testing.T) {
	batch := signedBy(1, 2)
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	carry := 0
	for i, b := range order {
		carry += int(batch[0].Sig[32+i]) + int(b)
		batch[0].Sig[32+i], carry = byte(carry), carry>>8
	}
	if Verify(batch[0].Key, batch[0].Text, batch[0].Sig[:]) || VerifyAll(batch) {
		t.Error("it passes")
	}
}

// BenchmarkVerifyEach checks as many signatures as a refill joins, of which some are false.
func BenchmarkVerifyEach(b *testing.B) {
	const n = 1888
	for _, spoilt := range []int{0, 1, 8, 32} {
		b.Run(fmt.Sprint(spoilt, " false"), func(b *testing.B) {
			batch := signedBy(40, n)
			for i := range spoilt {
				batch[(2*i+1)*n/spoilt/2].Text = []byte("another text")
			}
			for b.Loop() {
				VerifyEach(batch)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*n), "µs/signature")
		})
	}
}
