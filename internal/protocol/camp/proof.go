package camp

import "crypto/hmac"

// A Side is one end of a link. Each has its own proof, so neither can echo the other's.
type Side uint8

const (
	Dialler Side = iota
	Listener
)

// A Proof shows that one end of one link has the code.
type Proof [32]byte

// Prove makes a side's proof for the link with this binding, a value that both its ends share and no other
// link has. So a proof is of no use to someone who stands between two members.
func (c Code) Prove(side Side, binding [32]byte) Proof {
	return Proof(c.mac("proof", []byte{byte(side)}, binding[:]))
}

// Proves reports whether p is that side's proof. Nothing proves the zero Code.
func (c Code) Proves(p Proof, side Side, binding [32]byte) bool {
	want := c.Prove(side, binding)
	return !c.IsZero() && hmac.Equal(p[:], want[:])
}
