package team

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An Acceptance is a member's signed word that she has accepted a team. Only her own devices believe it.
type Acceptance struct {
	Signature wire.Signature
	Card      []byte // of the key that signed
}

// Code lists the fields.
func (a *Acceptance) Code(c *wire.Coder) { c.Fixed(a.Signature[:]); c.Bytes(&a.Card) }

func accepting(network string, id ID) []byte {
	return wire.Marshal([]byte("driftwood team acceptance 1\x00"+network+"\x00"), &id)
}

// Accept signs one.
func Accept(network string, id ID, member *card.Identity, hers *card.Card) Acceptance {
	return Acceptance{curve.Sign(member.Key, accepting(network, id)), hers.Bytes()}
}

// Signer returns the card whose key has accepted a team, or nil. Whether the card is good is for the caller to find out.
func (a *Acceptance) Signer(network string, id ID) *card.Card {
	signer, err := card.Parse(a.Card)
	if err != nil || signer.Revoked || !curve.Verify(signer.Key, accepting(network, id), a.Signature[:]) {
		return nil
	}
	return signer
}
