package letter

import (
	"crypto/ed25519"
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// ClaimID names a key's claim on a blob for one message. The recipient can work it out from the message alone, and
// it stays the same when the message is sealed for another phone.
func ClaimID(sender roster.Key, message wire.ID, blob wire.Blob) wire.ID {
	text := append(append(append(make([]byte, 0, 128), claimIDPrefix...), sender[:]...), message[:]...)
	sum := sha256.Sum256(wire.Marshal(text, &blob))
	return wire.ID(sum[:])
}

// ClaimRef is what an owner's receipt for a claim covers.
func ClaimRef(sender roster.Key, c *wire.Claim) wire.Ref {
	sum := sha256.Sum256(wire.Marshal(append(make([]byte, 0, 320), claimDigestPrefix...), (*unsignedClaim)(c)))
	return wire.Ref{Date: c.Date, ID: ClaimID(sender, c.Message, c.Blob), Digest: [16]byte(sum[:])}
}

type unsignedClaim wire.Claim

func (u *unsignedClaim) Code(c *wire.Coder) { (*wire.Claim)(u).CodeUnsigned(c) }

func claimText(c *wire.Claim) []byte {
	return wire.Marshal(append(make([]byte, 0, 256), claimPrefix...), (*unsignedClaim)(c))
}

// SignClaim completes a claim, and sets its form.
func SignClaim(key ed25519.PrivateKey, c *wire.Claim) {
	c.Form = wire.Boxed
	c.Sig = curve.Sign(key, claimText(c))
}

// ClaimSigned reports whether the key signed the claim.
func ClaimSigned(sender roster.Key, c *wire.Claim) bool {
	if c.Form == wire.Converted {
		return legacy.ClaimSigned(sender, c)
	}
	return curve.Verify(sender, claimText(c), c.Sig[:])
}
