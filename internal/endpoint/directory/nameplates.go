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

// showAgain is when a correspondent is next sent this device's nameplate, in case she was restored or the message was cancelled.
const showAgain = 7 * 24 * time.Hour

// heldPlate is the row of a name's newest nameplate.
type heldPlate struct {
	nameplate.Plate
	signer roster.Key
}

func (p *heldPlate) Code(c *wire.Coder) { p.Plate.Code(c); c.Fixed(p.signer[:]) }

// A showing is the row of when this device's nameplate last went to a name.
type showing struct {
	plate [8]byte    // the start of its signature
	to    wire.KeyID // zero if the card was not known yet
	at    time.Time
}

func (s *showing) Code(c *wire.Coder) { c.Fixed(s.plate[:]); c.Fixed(s.to[:]); c.Time(&s.at) }

// Nameplate is what the desk calls a person. It is zero if the device has none, or the roster has dropped its enroller.
func (d *Directory) Nameplate(name string) nameplate.Plate {
	held, cached := d.plates.Get(name)
	if !cached {
		record.Get(d.env.Store, record.Key(rows.NameplateTable, name), &held)
		d.plates.Put(name, held)
	}
	if r := d.env.Roster(); !slices.Contains(r.Enrollers, held.signer) && !slices.Contains(r.RetiredEnrollers, held.signer) {
		return nameplate.Plate{}
	}
	return held.Plate
}

// TakeNameplate keeps a name's plate, if it is good and newer than the one held.
func (d *Directory) TakeNameplate(name string, encoded []byte) {
	var plate nameplate.Plate
	if wire.Unmarshal(encoded, &plate) != nil || !plate.Signed.After(d.Nameplate(name).Signed) {
		return
	}
	if signer, good := plate.Signer(d.env.Roster(), name); good {
		d.keepNameplate(name, heldPlate{plate, signer})
		// She may only ever write from a further device. A seat's plate names its dispatcher, and not the desk.
		if of := d.AddressOf(name); of != name && !d.IsSeat(name) && plate.Signed.After(d.Nameplate(of).Signed) {
			d.keepNameplate(of, heldPlate{plate, signer})
		}
	}
}

func (d *Directory) keepNameplate(name string, plate heldPlate) {
	d.plates.Put(name, plate)
	record.Put(d.env.Store, record.Key(rows.NameplateTable, name), &plate)
}

// ShowNameplate offers this device's plate for a message to a name, unless that name's phone has had it lately.
// Add reports whether the message had room for it.
func (d *Directory) ShowNameplate(to string, add func(encoded []byte) bool) {
	own := d.Nameplate(d.env.Identity.Name)
	if own.Signed.IsZero() {
		return
	}
	var last showing
	key, now := record.Key(rows.ShowingTable, to), showing{plate: [8]byte(own.Sig[:]), at: d.env.Keeper.Now()}
	if c := d.Usable(to); c != nil {
		now.to = c.KeyID()
	}
	record.Get(d.env.Store, key, &last)
	shown := last.plate == now.plate && now.at.Sub(last.at).Abs() < showAgain
	if shown && last.to == now.to {
		return
	}
	if (shown && last.to == wire.KeyID{}) || add(wire.Marshal(nil, &own)) {
		record.Put(d.env.Store, key, &now)
	}
}
