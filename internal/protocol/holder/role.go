package holder

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
)

// agreedRole is the role that all of some cards give a name. So one that has ever been a person's own never becomes another's slot.
func agreedRole(records []entry, matters func(entry) bool) (role card.Role) {
	first := true
	for _, e := range records {
		if !e.HasKey() || e.Revoked || !matters(e) {
			continue
		}
		given := e.Terms().Role
		if first {
			role, first = given, false
		}
		if role.Duty = role.Duty && given.Duty; !given.IsSlot() {
			role.JoinedMs = 0
		}
	}
	return role
}

// Role is that of the devices which have had the name.
func (v *View) Role() card.Role { return agreedRole(v.records, func(entry) bool { return true }) }

// roleFor is the role on a new card for a key. A name that has had a device keeps its own, as does a key that is adopted.
func (n *Name) roleFor(request *card.Request, wished card.Role, now time.Time) card.Role {
	isHers := func(e entry) bool { return e.id == request.KeyID() }
	if n.Known() {
		wished = n.Role()
	} else if slices.ContainsFunc(n.Void.records, isHers) {
		return agreedRole(n.Void.records, isHers)
	}
	if wished.IsSlot() {
		wished.JoinedMs = max(now.UnixMilli(), 1)
	}
	return wished
}

// withRole is for a draft that only repeats an earlier card, and so has no other terms.
func withRole(draft *card.Card, role card.Role) *card.Card {
	if role != (card.Role{}) {
		draft.SetTerms(card.Terms{Role: role})
	}
	return draft
}

// hasTerms reports whether a card has any but its role.
func hasTerms(c *card.Card) bool {
	terms := c.Terms()
	return len(c.Extra) > 0 && (terms.Role == card.Role{} || !terms.Signed.IsZero())
}

// Further is the role that an operator wishes for another device of an address. The card gets the true date.
func Further(duty bool) card.Role { return card.Role{JoinedMs: 1, Duty: duty} }

// IsSlot reports whether the name is a further device of an address, or is invited to be one. It errs towards
// yes for a name whose cards are all void.
func (n *Name) IsSlot() bool {
	if n.Known() {
		return n.Role().IsSlot()
	}
	if n.Void.Known() {
		return n.Void.Role().IsSlot()
	}
	return slices.ContainsFunc(n.records, func(e entry) bool { return n.isOpenNotice(e) && e.Terms().Role.IsSlot() })
}
