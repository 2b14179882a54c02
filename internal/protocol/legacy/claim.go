package legacy

import (
	"bytes"
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Claim is an old one, which named its letter by that letter's place.
type Claim struct {
	From      roster.Key
	To        string
	ToKey     wire.KeyID
	Recipient roster.Key
	Blob      wire.Blob
	Place     Place
	Sig       wire.Signature
}

func (v *Claim) Code(c *wire.Coder) {
	c.Fixed(v.From[:])
	c.Name(&v.To)
	c.Fixed(v.ToKey[:])
	c.Fixed(v.Recipient[:])
	v.Blob.Code(c)
	v.Place.Code(c)
	c.Fixed(v.Sig[:])
}

// A claimProof is what the old signature covers and a wire.Claim has no field for.
type claimProof Claim

func (v *claimProof) Code(c *wire.Coder) { c.Fixed(v.Recipient[:]); v.Place.Code(c) }

// Wrap makes the converted claim. Its letter may have been delivered before the conversion, and then no
// answer shows that. So such a claim stands alone, and ends only with its own ack.
func (v *Claim) Wrap(from Sender) *wire.Claim {
	return &wire.Claim{
		Form:    wire.Converted,
		Route:   wire.Route{From: from.Name, FromKey: from.KeyID, To: v.To, ToKey: v.ToKey},
		Date:    1,
		Message: v.Place.ID(),
		Blob:    v.Blob,
		Proof:   wire.Marshal(nil, (*claimProof)(v)),
		Sig:     v.Sig,
	}
}

func (v *Claim) content() []byte {
	terms := *v
	terms.Sig = wire.Signature{}
	return new(sha256.Sum256(wire.Marshal([]byte("driftwood/2 claim\x00"), &terms)))[:]
}

// ClaimSigned reports whether a converted claim holds one that the key signed, and nothing else.
func ClaimSigned(key roster.Key, c *wire.Claim) bool {
	from := Sender{c.Route.From, key, c.Route.FromKey}
	old := &Claim{From: from.Key, To: c.Route.To, ToKey: c.Route.ToKey, Blob: c.Blob, Sig: c.Sig}
	if wire.Unmarshal(c.Proof, (*claimProof)(old)) != nil {
		return false
	}
	exact := bytes.Equal(wire.Marshal(nil, old.Wrap(from)), wire.Marshal(nil, c))
	return exact && curve.Verify(from.Key, append([]byte("driftwood/2 claim signed\x00"), old.content()...), c.Sig[:])
}
