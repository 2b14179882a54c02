package team

import (
	"encoding/hex"
	"slices"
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
	return !slices.ContainsFunc(merged.Beyond(l), func(c *Change) bool {
		return !slices.ContainsFunc(l.did[declineOf(c)], func(at int) bool { return l.gives[at] })
	})
}
