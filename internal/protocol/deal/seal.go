package deal

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Why a deal is refused.
var (
	ErrNoLink  = errors.New("this is not one bridge link (a word that starts with " + linkPrefix + ")")
	ErrDamaged = errors.New("the bridge link is cut short or mistyped: copy all of it again, or scan its QR code")
	ErrForeign = errors.New("the bridge link was made for another device: ask the operator for your own")
	ErrSigner  = errors.New("the bridge link is not signed by an active enroller in this device's roster: ask the operator for a new link, or for the newest roster")
)

// A Signed is a deal with its enroller's signature.
type Signed struct {
	Deal
	Enroller [4]byte // the start of the signer's key
	Sig      wire.Signature
	// DirectSig is there if the deal has Direct. Release 3.0.0 takes both for padding, and can still check Sig.
	DirectSig wire.Signature
}

// Code lists the fields.
func (s *Signed) Code(c *wire.Coder) {
	s.Deal.Code(c)
	c.Fixed(s.Enroller[:])
	c.Fixed(s.Sig[:])
	if c.More() {
		c.Flags(&s.Direct)
	}
	if s.Direct {
		c.Fixed(s.DirectSig[:])
	}
}

// statement names the key, so that a seized phone cannot pass its deal on to the phone that replaces it.
func (d *Deal) statement(network, name string, key wire.KeyID) []byte {
	return wire.Marshal(append([]byte("driftwood deal 1\x00"+network+"\x00"+name+"\x00"), key[:]...), d)
}

// directStatement ends Only with the one deal whose statement is given.
func directStatement(ofDeal []byte) []byte {
	return append([]byte("driftwood direct 1\x00"), ofDeal...)
}

// Signer returns the enroller that signed the deal for a device, or ErrSigner if no active one did.
func (s *Signed) Signer(r *roster.Roster, device *card.Identity) (roster.Key, error) {
	statement := s.statement(r.Network, device.Name, device.KeyID())
	for _, key := range r.Enrollers {
		if [4]byte(key[:]) == s.Enroller && curve.Verify(key, statement, s.Sig[:]) &&
			(!s.Direct || curve.Verify(key, directStatement(statement), s.DirectSig[:])) {
			return key, nil
		}
	}
	return roster.Key{}, ErrSigner
}

const paddedSize = 12 + MaxBridges*(1+MaxBridgeBytes) + 4 + ed25519.SignatureSize // of the longest Signed, up to its Sig

// A Sealed is a deal that only one device can read.
type Sealed [paddedSize + card.SealOverhead]byte

func sealInfo(name string) []byte { return []byte("driftwood sealed deal 1\x00" + name) }

// Seal signs the deal for the device that has a card, and seals it. The ephemeral key must be fresh random bytes.
func (d Deal) Seal(network string, enroller ed25519.PrivateKey, to *card.Card, ephemeral [32]byte) (*Sealed, error) {
	if err := d.Check(); err != nil {
		return nil, err
	}
	signer := roster.KeyOf(enroller)
	statement := d.statement(network, to.Name, to.KeyID())
	signed := &Signed{Deal: d, Enroller: [4]byte(signer[:]), Sig: curve.Sign(enroller, statement)}
	if d.Direct {
		signed.DirectSig = curve.Sign(enroller, directStatement(statement))
		if len(wire.Marshal(nil, signed)) > paddedSize { // three very long names leave no room for it, and two always do
			d.Bridges = d.Bridges[:MaxBridges-1]
			return d.Seal(network, enroller, to, ephemeral)
		}
	}
	padded := make([]byte, paddedSize)
	copy(padded, wire.Marshal(nil, signed))
	sealed, err := to.SealOnce(padded, sealInfo(to.Name), ephemeral)
	if err != nil {
		return nil, err
	}
	return (*Sealed)(sealed), nil
}

// Invitee stands in for a device that has no card yet. Its keys follow from its invitation's secret, which the desk knows too.
func Invitee(name string, secret []byte) (*card.Identity, error) {
	seed := sha256.Sum256(append([]byte("driftwood invitee 1\x00"), secret...))
	return card.NewIdentity(name, bytes.NewReader(seed[:]))
}

// SealToInvitation is Seal for the Invitee, who needs a bridge to join.
func (d Deal) SealToInvitation(network string, enroller ed25519.PrivateKey, name string, secret []byte, ephemeral [32]byte) (*Sealed, error) {
	invitee, err := Invitee(name, secret)
	if err != nil {
		return nil, err
	}
	keys := invitee.Public()
	return d.Seal(network, enroller, &card.Card{Name: name, Key: keys.Key, Suite: keys.Suite, SealKey: keys.SealKey}, ephemeral)
}

// Unseal reads the deal without checking who signed it, for a device that has no roster yet.
func (s *Sealed) Unseal(device *card.Identity) (*Signed, error) {
	padded, err := device.OpenOnce(s[:], sealInfo(device.Name))
	if err != nil {
		return nil, ErrForeign
	}
	signed := new(Signed)
	if wire.Unmarshal(padded, signed) != nil || signed.Check() != nil {
		return nil, ErrDamaged
	}
	return signed, nil
}

// Open reads the deal, and returns it with the enroller of the roster that signed it.
func (s *Sealed) Open(device *card.Identity, r *roster.Roster) (Deal, roster.Key, error) {
	signed, err := s.Unseal(device)
	if err != nil {
		return Deal{}, roster.Key{}, err
	}
	enroller, err := signed.Signer(r, device)
	if err != nil {
		return Deal{}, roster.Key{}, err
	}
	return signed.Deal, enroller, nil
}
