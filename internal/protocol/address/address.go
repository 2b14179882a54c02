// Package address says which devices belong together.
//
// An address is what people write to: a person, or a duty desk. It has numbered slots, and each is an ordinary device. Slot 1 has the
// address as its name. The others are named as in amina--2, and count only if their cards say so. So a name
// of that shape which was given out earlier stays somebody else's.
package address

import (
	"strconv"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// Slots is how many an address has.
	Slots = wire.MostSlots
	// MostOfPerson is how many of those a desk fills at once for a person.
	MostOfPerson = 4

	mark = "--"
	// LongestWithSlots is the length of the longest address whose slots have valid names.
	LongestWithSlots = roster.MaxName - len(mark) - 1
)

// Name is the name of the device in a slot, from 1.
func Name(address string, slot int) string {
	if slot == 1 {
		return address
	}
	return address + mark + strconv.Itoa(slot)
}

// Split returns the slot that a name's shape suggests. Only a card can confirm any but the first.
func Split(name string) (address string, slot int) {
	at := len(name) - len(mark) - 1
	if at < 1 || name[at:len(name)-1] != mark {
		return name, 1
	}
	if slot = int(name[len(name)-1]) - '0'; slot < 2 || slot > Slots || roster.CheckName(name[:at]) != nil {
		return name, 1
	}
	return name[:at], slot
}

// Of returns the address that a record's name belongs to.
func Of(c *card.Card) string {
	if address, slot := Split(c.Name); slot > 1 && c.Terms().Role.IsSlot() {
		return address
	}
	return c.Name
}

// A Set is some of an address's slots.
type Set uint8

// With adds a slot.
func (s Set) With(slot int) Set { return s | 1<<(slot-1) }

// Has reports whether a slot is in the set.
func (s Set) Has(slot int) bool { return s.With(slot) == s }

// Covers reports whether the set has all of another.
func (s Set) Covers(other Set) bool { return other&^s == 0 }
