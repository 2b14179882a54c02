package team

import (
	"math/big"
	"slices"
	"strings"
)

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

// mostHandovers bounds the work of judging: how many managers in a row, each appointed by the last, are believed at once.
const mostHandovers = 16

// mostJudging ends that sooner for a list whose merges take much Work.
const mostJudging = 4 * maxSteps

// Judge decides whether the device self goes from this list to a merged one. IsEnded says whether a
// change has the key of a revoked or replaced phone.
//
// Nothing shows whether a change was made before its signer lost her place or her phone, or was only dated so. Hence
// nobody outside the team is listened to. And a list takes a new right, or any change of an ended key, only on
// the word of one of its own managers: she has sent it, or has signed for it with a good key.
func (l *List) Judge(merged *List, self string, from Source, isEnded func(*Change) bool) Verdict {
	switch {
	case l.believes(merged, from, isEnded):
		return Take
	case l.Has(from.Name) && l.Manages(self) && merged.Manages(self):
		return TakeBack
	}
	return Refuse
}

// believes goes towards a merged list by what the managers have signed for, and then by what their appointees have.
func (l *List) believes(merged *List, from Source, isEnded func(*Change) bool) bool {
	if !l.Has(from.Name) && !merged.Has(from.Name) {
		return false
	}
	sure := l
	isDoubtful := func(c *Change) bool { return !sure.Holds(c.Hash()) && isEnded(c) }
	work := 0
	for range mostHandovers {
		byManager := sure.Manages(from.Name)
		if byManager && !from.Ended {
			return true
		}
		if !merged.Exceeds(sure) && (byManager || !slices.ContainsFunc(merged.Changes, isDoubtful)) {
			return true
		}
		more := sure.signedFor(merged, isEnded)
		if more == nil || work > mostJudging {
			break
		}
		sure = sure.With(more...)
		work += sure.Work()
	}
	return false
}

// signedFor returns the new changes of a merged list that a manager of this one has signed, or had when she signed
// another. The latter count only all together, or a thief could leave out the one by which she undid his.
func (l *List) signedFor(merged *List, isEnded func(*Change) bool) (changes []*Change) {
	var signed big.Int
	for at, c := range merged.Changes {
		switch {
		case !l.Manages(c.Signer()) || isEnded(c):
		case merged.whole[at] && !c.Gapped:
			signed.Or(&signed, &merged.ancestors[at])
		default:
			signed.SetBit(&signed, at, 1)
		}
	}
	for at, c := range merged.Changes {
		if signed.Bit(at) == 1 && !l.Holds(c.Hash()) {
			changes = append(changes, c)
		}
	}
	return changes
}

// Undoing returns the update that takes back every right which another list lacks, and which this one has or its
// further changes name. One that gives nothing yet might do so when more of what it follows has come.
func (l *List) Undoing(other *List) Update {
	given := l.rights()
	for _, c := range l.Changes {
		if !other.Holds(c.Hash()) {
			given = append(given, c.Edits...)
		}
	}
	return Update{undo: other.denials(given)}
}

// Exceeds reports whether the list has a right that another lacks.
func (l *List) Exceeds(other *List) bool { return other.denials(l.rights()) != nil }

// rights returns edits that give all that the list does.
func (l *List) rights() (given []Edit) {
	for _, name := range l.Others("") {
		given = append(given, Edit{Add, Member{Name: name}})
	}
	for _, name := range l.Managers {
		given = append(given, Edit{Appoint, Member{Name: name}})
	}
	if !l.Announcements {
		given = append(given, Edit{Verb: Open})
	}
	return given
}

// denials returns the edits that take back what some others give beyond the list.
func (l *List) denials(given []Edit) (taken []Edit) {
	for _, e := range given {
		switch {
		case (e.Verb == Add || e.Verb == Appoint) && !l.Has(e.Name):
			taken = append(taken, Edit{Remove, Member{Name: e.Name}})
		case e.Verb == Appoint && !l.Manages(e.Name):
			taken = append(taken, Edit{Demote, Member{Name: e.Name}})
		case e.Verb == Open && l.Announcements:
			taken = append(taken, Edit{Verb: Restrict})
		}
	}
	slices.SortFunc(taken, func(a, b Edit) int { return strings.Compare(a.Name, b.Name) })
	return slices.Compact(taken)
}
