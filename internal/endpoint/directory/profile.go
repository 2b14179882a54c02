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

// A reading is what this device has kept of one of its own nameplates.
type reading struct {
	nameplate.Profile
	signer     roster.Key
	signed     time.Time
	hasProfile bool
}

func (r *reading) Code(c *wire.Coder) {
	r.Profile.Code(c)
	c.Fixed(r.signer[:])
	c.Time(&r.signed)
	if r.hasProfile = r.hasProfile || len(r.Duty) > 0; c.More() {
		c.Flags(&r.hasProfile)
	}
}

// readings are the row of this device's profiles, oldest first. The earlier ones stay, since the last may prove to be a thief's.
type readings []reading

const mostReadings = 8

func (all *readings) Code(c *wire.Coder) {
	var last reading
	var earlier []reading
	if n := len(*all); n > 0 {
		last, earlier = (*all)[n-1], (*all)[:n-1:n-1]
	}
	if last.Code(c); c.More() {
		wire.List(c, &earlier, mostReadings, (*reading).Code)
	}
	*all = append(earlier, last)
}

// with makes room by the second oldest, so that no run of a thief's profiles can push out the one from before him.
func (all readings) with(r reading) readings {
	all = slices.DeleteFunc(all, func(old reading) bool {
		return old.signer == r.signer && (!old.hasProfile || r.hasProfile && slices.Equal(old.Duty, r.Duty))
	})
	if len(all) == mostReadings {
		all = slices.Delete(all, 1, 2)
	}
	return append(all, r)
}

func (d *Directory) readings() (all readings) {
	record.Get(d.env.Store, []byte{rows.ProfileTable}, &all)
	return all
}

func (d *Directory) isListed(enroller roster.Key) bool { return lists(d.env.Roster(), enroller) }

func lists(r *roster.Roster, enroller roster.Key) bool {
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

// Duty returns the addresses that this device's calls for help go to, in turn, and whether a listed enroller has named them.
// Only a listed enroller can take them away. If none has named any, they are the last that are known to have a dispatcher, whose own
// card a listed enroller must have signed, or else the last of all.
func (d *Directory) Duty() (addresses []string, isVouched bool) {
	isLast := true
	for _, r := range slices.Backward(d.readings()) {
		if r.hasProfile && d.isListed(r.signer) && (isLast || len(r.Duty) > 0) {
			return r.Duty, true
		}
		isLast = isLast && !r.hasProfile
	}
	for _, given := range d.EveryDuty() {
		if slices.ContainsFunc(given, func(of string) bool { return len(d.Seats(of)) > 0 }) {
			return given, false
		}
		if addresses == nil {
			addresses = given
		}
	}
	return addresses, false
}

// EveryDuty lists the duty addresses of each profile that this device has kept, the latest first.
func (d *Directory) EveryDuty() (given [][]string) {
	for _, r := range slices.Backward(d.readings()) {
		if len(r.Duty) > 0 {
			given = append(given, r.Duty)
		}
	}
	return given
}

// KnowsItsDuty reports whether the device has a profile, or two home relays have shown that they have none. A relay gives it before its welcome.
func (d *Directory) KnowsItsDuty() bool {
	welcomed := 0
	for _, p := range d.links.Ranked() {
		if p.AtHome() && p.Welcomed() {
			welcomed++
		}
	}
	return welcomed >= 2 || slices.ContainsFunc(d.readings(), func(r reading) bool { return r.hasProfile })
}

// Named is the date of the last nameplate that this device has read. It is zero if that no longer counts, so that relays give the one that does.
func (d *Directory) Named() time.Time { return d.namedUnder(d.env.Roster()) }

func (d *Directory) namedUnder(r *roster.Roster) time.Time {
	all := d.readings()
	if len(all) == 0 || !lists(r, all[len(all)-1].signer) || d.lacksOwnPlate {
		return time.Time{}
	}
	return all[len(all)-1].signed
}

func (d *Directory) takeProfile(encoded []byte) {
	var contents nameplate.Contents
	if wire.Unmarshal(encoded, &contents) != nil || !contents.Signed.After(d.Named()) {
		return
	}
	all := d.readings()
	isNewer := func(r reading) bool { return d.isListed(r.signer) && r.signed.After(contents.Signed) }
	signer, good := contents.Signer(d.env.Roster(), d.env.Identity.Name)
	if !good || slices.ContainsFunc(all, isNewer) {
		return
	}
	all = all.with(reading{contents.Profile, signer, contents.Signed, contents.HasProfile})
	record.Put(d.env.Store, []byte{rows.ProfileTable}, &all)
	if contents.HasDirectory {
		record.Put(d.env.Store, directoryKey, &heldDirectory{contents.Directory, signer})
	}
	if contents.HasProfile || contents.HasDirectory {
		d.ProfileChanged()
	}
}
