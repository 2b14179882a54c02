package desk

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/roster"
)

// This file finds the devices whose nameplates go with a retired or disowned enroller.

// lapsingPlate is the newest nameplate of a name's device if that counts only as long as a retired enroller does, or is
// void. Signing its record again does not help, since the plate has a signature of its own inside.
func (e *entry) lapsingPlate(r *roster.Roster) (lapsed *card.Card) {
	if !slices.ContainsFunc(e.records, func(c *card.Card) bool { return c.Standing(r) != card.Active }) {
		return nil
	}
	n := e.read(r)
	if n.Holder == nil {
		return nil
	}
	newest, isOwn := n.Nameplate(n.Holder.KeyID()), true
	for _, record := range e.records {
		if !isPlateOf(n, record) || record.Standing(r) == card.Active {
			continue
		}
		terms := record.Terms()
		if lapsed == nil || terms.Signed.After(lapsed.Terms().Signed) {
			lapsed = record
		}
		isOwn = isOwn && (newest == nil || !bytes.Equal(terms.Nameplate, newest.Terms().Nameplate))
	}
	// A plate's length shows whether it has more than a display name.
	if lapsed == nil || newest != nil && isOwn && len(newest.Terms().Nameplate) >= len(lapsed.Terms().Nameplate) {
		return nil
	}
	return lapsed
}

// lacksProfile reports whether a device's help button or directory rests on an enroller that is not active.
func (e *entry) lacksProfile(r *roster.Roster) bool {
	lapsed := e.lapsingPlate(r)
	return lapsed != nil && nameplate.HasMore(lapsed)
}

// isPlateOf reports whether a record is a nameplate for a name's device.
func isPlateOf(n *holder.Name, record *card.Card) bool {
	return n.Holder != nil && record.Terms().Nameplate != nil && record.Terms().SealedTo == n.Holder.KeyID()
}

// outdatedPlates drafts the retired enrollers' nameplates that Adopt has left, once the device no longer rests on them.
// Until then relays say that those enrollers cannot be dropped.
func (e *entry) outdatedPlates(r *roster.Roster) []*card.Card {
	if len(r.RetiredEnrollers) == 0 || e.lapsingPlate(r) != nil {
		return nil
	}
	n := e.read(r)
	return slices.DeleteFunc(n.Carry(), func(draft *card.Card) bool { return !isPlateOf(n, draft) })
}
