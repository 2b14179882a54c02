package team

import (
	"encoding/hex"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
)

// A manager cannot undo a change that dismisses her, since it would void whatever she gave. So she keeps it out of the history, and signs
// a change that names it as declined. That is a demotion of a name which no device has, and so changes nobody's place.

const declined = "no-"

func declineOf(c *Change) action { return mention(declined, c) }

// mention is how one change says something of another.
func mention(what string, c *Change) action {
	hash := c.Hash()
	return action{Demote, what + hex.EncodeToString(hash[:14])}
}

func (a action) edit() Edit { return Edit{a.verb, Member{Name: a.name}} }

// Declining returns the update by which a manager of another list declines what this one has beyond it.
func (l *List) Declining(other *List) (u Update) {
	for _, c := range l.Beyond(other) {
		u.undo = append(u.undo, declineOf(c).edit())
	}
	return u
}

// Overturning returns the update by which a manager of another list takes what this one has beyond it, and undoes that. What it gives
// back names the changes that it declines, since another manager may be giving the same person back from other forgeries.
func (l *List) Overturning(other *List) Update {
	u := l.Restoring(other)
	for _, c := range slices.DeleteFunc(l.Beyond(other), func(c *Change) bool { return !c.Takes() }) {
		u.declined = append(u.declined, declineOf(c).edit())
	}
	return u
}

// overturns reports whether a change was made by Overturning. Release 4.0.0 made none, so its lists keep their meaning.
func (c *Change) overturns() bool {
	return len(c.Edits) > 0 && c.Edits[0].Verb == Demote && strings.HasPrefix(c.Edits[0].Name, declined) && c.Gives()
}

// outlasts reports whether a change that overturns has seen all that took away what one of its edits gives, but for what others have overturned.
func (l *List) outlasts(at int, e Edit) bool {
	return !slices.ContainsFunc(l.against(e), func(taken int) bool {
		givesBack := func(by int) bool {
			return l.isSpent() || l.gives[by] && l.does(by, action{e.Verb, e.Name}) && l.saw(by, taken)
		}
		return !l.saw(at, taken) && !slices.ContainsFunc(l.did[declineOf(l.Changes[taken])], givesBack)
	})
}

// Declines reports whether managers in office have declined all that a merged list has beyond this one.
func (l *List) Declines(merged *List) bool {
	return !slices.ContainsFunc(merged.Beyond(l), func(c *Change) bool { return !l.HasDeclined(c) })
}

// HasDeclined is Declines for one change.
func (l *List) HasDeclined(c *Change) bool {
	return slices.ContainsFunc(l.did[declineOf(c)], func(at int) bool { return l.gives[at] })
}

// Withdrawal returns the unsigned change by which a phone declines all that it has itself signed of this list.
func (l *List) Withdrawal(phone *card.Card, now uint64) *Change {
	withdrawal := &Change{Team: l.ID, Serial: phone.Serial, Made: now, Card: phone}
	for _, c := range l.Changes {
		if c.Card.Key == phone.Key {
			withdrawal.Edits = append(withdrawal.Edits, declineOf(c).edit())
		}
	}
	return withdrawal
}

// Without returns what a withdrawal leaves of the list, or nil if a change is none. It must name all of its phone's changes, and none of
// those may follow another phone's. So it takes back only a list that was set anew, and never one removal of it.
func (l *List) Without(withdrawal *Change) *List {
	named := make(map[action]bool)
	for _, e := range withdrawal.Edits {
		named[action{e.Verb, e.Name}] = true
	}
	isAnothers := func(hash Hash) bool { return l.Holds(hash) && l.Change(hash).Card.Key != withdrawal.Card.Key }
	var left []*Change
	for _, c := range l.Changes {
		switch {
		case isAnothers(c.Hash()):
			left = append(left, c)
		case !named[declineOf(c)] || slices.ContainsFunc(c.Parents, isAnothers):
			return nil
		}
	}
	if len(left) == len(l.Changes) {
		return nil
	}
	return Merge(l.ID, left...)
}
