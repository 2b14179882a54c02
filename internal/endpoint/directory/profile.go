package directory

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// heldProfile is the row of this device's profile.
type heldProfile struct {
	nameplate.Profile
	signer roster.Key
	read   time.Time // the date of the last nameplate, which may have had none
}

func (p *heldProfile) Code(c *wire.Coder) { p.Profile.Code(c); c.Fixed(p.signer[:]); c.Time(&p.read) }

func (d *Directory) heldProfile() (held heldProfile) {
	record.Get(d.env.Store, []byte{rows.ProfileTable}, &held)
	if !d.isListed(held.signer) {
		return heldProfile{}
	}
	return held
}

func (d *Directory) isListed(enroller roster.Key) bool {
	r := d.env.Roster()
	return slices.Contains(r.Enrollers, enroller) || slices.Contains(r.RetiredEnrollers, enroller)
}

// heldDirectory is the row of the address that finds colleagues. Another desk may have signed the profile.
type heldDirectory struct {
	address string
	signer  roster.Key
}

var directoryKey = []byte{rows.ProfileTable, 'd'}

func (h *heldDirectory) Code(c *wire.Coder) { c.Name(&h.address); c.Fixed(h.signer[:]) }

// StaffDirectory is that address. It is empty if the device has none, or the roster has dropped its enroller.
func (d *Directory) StaffDirectory() string {
	var held heldDirectory
	if record.Get(d.env.Store, directoryKey, &held); !d.isListed(held.signer) {
		return ""
	}
	return held.address
}

// Profile is zero if the device has none, or the roster has dropped its enroller.
func (d *Directory) Profile() nameplate.Profile { return d.heldProfile().Profile }

// Named is the date of the last nameplate that this device has read all of. Release 4.0.0 passed over the profile.
func (d *Directory) Named() time.Time { return d.heldProfile().read }

func (d *Directory) takeProfile(encoded []byte) {
	var contents nameplate.Contents
	held := d.heldProfile()
	if wire.Unmarshal(encoded, &contents) != nil || !contents.Signed.After(held.read) {
		return
	}
	signer, good := contents.Signer(d.env.Roster(), d.env.Identity.Name)
	if !good {
		return
	}
	if held.read = contents.Signed; contents.HasProfile {
		held.Profile = contents.Profile
	}
	if contents.HasProfile || len(held.Duty) == 0 {
		held.signer = signer
	}
	record.Put(d.env.Store, []byte{rows.ProfileTable}, &held)
	if contents.HasDirectory {
		record.Put(d.env.Store, directoryKey, &heldDirectory{contents.Directory, signer})
	}
	if contents.HasProfile || contents.HasDirectory {
		d.ProfileChanged()
	}
}
