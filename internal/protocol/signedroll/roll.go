package signedroll

import (
	"bytes"
	"math/bits"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// A Batch is the nonces of an entry relay's devices, with the sum of the true shares so far.
type Batch struct {
	roster  [32]byte
	nonces  tree
	sum     bls.G1
	Present []int // places
}

// NewBatch starts a batch under the roster with that identity.
func NewBatch(roster [32]byte, nonces [][]byte) *Batch {
	b := &Batch{roster: roster, nonces: newTree(nonceNode, nonces)}
	b.sum.SetIdentity()
	return b
}

// Root is what each relay signs.
func (b *Batch) Root() [nonceNode]byte { return [nonceNode]byte(b.nonces.root()) }

// Path leads from a nonce to the Root.
func (b *Batch) Path(index int) []byte { return b.nonces.path(index) }

// Signature is that of all who are present.
func (b *Batch) Signature() []byte { return b.sum.BytesCompressed() }

// Add takes shares by place. It checks only their sum, and halves the set if that is false. The maker of a false
// share stays absent.
func (b *Batch) Add(keys *Keys, shares [][]byte) {
	points := make([]bls.G1, len(shares))
	var given []int
	for place, share := range shares {
		if points[place].SetBytes(share) == nil {
			given = append(given, place)
		}
	}
	point := hashToCurve(statement(b.roster, b.nonces.root()), rollTag)
	var sift func(places []int, knownFalse bool) (allTrue bool)
	sift = func(places []int, knownFalse bool) bool {
		var sum bls.G1
		var key bls.G2
		sum.SetIdentity()
		key.SetIdentity()
		for _, place := range places {
			sum.Add(&sum, &points[place])
			key.Add(&key, &keys.points[place])
		}
		if !knownFalse && signs(&key, *point, sum) {
			b.sum.Add(&b.sum, &sum)
			b.Present = append(b.Present, places...)
			return true
		}
		if half := len(places) / 2; half > 0 {
			sift(places[half:], sift(places[:half], false))
		}
		return false
	}
	sift(given, false)
}

// A Checker is a device's part under one roster. It remembers the keys that it has been shown.
type Checker struct {
	Roster, KeysRoot [32]byte
	Relays           int
	known            map[int]*bls.G2
}

// Knows reports whether the key in a place need not be shown.
func (c *Checker) Knows(place int) bool { return c.known[place] != nil }

// ShownSize is the size of one key with its path.
func ShownSize(relays int) int { return KeySize + keyNode*bits.Len(uint(relays)) }

// Check reports whether all but the absent relays signed the nonce. Shown has the keys of some places.
func (c *Checker) Check(nonce []byte, index int, path, signature []byte, absent []int, shown map[int][]byte) bool {
	sum := c.key(c.Relays, shown)
	var point bls.G1
	if sum == nil || point.SetBytes(signature) != nil {
		return false
	}
	for _, place := range absent {
		missing := c.key(place, shown)
		if missing == nil {
			return false
		}
		missing.Neg()
		sum.Add(sum, missing)
	}
	return signs(sum, *hashToCurve(statement(c.Roster, climb(nonceNode, nonce, index, path)), rollTag), point)
}

// key returns a copy of the key in a place, or nil if that has not been proved.
func (c *Checker) key(place int, shown map[int][]byte) *bls.G2 {
	if !c.Knows(place) {
		key, proof := new(bls.G2), shown[place]
		if len(proof) < KeySize || !bytes.Equal(climb(keyNode, proof[:KeySize], place, proof[KeySize:]), c.KeysRoot[:]) ||
			key.SetBytes(proof[:KeySize]) != nil {
			return nil
		}
		if c.known == nil {
			c.known = make(map[int]*bls.G2)
		}
		c.known[place] = key
	}
	return new(*c.known[place])
}
