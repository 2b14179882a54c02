package team

import (
	"encoding/hex"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
)

// A manager cannot undo a change that dismisses her, since it would void whatever she gave. So she keeps it out of the history, and signs
// a change that names it as declined. That is a demotion of a name which no device has, and so means nothing to release 3.0.0.

func declineOf(c *Change) action { return mention("no-", c) }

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
