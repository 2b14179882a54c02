// Package nameplate defines a desk's signed statement of what a person is called.
//
// The desk seals it to that person's device, in a record that relays keep and cannot read. The device
// puts it in its own sealed mail. So a phone has the names of those who have written to it, and no others.
package nameplate

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Plate is a display name. It is signed for a device's name and not for a key, so it outlasts a phone.
type Plate struct {
	Text     string    // empty once the desk has withdrawn it
	Signed   time.Time // the later of two counts
	Enroller [4]byte   // the start of the signer's key
	Sig      wire.Signature
}

// Code lists the fields.
func (p *Plate) Code(c *wire.Coder) {
	c.String(&p.Text, team.MaxDisplayName)
	c.Time(&p.Signed)
	c.Fixed(p.Enroller[:])
	c.Fixed(p.Sig[:])
}

func (p *Plate) statement(network, name string) []byte {
	return wire.Marshal([]byte("driftwood nameplate 1\x00"+network+"\x00"+name+"\x00"), &Plate{Text: p.Text, Signed: p.Signed, Enroller: p.Enroller})
}

// Sign makes the plate of a device's name.
func Sign(network string, enroller ed25519.PrivateKey, name, text string, at time.Time) Plate {
	key := roster.KeyOf(enroller)
	p := Plate{Text: text, Signed: at, Enroller: [4]byte(key[:])}
	p.Sig = curve.Sign(enroller, p.statement(network, name))
	return p
}

// Signer returns the enroller that signed the plate for a name, if the roster lists it.
func (p *Plate) Signer(r *roster.Roster, name string) (roster.Key, bool) {
	for _, key := range slices.Concat(r.Enrollers, r.RetiredEnrollers) {
		if [4]byte(key[:]) == p.Enroller {
			return key, p.Text == team.DisplayName(p.Text) && curve.Verify(key, p.statement(r.Network, name), p.Sig[:])
		}
	}
	return roster.Key{}, false
}

// paddedSize holds the longest plate, so that relays cannot tell names apart by their lengths.
const paddedSize = team.MaxDisplayName + 80

func sealInfo(name string) []byte { return []byte("driftwood sealed nameplate 1\x00" + name) }

// Record returns the draft of the record that carries the plate to a device. The ephemeral key must be secret, and serve for no other plate or device.
func (p *Plate) Record(to *card.Card, ephemeral [32]byte) (*card.Card, error) {
	padded := make([]byte, paddedSize)
	copy(padded, append(wire.Marshal(nil, p), 1)) // the 1 marks where the padding starts
	sealed, err := to.SealOnce(padded, sealInfo(to.Name), ephemeral)
	if err != nil {
		return nil, err
	}
	draft := &card.Card{Name: to.Name, Revoked: true}
	draft.SetTerms(card.Terms{Signed: p.Signed, SealedTo: to.KeyID(), Nameplate: sealed})
	return draft, nil
}

// Open returns the encoded plate in a record, or nil if it is not sealed to this device.
func Open(record *card.Card, device *card.Identity) []byte {
	padded, err := device.OpenOnce(record.Terms().Nameplate, sealInfo(device.Name))
	if err != nil {
		return nil
	}
	return bytes.TrimSuffix(bytes.TrimRight(padded, "\x00"), []byte{1})
}
