package team

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
)

// A founder's new phone may set a team without its history, when no member can show it that. A removal from that history still wins once
// it comes, since it may have had a good reason. But her command has succeeded, and came later. Only she can say which of the two stands.

// overruled returns what a founder's phone had given on an earlier list, and has now lost to changes from before that phone's first.
func (l *List) overruled(earlier *List, phone *card.Card) (missed []Miss) {
	if phone.Name != l.Founder || !l.Manages(phone.Name) {
		return nil
	}
	var own []int
	for at, c := range l.Changes {
		if c.Card.Key == phone.Key {
			own = append(own, at)
		}
	}
	l.steps = 0
	for _, at := range own {
		c := l.Changes[at]
		isFromBefore := func(taking int) bool {
			// Another manager's change that has come ahead of its parents follows nothing yet, so only its date can tell.
			other := l.Changes[taking]
			mayBe := l.whole[taking] || other.Signer() == phone.Name || other.Made < l.Changes[own[0]].Made
			return mayBe && !earlier.Holds(other.Hash()) && !slices.ContainsFunc(own, func(hers int) bool { return l.follows(taking, hers) })
		}
		for _, e := range c.Edits {
			if e.Verb < Add || !l.gives[at] || !earlier.Holds(c.Hash()) || l.isSpent() || !earlier.shows(e) || l.shows(e) || (e.Verb == Add && l.Has(e.Name)) {
				continue
			}
			unseen := slices.DeleteFunc(slices.Clone(l.against(e)), func(taking int) bool { return l.saw(at, taking) })
			if len(unseen) > 0 && !slices.ContainsFunc(unseen, func(taking int) bool { return !isFromBefore(taking) }) {
				missed = append(missed, Miss{Edit: e, Signer: phone.Name})
			}
		}
	}
	return missed
}
