package team

import "slices"

// A Verdict is what a device does with changes that someone has sent it.
type Verdict uint8

const (
	Refuse   Verdict = iota
	Take             // it merges them
	TakeBack         // it merges them, and as a manager takes back all that they gave
)

// A Source is the device that has sent some changes.
type Source struct {
	Name  string
	Ended bool // it has been revoked or replaced
}

// Judge decides whether the device self goes from this list to a merged one. IsEnded says whether a
// change has the key of a revoked or replaced phone.
//
// Nothing shows whether a change was made before its signer lost her place, or was only dated so. Hence
// nobody outside the team is listened to, and what an ended key gave spreads only through a manager.
func (l *List) Judge(merged *List, self string, from Source, isEnded func(*Change) bool) Verdict {
	switch {
	case l.Manages(from.Name) && (!from.Ended || !merged.Exceeds(l)):
		return Take
	case !l.doubts(merged, isEnded) && (l.Has(from.Name) || merged.Has(from.Name)):
		return Take
	case l.Has(from.Name) && l.Manages(self) && merged.Manages(self):
		return TakeBack
	}
	return Refuse
}

// doubts reports whether a new change has an ended key, and no manager of this list has built on it with a good one. A manager
// sends all that her change follows to any member who asks, so her signature is as good as her passing it on.
func (l *List) doubts(merged *List, isEnded func(*Change) bool) bool {
	isBuiltOn := func(at int) bool {
		for later, c := range merged.Changes {
			if merged.follows(later, at) && !isEnded(c) && l.managesButFor(c) {
				return true
			}
		}
		return false
	}
	for at, c := range merged.Changes {
		if !l.Holds(c.Hash()) && isEnded(c) && !isBuiltOn(at) {
			return true
		}
	}
	return false
}

// managesButFor reports whether a change's signer is a manager, or has ceased to be one only by that change. Her farewell can come ahead of all that it follows.
func (l *List) managesButFor(c *Change) bool {
	if l.Manages(c.Signer()) || !l.Holds(c.Hash()) {
		return l.Manages(c.Signer())
	}
	others := slices.DeleteFunc(slices.Clone(l.Changes), func(held *Change) bool { return held.Hash() == c.Hash() })
	return Merge(l.ID, others...).Manages(c.Signer())
}

// Undoing returns the update that takes back every right which the list has and another lacks.
func (l *List) Undoing(other *List) (u Update) {
	u.Remove = slices.DeleteFunc(l.Others(""), other.Has)
	u.Demote = slices.DeleteFunc(slices.Clone(l.Managers), other.Manages)
	if other.Announcements && !l.Announcements {
		u.Posters = OnlyManagers
	}
	return u
}

// Exceeds reports whether there is such a right.
func (l *List) Exceeds(other *List) bool {
	u := l.Undoing(other)
	return len(u.Remove)+len(u.Demote) > 0 || u.Posters != SamePosters
}
