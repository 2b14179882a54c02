package curve

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A Signed is a signature, with the key and the text that it is said to be of.
type Signed struct {
	Key  [ed25519.PublicKeySize]byte
	Text []byte
	Sig  [ed25519.SignatureSize]byte
}

// VerifyEach says what Verify would of each signature, at a fraction of the cost if nearly all are true.
func VerifyEach(all []Signed) []bool {
	if len(all) > 1 && VerifyAll(all) {
		return slices.Repeat([]bool{true}, len(all))
	}
	// A device can have its owners store false signatures. One of those must not have thousands of others checked singly.
	const part = 128
	good := make([]bool, 0, len(all))
	if len(all) > 2*part {
		for some := range slices.Chunk(all, part) {
			good = append(good, VerifyEach(some)...)
		}
		return good
	}
	for _, s := range all {
		good = append(good, Verify(s.Key, s.Text, s.Sig[:]))
	}
	return good
}

// VerifyAll reports whether Verify would pass every signature.
//
// It is the batch equation of the Ed25519 paper, times the cofactor as ZIP 215 has it: 8·Σ z(R + kA - sB) is zero, with a random z
// of 128 bits for each signature. The library's own batch unpacks and multiplies a key once for each of its signatures,
// which takes as long as all the rest. Here a key's factors are summed first.
func VerifyAll(all []Signed) bool {
	const zSize = 16
	random := make([]byte, zSize*len(all))
	rand.Read(random)
	sum := newSum(2*len(all) + 1)
	base, keys := sum.term(curve.ED25519_BASEPOINT_POINT), make(map[[ed25519.PublicKeySize]byte]*scalar.Scalar)
	var text []byte
	for i := range all {
		one := &all[i]
		key, known := keys[one.Key]
		if !known {
			key = sum.term(unpackKey(one.Key))
			keys[one.Key] = key
		}
		z := sum.term(unpack([32]byte(one.Sig[:32])))
		var s, k scalar.Scalar
		if _, err := s.SetCanonicalBytes(one.Sig[32:]); err != nil || key == nil || z == nil {
			return false
		}
		text = append(append(append(text[:0], one.Sig[:32]...), one.Key[:]...), one.Text...)
		hash := sha512.Sum512(text)
		var drawn [scalar.ScalarSize]byte
		copy(drawn[:zSize], random[zSize*i:])
		// These two fail only for another length.
		k.SetBytesModOrderWide(hash[:])
		z.SetBits(drawn[:])
		key.Add(key, k.Mul(&k, z))
		base.Sub(base, s.Mul(&s, z))
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(sum.factors, sum.points).IsSmallOrder()
}

// A sum is points, each with its factor.
type sum struct {
	points  []*curve.EdwardsPoint
	factors []*scalar.Scalar
}

func newSum(most int) *sum {
	return &sum{make([]*curve.EdwardsPoint, 0, most), make([]*scalar.Scalar, 0, most)}
}

// term adds a point, and returns its factor, which is zero so far. That is nil for nil.
func (s *sum) term(p *curve.EdwardsPoint) *scalar.Scalar {
	if p == nil {
		return nil
	}
	factor := new(scalar.Scalar)
	s.points, s.factors = append(s.points, p), append(s.factors, factor)
	return factor
}

// unpack returns nil for bytes that are no point.
func unpack(packed curve.CompressedEdwardsY) *curve.EdwardsPoint {
	p, _ := new(curve.EdwardsPoint).SetCompressedY(&packed)
	return p
}

type unpackedKey struct {
	packed curve.CompressedEdwardsY
	point  *curve.EdwardsPoint
}

// unpackedKeys has the last key that fell into each place. Unpacking is a fifth of the check of a key's only signature in a batch.
var unpackedKeys [1 << 14]atomic.Pointer[unpackedKey]

// unpackKey is unpack for a point that is likely to come again. It must not be changed.
func unpackKey(packed curve.CompressedEdwardsY) *curve.EdwardsPoint {
	place := &unpackedKeys[int(binary.LittleEndian.Uint16(packed[:]))%len(unpackedKeys)]
	key := place.Load()
	if key == nil || key.packed != packed {
		key = &unpackedKey{packed, unpack(packed)}
		place.Store(key)
	}
	return key.point
}
