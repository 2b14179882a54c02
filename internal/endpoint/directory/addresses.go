package directory

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// Address is the one that this device belongs to.
func (d *Directory) Address() string {
	if _, slot := address.Split(d.card.Name); slot == 1 {
		return d.card.Name
	}
	return address.Of(d.card)
}

// AddressOf is the address that a name belongs to, or last did. That is the name itself unless a record says otherwise.
func (d *Directory) AddressOf(name string) string {
	if _, slot := address.Split(name); slot == 1 {
		return name
	}
	view := d.View(name)
	if view.Holder != nil {
		return address.Of(view.Holder)
	}
	for _, c := range view.Records() {
		if of := address.Of(c); of != name {
			return of
		}
	}
	return name
}

// MetAt is when this device, by its own clock, first saw a card that gave a name out. It is zero if that is not known.
func (d *Directory) MetAt(name string) time.Time { return d.entry(name).since }

// Announce has the user check the first key of a name, as she would a later one.
func (d *Directory) Announce(name string) {
	e := d.entry(name)
	e.changed, e.met = true, []roster.Key{{}}
	d.save(name, e)
	d.env.Log.Warn("a person has a new device", "name", name)
}

// IsSeat reports whether a name's present device is one of a duty address.
func (d *Directory) IsSeat(name string) bool {
	holder := d.Usable(name)
	return holder != nil && holder.Terms().Role.Duty
}

// IsDutyAddress reports whether a name has been given out as one, whatever has become of its first device.
func (d *Directory) IsDutyAddress(of string) bool {
	return slices.ContainsFunc(d.View(of).Records(), func(c *card.Card) bool { return c.Terms().Role.Duty && address.Of(c) == of })
}

// Seats names the working devices of a duty address, as far as this device knows them.
func (d *Directory) Seats(of string) (names []string) {
	for _, name := range SlotNames(of) {
		if d.IsSeat(name) && d.AddressOf(name) == of {
			names = append(names, name)
		}
	}
	return names
}

// SlotNames lists the names that an address's devices can have.
func SlotNames(of string) (names []string) {
	for n := 1; n <= address.Slots && (n == 1 || len(of) <= address.LongestWithSlots); n++ {
		names = append(names, address.Name(of, n))
	}
	return names
}

// Seek is Lookup for a name that has no usable card here. It always waits for the relays' word: a card, or two denials.
func (d *Directory) Seek(name string, done func(error)) {
	s := d.searchFor(name)
	s.waiters = append(s.waiters, done)
	if s.step == resting {
		d.askAfresh(s)
	}
}
