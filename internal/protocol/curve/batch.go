package curve

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A Signed is a signature, with the key and the text that it is said to be of.
type Signed struct {
	Key  [ed25519.PublicKeySize]byte
	Text []byte
	Sig  [ed25519.SignatureSize]byte
}

// VerifyEach says what Verify would of each signature, at a fraction of the cost if all are true.
func VerifyEach(all []Signed) []bool {
	if len(all) > 1 && VerifyAll(all) {
		return slices.Repeat([]bool{true}, len(all))
	}
	good := make([]bool, len(all))
	for i, s := range all {
		good[i] = Verify(s.Key, s.Text, s.Sig[:])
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
			key = sum.packedTerm(one.Key)
			keys[one.Key] = key
		}
		z := sum.packedTerm([32]byte(one.Sig[:32]))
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

// term adds a point, and returns its factor, which is zero so far.
func (s *sum) term(p *curve.EdwardsPoint) *scalar.Scalar {
	factor := new(scalar.Scalar)
	s.points, s.factors = append(s.points, p), append(s.factors, factor)
	return factor
}

// packedTerm returns nil for bytes that are no point.
func (s *sum) packedTerm(packed curve.CompressedEdwardsY) *scalar.Scalar {
	p, err := new(curve.EdwardsPoint).SetCompressedY(&packed)
	if err != nil {
		return nil
	}
	return s.term(p)
}
