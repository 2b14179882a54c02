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

// A Profile is what the desk tells only the device itself. The record's signature covers it.
type Profile struct {
	Duty []string // the addresses that her calls for help go to, in turn
}

// MostDuty is how many duty addresses a person can have.
const MostDuty = 2

// Code lists the fields.
func (p *Profile) Code(c *wire.Coder) {
	wire.List(c, &p.Duty, MostDuty, func(name *string, c *wire.Coder) { c.Name(name) })
}

// Contents are what a record carries. Release 4.0.0 reads only the plate.
type Contents struct {
	Plate
	Profile    Profile
	HasProfile bool // otherwise the device keeps the one that it has

	Directory    string // the address that finds colleagues, if there is one
	HasDirectory bool   // as HasProfile, and apart from it, since a desk may have been told only one
}

// Code lists the fields.
func (p *Contents) Code(c *wire.Coder) {
	if p.Plate.Code(c); c.More() {
		c.Flags(&p.HasProfile, &p.HasDirectory)
		p.Profile.Code(c)
	}
	if p.HasDirectory {
		c.Name(&p.Directory)
	}
}

// Bytes are only the plate's if there is no profile, so that a desk knows what its last release has sealed.
func (p *Contents) Bytes() []byte {
	if !p.HasProfile && !p.HasDirectory {
		return wire.Marshal(nil, &p.Plate)
	}
	return wire.Marshal(nil, p)
}

// These hold the longest plate and the longest profile, so that relays cannot tell them apart by their lengths.
const (
	paddedSize    = team.MaxDisplayName + 80
	paddedProfile = 2 + MostDuty*(1+roster.MaxName)
)

func sealInfo(name string) []byte { return []byte("driftwood sealed nameplate 1\x00" + name) }

// Record returns the draft of the record that carries them to a device. The ephemeral key must be secret, and serve for no other plate or device.
func (p *Contents) Record(to *card.Card, ephemeral [32]byte) (*card.Card, error) {
	padded := make([]byte, paddedSize)
	if p.HasDirectory {
		padded = make([]byte, paddedSize+paddedProfile+1+roster.MaxName)
	} else if p.HasProfile {
		padded = make([]byte, paddedSize+paddedProfile)
	}
	copy(padded, append(p.Bytes(), 1)) // the 1 marks where the padding starts
	sealed, err := to.SealOnce(padded, sealInfo(to.Name), ephemeral)
	if err != nil {
		return nil, err
	}
	draft := &card.Card{Name: to.Name, Revoked: true}
	draft.SetTerms(card.Terms{Signed: p.Signed, SealedTo: to.KeyID(), Nameplate: sealed})
	return draft, nil
}

// HasMore reports, by its length alone, whether a record carries a profile or a directory besides the plate.
func HasMore(record *card.Card) bool {
	return len(record.Terms().Nameplate) >= paddedSize+paddedProfile
}

// Open returns the encoded Contents of a record, or nil if it is not sealed to this device.
func Open(record *card.Card, device *card.Identity) []byte {
	padded, err := device.OpenOnce(record.Terms().Nameplate, sealInfo(device.Name))
	if err != nil {
		return nil
	}
	return bytes.TrimSuffix(bytes.TrimRight(padded, "\x00"), []byte{1})
}
