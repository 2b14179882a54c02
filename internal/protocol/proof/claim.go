package proof

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	claimLabel       = "driftwood/2 claim\x00"
	claimSignedLabel = "driftwood/2 claim signed\x00"
	claimAckLabel    = "driftwood/2 claim ack\x00"
	claimLacksLabel  = "driftwood/2 claim lacks\x00"
)

// ClaimContent is the hash of a claim's terms, which an owner's receipt covers.
func ClaimContent(c *wire.OldClaim) Content {
	terms := *c
	terms.Sig = wire.Signature{}
	return sha256.Sum256(wire.Marshal(append(make([]byte, 0, 320), claimLabel...), &terms))
}

// ClaimID names a claim.
func ClaimID(c *wire.OldClaim) wire.ClaimID {
	content := ClaimContent(c)
	return wire.ClaimID(content[:])
}

func claimText(c *wire.OldClaim) []byte {
	content := ClaimContent(c)
	return append([]byte(claimSignedLabel), content[:]...)
}

// SignClaim completes a claim whose From is the key's.
func SignClaim(key ed25519.PrivateKey, c *wire.OldClaim) { c.Sig = curve.Sign(key, claimText(c)) }

// CheckClaim reports whether the claim's sender signed it.
func CheckClaim(c *wire.OldClaim) bool { return curve.Verify(c.From, claimText(c), c.Sig[:]) }

func claimAckText(ack *wire.ClaimAck) []byte {
	return slices.Concat([]byte(claimAckLabel), ack.Claim[:], ack.Letter[:], []byte{bit(ack.Missed)})
}

// SignClaimAck completes an ack. It is signed, not made from a secret in the letter, so a recipient that
// has lost the letter can make it, and a thief of the sender's phone cannot.
func SignClaimAck(key ed25519.PrivateKey, ack *wire.ClaimAck) {
	ack.Sig = curve.Sign(key, claimAckText(ack))
}

// CheckClaimAck reports whether the claim's recipient has acknowledged it.
func CheckClaimAck(c *wire.OldClaim, ack *wire.ClaimAck) bool {
	return ack.Claim == ClaimID(c) && curve.Verify(c.Recipient, claimAckText(ack), ack.Sig[:])
}

// Lacks is an owner's proof of what it lacked, or that it refused, when a claim was offered.
func (p *Pair) Lacks(f *wire.OldClaimStatus, nonce uint64) []byte {
	return new(p.tag(claimLacksLabel, f.Claim[:], number(nonce), []byte{byte(f.State), byte(f.Reason)}))[:]
}

// CheckLacks is the sender's check of Lacks.
func (p *Pair) CheckLacks(f *wire.OldClaimStatus, nonce uint64) bool {
	return hmac.Equal(p.Lacks(f, nonce), f.Vouch.Proof)
}
