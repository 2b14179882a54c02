// Package signedroll makes and checks one BLS signature by many relays on many devices' nonces. It does no I/O.
package signedroll

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	bls "github.com/cloudflare/circl/ecc/bls12381"
	blssign "github.com/cloudflare/circl/sign/bls"
)

const (
	// These are the tags of the proof-of-possession scheme in draft-irtf-cfrg-bls-signature.
	rollTag       = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionTag = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

	// KeySize is the size of a relay's public key.
	KeySize = bls.G2SizeCompressed
)

// A Witness has a relay's BLS key, which follows from its seed.
type Witness struct {
	secret bls.Scalar
	Key    []byte
}

// NewWitness derives a relay's key.
func NewWitness(key ed25519.PrivateKey) *Witness {
	salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-"))
	// None of these fails for a seed of 32 bytes.
	private, _ := blssign.KeyGen[blssign.KeyG2SigG1](key.Seed(), salt[:], []byte("driftwood/3 roll key"))
	secret, _ := private.MarshalBinary()
	w := new(Witness)
	w.Key, _ = private.PublicKey().MarshalBinary()
	w.secret.SetBytes(secret)
	return w
}

func hashToCurve(text []byte, tag string) *bls.G1 {
	point := new(bls.G1)
	point.Hash(text, []byte(tag))
	return point
}

func (w *Witness) sign(text []byte, tag string) *bls.G1 {
	point := hashToCurve(text, tag)
	point.ScalarMult(&w.secret, point)
	return point
}

func signs(key *bls.G2, point, signature bls.G1) bool {
	return !key.IsIdentity() && !signature.IsIdentity() &&
		bls.ProdPairFrac([]*bls.G1{&point, &signature}, []*bls.G2{key, bls.G2Generator()}, []int{1, -1}).IsIdentity()
}

// ProvenKey is the key, with the proof that it was not made out of other relays' keys.
func (w *Witness) ProvenKey() []byte {
	return slices.Concat(w.Key, w.sign(w.Key, possessionTag).BytesCompressed())
}

// Share is a relay's word that it has no roster newer than the one with that identity. It is not compressed, which
// spares its reader a square root.
func (w *Witness) Share(roster [32]byte, root [nonceNode]byte) []byte {
	return w.sign(statement(roster, root[:]), rollTag).Bytes()
}

func statement(roster [32]byte, root []byte) []byte {
	return slices.Concat([]byte("driftwood/3 signed roll"), roster[:], root)
}

// Keys are those of a roster's relays, by place. Their tree has their sum as its last leaf.
type Keys struct {
	points []bls.G2
	leaves [][]byte
	tree   tree
}

// Admit is the offline signer's part. It takes each relay's ProvenKey.
func Admit(proven [][]byte) (*Keys, error) {
	var keys [][]byte
	for _, p := range proven {
		var key bls.G2
		var proof bls.G1
		if len(p) < KeySize || key.SetBytes(p[:KeySize]) != nil || proof.SetBytes(p[KeySize:]) != nil ||
			!signs(&key, *hashToCurve(p[:KeySize], possessionTag), proof) {
			return nil, errors.New("a relay has not proved its roll key")
		}
		keys = append(keys, p[:KeySize])
	}
	return NewKeys(keys)
}

// NewKeys reads keys, which mean nothing unless a roster has their Root.
func NewKeys(keys [][]byte) (*Keys, error) {
	k := &Keys{points: make([]bls.G2, len(keys))}
	var sum bls.G2
	sum.SetIdentity()
	for i, key := range keys {
		if err := k.points[i].SetBytes(key); err != nil {
			return nil, err
		}
		sum.Add(&sum, &k.points[i])
	}
	k.leaves = append(slices.Clone(keys), sum.BytesCompressed())
	k.tree = newTree(keyNode, k.leaves)
	return k, nil
}

// Root is all that a roster gains, whatever its size.
func (k *Keys) Root() [keyNode]byte { return [keyNode]byte(k.tree.root()) }

// Show proves the key in a place to a device. The place after the last has the sum.
func (k *Keys) Show(place int) []byte { return slices.Concat(k.leaves[place], k.tree.path(place)) }
