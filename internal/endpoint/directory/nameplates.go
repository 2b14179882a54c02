package directory

import (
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
	signer  roster.Key
	isSeats bool // it names the dispatcher who uses a device, and not that device's address
}

func (p *heldPlate) Code(c *wire.Coder) {
	p.Plate.Code(c)
	if c.Fixed(p.signer[:]); c.More() {
		c.Flags(&p.isSeats)
	}
}

// A showing is the row of when this device's nameplate last went to a name.
type showing struct {
	plate [8]byte    // the start of its signature
	to    wire.KeyID // zero if the card was not known yet
	at    time.Time
}

func (s *showing) Code(c *wire.Coder) { c.Fixed(s.plate[:]); c.Fixed(s.to[:]); c.Time(&s.at) }

// Nameplate is what the desk calls a person. It is zero if the device has none, or the roster has dropped its enroller.
func (d *Directory) Nameplate(name string) nameplate.Plate { return d.heldPlate(name).Plate }

func (d *Directory) heldPlate(name string) heldPlate {
	held, cached := d.plates.Get(name)
	if !cached {
		record.Get(d.env.Store, record.Key(rows.NameplateTable, name), &held)
		d.plates.Put(name, held)
	}
	if !d.isListed(held.signer) {
		return heldPlate{}
	}
	return held
}

// reviewOwnPlate finds out whether release 5.0.0 has put a further device's plate in the place of this one's. Nobody accepts that from here.
func (d *Directory) reviewOwnPlate() {
	if own := d.Nameplate(d.env.Identity.Name); !own.Signed.IsZero() {
		_, good := own.Signer(d.env.Roster(), d.env.Identity.Name)
		d.lacksOwnPlate = !good
	}
}

// TakeNameplate keeps a name's plate, if it is good and newer than the one held.
func (d *Directory) TakeNameplate(name string, encoded []byte) {
	var plate nameplate.Plate
	if wire.Unmarshal(encoded, &plate) != nil {
		return
	}
	held, self, isSeat := d.heldPlate(name), d.env.Identity.Name, d.IsSeat(name)
	isNews := plate.Signed.After(held.Signed) || plate.Sig == held.Sig && isSeat && !held.isSeats || name == self && d.lacksOwnPlate
	if !isNews {
		return
	}
	if signer, good := plate.Signer(d.env.Roster(), name); good {
		d.keepNameplate(name, heldPlate{plate, signer, isSeat})
		d.lacksOwnPlate = d.lacksOwnPlate && name != self
		// She may only ever write from a further device. But this device's own plate is shown to others, and is good only for its own name.
		if of := d.AddressOf(name); of != name && of != self && !isSeat && plate.Signed.After(d.Nameplate(of).Signed) {
			d.keepNameplate(of, heldPlate{Plate: plate, signer: signer})
		}
	}
}

func (d *Directory) keepNameplate(name string, plate heldPlate) {
	d.plates.Put(name, plate)
	record.Put(d.env.Store, record.Key(rows.NameplateTable, name), &plate)
}

// DeskName is what the desk calls the person who has an address. A duty address has no such name, since dispatchers share it.
func (d *Directory) DeskName(of string) string {
	if held := d.heldPlate(of); !held.isSeats {
		return held.Text
	}
	return ""
}

// WritersName is what the desk calls whoever uses one of an address's devices.
func (d *Directory) WritersName(of, device string) string {
	if held := d.heldPlate(device); held.isSeats {
		return held.Text
	}
	return d.DeskName(of)
}

// ShowAgain has the next message to a name carry this device's plate, whenever that name was last sent it.
func (d *Directory) ShowAgain(to string) { d.env.Store.Delete(record.Key(rows.ShowingTable, to)) }

// ShowNameplate offers this device's plate for a message to a name, unless that name's phone has had it lately.
// Add reports whether the message had room for it.
func (d *Directory) ShowNameplate(to string, add func(encoded []byte) bool) {
	d.show(d.Nameplate(d.env.Identity.Name), to, record.Key(rows.ShowingTable, to), add)
}

// PassNameplate is ShowNameplate with the plate of someone to whom the user writes, for another of her devices.
func (d *Directory) PassNameplate(of, sibling string, add func(encoded []byte) bool) {
	d.show(d.Nameplate(of), sibling, record.Key(rows.ShowingTable, sibling+" "+of), add)
}

func (d *Directory) show(plate nameplate.Plate, to string, key []byte, add func(encoded []byte) bool) {
	if plate.Signed.IsZero() {
		return
	}
	var last showing
	now := showing{plate: [8]byte(plate.Sig[:]), at: d.env.Keeper.Now()}
	if c := d.Usable(to); c != nil {
		now.to = c.KeyID()
	}
	record.Get(d.env.Store, key, &last)
	shown := last.plate == now.plate && now.at.Sub(last.at).Abs() < showAgain
	if shown && last.to == now.to {
		return
	}
	if (shown && last.to == wire.KeyID{}) || add(wire.Marshal(nil, &plate)) {
		record.Put(d.env.Store, key, &now)
	}
}
