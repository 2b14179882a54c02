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

// Judge decides whether the device self goes from this list to a merged one. Ended says that some of the new
// changes have the key of a revoked or replaced phone.
//
// Nothing shows whether a change was made before its signer lost her place, or was only dated so. Hence
// nobody outside the team is listened to, and what an ended key gave spreads only through a manager.
func (l *List) Judge(merged *List, self string, from Source, ended bool) Verdict {
	switch {
	case l.Manages(from.Name) && (!from.Ended || !merged.Exceeds(l)):
		return Take
	case !ended && (l.Has(from.Name) || merged.Has(from.Name)):
		return Take
	case l.Has(from.Name) && l.Manages(self) && merged.Manages(self):
		return TakeBack
	}
	return Refuse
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
