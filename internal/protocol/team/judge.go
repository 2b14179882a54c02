package team

import (
	"math/big"
	"slices"
)

// A Verdict is what a device does with changes that someone has sent it.
type Verdict uint8

const (
	Doubt    Verdict = iota // it sets them aside, and asks
	Take                    // it merges them
	TakeBack                // it merges them, and as a manager takes back all that they gave
)

// A Source is the device that has sent some changes.
type Source struct {
	Name  string
	Ended bool // it has been revoked or replaced
	// Former says that it does not speak as the manager who now has its name.
	Former bool
}

// mostHandovers bounds the work of judging: how many managers in a row, each appointed by the last, are believed at once.
const mostHandovers = 16

// mostJudging ends that sooner for a list whose merges take much Work.
const mostJudging = 4 * maxSteps

// Judge decides whether the device self goes from this list to a merged one. IsEnded says whether a
// change has the key of a revoked or replaced phone.
//
// Nothing in a change shows whether it was made before its signer lost her place or her phone, or was only dated so.
// Hence nobody outside the team is listened to. And a list gains or loses a right, or takes any change of an ended key, only
// on the word of one of its own managers: she has sent it, or has signed for it with a good key. If her phone has ended
// since it sent a removal, that still counts, since relays take no mail from an ended phone.
func (l *List) Judge(merged *List, self string, from Source, isEnded func(*Change) bool) Verdict {
	from.Former = from.Former || l.lateSigners(merged)[from.Name]
	sure, believed := l.believes(merged, from, isEnded)
	switch {
	case believed:
		return Take
	case l.Has(from.Name) && l.Manages(self) && merged.Manages(self) && (from.manages(sure) || !sure.Exceeds(merged)):
		return TakeBack
	}
	return Doubt
}

func (s Source) manages(l *List) bool { return !s.Former && l.Manages(s.Name) }

// lateSigners finds who has signed a new change that takes something away, and that crosses her own dismissal on this list. Her word
// does not stand for it even if she has been appointed again, since whoever did that did not ask for it.
func (l *List) lateSigners(merged *List) map[string]bool {
	late, crossed := make(map[string]bool), make(map[string][]bool)
	for at, c := range merged.Changes {
		if l.Holds(c.Hash()) || !c.Takes() {
			continue
		}
		if crossed[c.Signer()] == nil {
			known := slices.DeleteFunc(merged.dismissals(c.Signer()), func(at int) bool { return !l.Holds(merged.Changes[at].Hash()) })
			crossed[c.Signer()] = merged.concurrentWithAny(known)
		}
		late[c.Signer()] = late[c.Signer()] || crossed[c.Signer()][at]
	}
	return late
}

// believes goes towards a merged list by what the managers have signed for, and then by what their appointees have. It returns how far it came.
func (l *List) believes(merged *List, from Source, isEnded func(*Change) bool) (sure *List, believed bool) {
	if known := isEnded; from.Ended {
		isEnded = func(c *Change) bool { return c.Signer() == from.Name || known(c) }
	}
	if !l.Has(from.Name) && !merged.Has(from.Name) {
		return l, false
	}
	late := l.lateSigners(merged)
	isUnheard := func(c *Change) bool { return late[c.Signer()] || isEnded(c) }
	sure = l
	isDoubtful := func(c *Change) bool { return !sure.Holds(c.Hash()) && isEnded(c) }
	work := 0
	for range mostHandovers {
		switch gives := merged.Exceeds(sure); {
		case from.manages(sure) && (!from.Ended || !gives):
			return sure, true
		case !gives && !sure.Exceeds(merged) && !slices.ContainsFunc(merged.Changes, isDoubtful):
			return sure, true
		}
		more := sure.signedFor(merged, isUnheard)
		if more == nil || work > mostJudging {
			break
		}
		sure = sure.With(more...)
		work += sure.Work()
	}
	return sure, false
}

// Certain returns the list with as much of a doubted one as needs no asking: what managers have signed for, and what a manager's
// phone took away before it ended. Without the rest, a dismissal can void what its subject gave. It then waits too.
func (l *List) Certain(merged *List, from Source, isEnded func(*Change) bool) *List {
	from.Former = from.Former || l.lateSigners(merged)[from.Name]
	sure, _ := l.believes(merged, from, isEnded)
	var removals []*Change
	if from.manages(sure) {
		removals = slices.DeleteFunc(merged.Beyond(sure), (*Change).Gives)
	}
	common := slices.DeleteFunc(l.rights(), func(e Edit) bool { return merged.denials([]Edit{e}) != nil })
	for _, more := range [][]*Change{removals, slices.DeleteFunc(slices.Clone(removals), merged.Dismisses), nil} {
		if part := sure.With(more...); part.Fits() && part.denials(common) == nil && (part.Managers != nil || merged.Managers == nil) {
			return part
		}
	}
	return l
}

// Crosses reports whether one of some changes takes a right away, though one of some dismissals of its signer was made at the same time.
func (l *List) Crosses(dismissals, changes []*Change) bool {
	against := make(map[string][]int)
	for _, d := range dismissals {
		for _, e := range d.Edits {
			if e.Verb <= Demote {
				against[e.Name] = append(against[e.Name], l.places[d.Hash()])
			}
		}
	}
	crossed := make(map[string][]bool)
	return slices.ContainsFunc(changes, func(c *Change) bool {
		switch signer := c.Signer(); {
		case against[signer] == nil || !c.Takes():
			return false
		case !l.Holds(c.Hash()): // the list is past the bounds
			return true
		case crossed[signer] == nil:
			crossed[signer] = l.concurrentWithAny(against[signer])
		}
		return crossed[c.Signer()][l.places[c.Hash()]]
	})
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
