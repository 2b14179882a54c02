package team

import (
	"math/big"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
)

// A cut drops every change that does not follow its restatement, whether or not the restatement's signer had seen it.
// So a device that holds such a change works out what it did, and keeps that until a manager has signed it again.

// A Miss is an edit that a cut has dropped, and that nothing shows to have been undone.
type Miss struct {
	Edit
	Signer string
	// Sure says that it may be signed again without asking. A right is not sure unless the device has seen every change that could have taken it away.
	Sure bool
}

// Missed is for a phone that has gone from an earlier list to this one. A store that it lost at some time may have undone the removals from before that.
func (l *List) Missed(earlier *List, phone *card.Card, lostAt uint64) (missed []Miss) {
	restatement := l.newRestatement(earlier)
	if restatement == nil {
		return nil
	}
	// Without the history up to the restatement, nothing shows which changes it knew of. A manager then looks after those of hers that no other has followed.
	crossed, uncut := earlier.unfollowed(phone.Name), l.uncut(earlier)
	isWhole := uncut.Fits() && !slices.Contains(uncut.whole, false)
	if isWhole || (uncut.Fits() && earlier.Holds(restatement.Hash())) {
		wasKnown := func(c *Change) bool { return uncut.follows(uncut.places[restatement.Hash()], uncut.places[c.Hash()]) }
		crossed = slices.DeleteFunc(slices.Clone(earlier.Changes), wasKnown)
	}
	for _, c := range crossed {
		for _, e := range c.Edits {
			if earlier.shows(e) && !l.shows(e) && (!isWhole || uncut.shows(e)) {
				missed = append(missed, Miss{e, c.Signer(), (e.Verb < Add && (isWhole || c.Made >= lostAt)) || (isWhole && c.Card.Key == phone.Key)})
			}
		}
	}
	return slices.DeleteFunc(missed, func(m Miss) bool {
		if m.Verb < Add { // a cut drops no change of managers
			return m.Verb != Remove || l.Manages(m.Name)
		}
		return !l.Manages(m.Signer) || l.takesAnew(m.Name, earlier)
	})
}

// newRestatement returns the one at which the history has been cut since an earlier list, or else one that has come since, or nil.
func (l *List) newRestatement(earlier *List) *Change {
	if l.base != nil && (earlier.base == nil || earlier.base.Hash() != l.base.Hash()) {
		return l.base
	}
	for _, at := range l.restatements() {
		if c := l.Changes[at]; !earlier.Holds(c.Hash()) {
			return c
		}
	}
	return nil
}

// uncut returns what the changes since an earlier list would make of it, if they neither cut it nor removed anyone again.
func (l *List) uncut(earlier *List) *List {
	changes, repeated := slices.Clone(earlier.Changes), repeatedRemovals(l.Changes)
	for _, c := range l.Beyond(earlier) {
		if repeated[c.Hash()] {
			c = new(*c) // it keeps its hash
			c.Edits = nil
		}
		changes = append(changes, c)
	}
	return placed(l.ID, earlier.base, changes, 1).finished()
}

// MissedOf returns the removals, and the undoings of those, that come too late for the cut, among the latest of some changes that their signer has just sent.
func (l *List) MissedOf(sender string, sent []*Change) (missed []Miss) {
	for _, c := range sent {
		if l.base == nil || c.Signer() != sender || c.Made != sent[len(sent)-1].Made || !l.Manages(sender) || l.Holds(c.Hash()) {
			continue
		}
		for _, e := range c.Edits {
			if e.Verb == Remove && l.Has(e.Name) && !l.Manages(e.Name) {
				missed = append(missed, Miss{e, sender, !l.wasRemovedSinceCut(e.Name)})
			} else if e.Verb == Add && !l.Has(e.Name) && l.wasRemovedSinceCut(e.Name) { // it may undo a removal that has been repeated
				missed = append(missed, Miss{e, sender, false})
			}
		}
	}
	return missed
}

// wasRemovedSinceCut reports whether a name has been removed since the cut. That may have been the repeat of a removal which comes only now.
func (l *List) wasRemovedSinceCut(name string) bool {
	return slices.ContainsFunc(l.did[action{Remove, name}], func(at int) bool { return l.follows(at, l.places[l.base.Hash()]) })
}

// Crossed returns the additions that an earlier list lacks, and that only a restatement's repeated removals have undone.
// The phone that has signed those removals puts that right by itself.
func (l *List) Crossed(earlier *List, phone *card.Card) (missed []Miss) {
	if l.did[action{Demote, restated}] == nil || earlier.Changes == nil {
		return nil
	}
	repeated := repeatedRemovals(l.Changes)
	for at, c := range l.Changes {
		if earlier.Holds(c.Hash()) || !l.gives[at] {
			continue
		}
		overrules := func(removal int) bool {
			return !l.saw(at, removal) && (l.follows(removal, at) || !repeated[l.Changes[removal].Hash()])
		}
		for _, e := range c.Edits {
			if removals := l.did[action{Remove, e.Name}]; e.Verb == Add && removals != nil && !l.Has(e.Name) && !l.isSpent() && !slices.ContainsFunc(removals, overrules) {
				isOwn := l.Changes[removals[len(removals)-1]].Card.Key == phone.Key
				missed = append(missed, Miss{e, c.Signer(), isOwn && l.Manages(c.Signer()) && !slices.Contains(l.whole, false)})
			}
		}
	}
	return missed
}

// Settles reports whether the step from an earlier list to this one has made up for a miss, or has overruled it.
func (l *List) Settles(m Miss, earlier *List) bool {
	return l.shows(m.Edit) || l.takesAnew(m.Name, earlier) || (m.Verb >= Add && !l.Manages(m.Signer))
}

// takesAnew reports whether a user's change that an earlier list lacks takes a right from a name. With no name, that is the right to post.
func (l *List) takesAnew(name string, earlier *List) bool {
	return slices.ContainsFunc(slices.Concat(l.dismissals(name), l.did[action{Restrict, name}]), func(at int) bool {
		hash := l.Changes[at].Hash()
		return !earlier.Holds(hash) && !repeatedRemovals(l.Changes[at:])[hash]
	})
}

// shows reports whether the list is as an edit would leave it, but for display names.
func (l *List) shows(e Edit) bool {
	switch gives := e.Verb >= Add; e.Verb {
	case Add, Remove:
		return l.Has(e.Name) == gives
	case Appoint, Demote:
		return l.Manages(e.Name) == gives
	default:
		return l.Announcements != gives
	}
}

// unfollowed returns a manager's changes that no other manager's follows.
func (l *List) unfollowed(manager string) (changes []*Change) {
	var followed big.Int
	for at, c := range slices.Backward(l.Changes) {
		if c.Signer() != manager {
			followed.Or(&followed, &l.ancestors[at])
		} else if followed.Bit(at) == 0 {
			changes = append(changes, c)
		}
	}
	return changes
}
