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
	if r := d.env.Roster(); !slices.Contains(r.Enrollers, held.signer) && !slices.Contains(r.RetiredEnrollers, held.signer) {
		return heldProfile{}
	}
	return held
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
	if contents.HasProfile {
		d.ProfileChanged()
	}
}
