package cards

import (
	"bytes"
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every relay has the card of every further device, so any cell can tell a sender which devices a person has.
//
// Release 5.0.0 left such a card with its three keepers. So a store that it has kept, or has helped to fill, says nothing of
// slots until two newer relays of every cell have offered their records, or two of one cell that lack no slot themselves.

// ShowsSlots reports whether the relay will say which devices an address has, once it has caught up.
func (d *Directory) ShowsSlots() bool { return !d.filling.complete || d.filling.slots }

// HasSlots reports whether the relay lacks no further device's card from before its store was made.
func (d *Directory) HasSlots() bool { return d.filling.complete && d.filling.slots }

// leftOutNoSlot is for a store that these witnesses have just made complete.
func (w *witnesses) leftOutNoSlot() bool {
	for _, offer := range w.offers {
		if !offer.KeepsSlots || offer.Complete && !offer.HasSlots {
			return false
		}
	}
	return true
}

// broughtEverySlot is for any other complete store. Own is its relay's key.
func (w *witnesses) broughtEverySlot(r *roster.Roster, own roster.Key) bool {
	everyCell := true
	for _, cell := range r.Cells {
		keeping, having := 0, 0
		for _, relay := range cell.Relays {
			offer := w.offers[relay.Key]
			if relay.Key == own || offer.Complete && offer.KeepsSlots {
				keeping++
			}
			if offer.HasSlots {
				having++
			}
		}
		if having >= 2 {
			return true
		}
		everyCell = everyCell && keeping >= 2
	}
	return everyCell
}

// noteSlot follows the storing of a record of a name that is not plain.
func (t *table) noteSlot(c *card.Card) {
	of, slot := address.Split(c.Name)
	if slot > 1 {
		t.slots[of] = t.slots[of].With(slot)
	}
	t.slots[c.Name] = t.slots[c.Name].With(1)
}

// Slots lists the cards that a wire.Slots names for an address, by slot. The first slot's is at place zero.
func (d *Directory) Slots(of string) (holders [address.Slots]*card.Card) {
	stored := d.table.slots[of]
	for slot := 1; slot <= address.Slots && stored != 0; slot++ {
		if !stored.Has(slot) {
			continue
		}
		if c := d.View(address.Name(of, slot)).Holder; c != nil && (slot == 1 || address.Of(c) == of) {
			holders[slot-1] = c
		}
	}
	return holders
}

// KeysInSlots answers a request.
func (d *Directory) KeysInSlots(f *wire.SlotsRequest) (keys []wire.SlotKey) {
	for place, of := range f.Addresses {
		for i, c := range d.Slots(of) {
			if c != nil {
				keys = append(keys, wire.SlotKey{Place: place, Slot: i + 1, Key: c.KeyID()})
			}
		}
	}
	return keys
}

// FormerDevices lists the keys that have had a card for a slot of an address, and have lost it. The highest serials come first.
func (d *Directory) FormerDevices(of string) (keys []wire.KeyID) {
	var former []*card.Card
	stored := d.table.slots[of]
	for slot := 1; slot <= address.Slots && stored != 0; slot++ {
		if !stored.Has(slot) {
			continue
		}
		v := d.View(address.Name(of, slot))
		for _, c := range v.Records() {
			if !c.Revoked && c.HasKey() && address.Of(c) == of && v.Excludes(c.KeyID()) {
				former = append(former, c)
			}
		}
	}
	slices.SortFunc(former, func(a, b *card.Card) int {
		return cmp.Or(cmp.Compare(b.Serial, a.Serial), cmp.Compare(a.Name, b.Name), bytes.Compare(a.Key[:], b.Key[:]))
	})
	for _, c := range former {
		if len(keys) < wire.MostFormer && !slices.Contains(keys, c.KeyID()) {
			keys = append(keys, c.KeyID())
		}
	}
	return keys
}

// IsSole reports whether the relay knows that an address has no further device.
func (d *Directory) IsSole(of string) bool {
	holders := d.Slots(of)
	return d.HasSlots() && !d.IsApart() && !slices.ContainsFunc(holders[1:], func(c *card.Card) bool { return c != nil })
}
