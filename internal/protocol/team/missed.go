package team

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
)

// A cut drops every change that does not follow its restatement. A device that holds or gets one which the restatement had not seen
// works out what it did, and keeps that until a manager has signed it again. Any manager's phone repeats a removal. Only the signer's
// own repeats what was given, and the others ask their users.

// A Miss is an edit that a cut has dropped, and that nothing shows to have been undone.
type Miss struct {
	Edit
	Signer string
	// Sure says that it may be signed again without asking. A right is not sure unless the device has seen every change that could have taken it away.
	Sure bool
	// Removals are the late ones for which its repeat answers: the edit's own change, or those that it undoes.
	Removals []Tag
}

// MostRemovals bounds those of a Miss.
const MostRemovals = 16

// Repeating returns the update that signs some misses again.
func Repeating(missed []Miss) (u Update) {
	signed := make(map[Edit]bool)
	sign := func(e Edit) {
		if !signed[e] {
			u.undo, signed[e] = append(u.undo, e), true
		}
	}
	for _, m := range missed {
		sign(m.Edit)
		for _, late := range m.Removals {
			sign(answering(late, m.Name))
		}
	}
	return u
}

// Refusing returns the update by which a manager declines some misses. It adds again those whom they would remove, and says that
// those removals have been dealt with. The phone of such a person may hold one, and takes no list that has not seen it.
func (l *List) Refusing(missed []Miss) Update {
	var kept []Miss
	var members []Member
	for _, m := range missed {
		if member, listed := l.Find(m.Name); m.Verb == Remove && listed {
			kept, members = append(kept, Miss{Edit: Edit{Add, member}, Removals: m.Removals}), append(members, member)
		}
	}
	u := Repeating(kept)
	u.Add = members
	return u
}

// Missed is for a phone that has gone from an earlier list to this one.
func (l *List) Missed(earlier *List, phone *card.Card) []Miss {
	return slices.Concat(l.dropped(earlier, phone), l.crossed(earlier, phone), l.overruled(earlier, phone))
}

// dropped returns what a new cut has taken from an earlier list, unseen.
func (l *List) dropped(earlier *List, phone *card.Card) (missed []Miss) {
	if l.base == nil || (earlier.base != nil && earlier.base.Hash() == l.base.Hash()) || !slices.ContainsFunc(earlier.Changes, l.passesBy) {
		return nil
	}
	// The repeat of a removal can come ahead of the cut, and would hide an addition that has undone the removal.
	if plain := placed(l.ID, earlier.base, earlier.withoutRepeats(earlier.Changes, earlier), 1).finished(); plain.Fits() {
		earlier = plain
	}
	uncut, upkeep := l.uncut(earlier), upkeepAmong(earlier.Changes)
	isWhole := uncut.Fits() && !slices.Contains(uncut.whole, false)
	l.steps, earlier.steps = 0, 0
	for at, c := range earlier.Changes {
		// A restatement says nothing new, unless a rival cut has left it as the only trace of what it had seen.
		isTrace := earlier.base != nil && (c.Hash() == earlier.base.Hash() || earlier.isNamedByBase(at))
		if !l.passesBy(c) || (upkeep[c.Hash()] && !isTrace) {
			continue
		}
		// Any other phone holds a change that crosses its signer's dismissal because it has believed it. Her own has only her word.
		crosses := func(dismissal int) bool {
			known, held := earlier.places[l.Changes[dismissal].Hash()]
			return !held || !earlier.saw(at, known)
		}
		isSure := l.isSurelyUnseen(c) && !upkeep[c.Hash()] && (c.Signer() != phone.Name || !slices.ContainsFunc(l.dismissals(phone.Name), crosses))
		for _, e := range c.Edits {
			if !earlier.shows(e) || (isWhole && !uncut.shows(e)) || l.isSpent() || earlier.isSpent() {
				continue
			}
			if e.Verb < Add {
				missed = append(missed, l.missedRemoval(c, e, isSure)...)
				continue
			}
			answered := l.answered(e.Name, l.did[action{Demote, repeatedChanges}]...)
			isLate := func(removal *Change) bool {
				return l.passesBy(removal) || slices.Contains(answered, removal.Hash().tag())
			}
			m := Miss{e, c.Signer(), isSure && c.Card.Key == phone.Key && (isWhole || l.isAsRestated(e)), earlier.undoneBy(at, e.Name, isLate)}
			// Another manager may be about to repeat a removal that it undoes, so it is signed again even if the list shows it.
			if (!l.shows(e) || (m.Sure && m.Removals != nil)) && l.Manages(m.Signer) && !l.overrulesAnew(m, earlier) {
				missed = append(missed, m)
			}
		}
	}
	return missed
}

// undoneBy returns the latest removals of someone that a change has seen, among those that are late.
func (l *List) undoneBy(at int, name string, isLate func(*Change) bool) (tags []Tag) {
	for _, removal := range slices.Backward(l.did[action{Remove, name}]) {
		if c := l.Changes[removal]; l.saw(at, removal) && len(tags) < MostRemovals && isLate(c) {
			tags = append(tags, c.Hash().tag())
		}
	}
	return tags
}

// missedRemoval is for an edit that takes something away. It also wins over an appointment that had not seen it.
func (l *List) missedRemoval(c *Change, e Edit, isSure bool) []Miss {
	if e.Verb != Remove || l.Holds(c.Hash()) || (!isSure && !l.Has(e.Name)) {
		return nil
	}
	return []Miss{{e, c.Signer(), isSure, []Tag{c.Hash().tag()}}}
}

// isAsRestated reports whether an edit adds someone whom the cut's restatement lists, and whom nobody has added since.
func (l *List) isAsRestated(e Edit) bool {
	additions := l.did[action{Add, e.Name}]
	base := l.places[l.base.Hash()]
	return e.Verb == Add && slices.Contains(additions, base) && !slices.ContainsFunc(additions, func(at int) bool { return at != base && l.follows(at, base) })
}

// upkeepAmong finds the restatements, and the removals that they repeat.
func upkeepAmong(changes []*Change) map[Hash]bool {
	upkeep := repeatedRemovals(changes)
	for _, c := range changes {
		upkeep[c.Hash()] = upkeep[c.Hash()] || c.restates()
	}
	return upkeep
}

// uncut returns what the changes since an earlier list would make of it, if they neither cut it nor removed anyone again.
func (l *List) uncut(earlier *List) *List {
	since := l.withoutRepeats(l.Beyond(earlier), earlier)
	repeated := repeatedRemovals(l.Changes)
	for i, c := range since {
		if repeated[c.Hash()] {
			since[i] = new(*c) // it keeps its hash
			since[i].Edits = nil
		}
	}
	return placed(l.ID, earlier.base, slices.Concat(earlier.Changes, since), 1).finished()
}

// withoutRepeats returns some of the list's changes, less the edits that only repeat removals which a list holds.
func (l *List) withoutRepeats(changes []*Change, holder *List) []*Change {
	isHeld := make(map[Tag]bool)
	for _, c := range holder.Changes {
		isHeld[c.Hash().tag()] = true
	}
	changes = slices.Clone(changes)
	for i, c := range changes {
		at := l.places[c.Hash()]
		isRepeat := func(e Edit) bool {
			late := l.answered(e.Name, at)
			return late != nil && !slices.ContainsFunc(late, func(tag Tag) bool { return !isHeld[tag] })
		}
		if l.does(at, action{Demote, repeatedChanges}) {
			changes[i] = new(*c) // it keeps its hash
			changes[i].Edits = slices.DeleteFunc(slices.Clone(c.Edits), isRepeat)
		}
	}
	return changes
}

// MissedOf returns what the cut passes by, among the changes that a manager, past or present, has signed and sent.
func (l *List) MissedOf(sender string, sent []*Change) (missed []Miss) {
	isLate := func(c *Change) bool { return c.Signer() == sender && l.passesBy(c) }
	if !l.hasAppointed(sender) || !slices.ContainsFunc(sent, isLate) {
		return nil
	}
	all, upkeep := placed(l.ID, nil, slices.Concat(l.Changes, sent), 2), upkeepAmong(sent)
	isTrusted := l.Manages(sender) && len(l.dismissals(sender)) == 0 // nothing shows which of those a late change has seen
	l.steps = 0
	for _, c := range sent {
		if !isLate(c) || upkeep[c.Hash()] || !all.Holds(c.Hash()) {
			continue
		}
		for _, e := range c.Edits {
			isChosen := func(at int) bool { return l.follows(at, l.places[l.base.Hash()]) && l.answered(e.Name, at) == nil }
			switch {
			case l.isSpent() || all.isSpent() || all.isSuperseded(all.places[c.Hash()], e):
			case e.Verb < Add:
				missed = append(missed, l.missedRemoval(c, e, l.isSurelyUnseen(c) && isTrusted)...)
			case l.Manages(sender) && !l.shows(e) && !slices.ContainsFunc(l.against(e), isChosen):
				missed = append(missed, Miss{e, sender, false, l.answered(e.Name, l.against(e)...)})
			}
		}
	}
	return missed
}

// isSuperseded reports whether a change that follows one has undone its edit, or has added the same person again.
func (l *List) isSuperseded(at int, e Edit) bool {
	rivals := l.against(e)
	if e.Verb == Remove || e.Verb == Add {
		rivals = slices.Concat(rivals, l.did[action{Add, e.Name}])
	}
	l.steps += len(rivals)
	return slices.ContainsFunc(rivals, func(later int) bool { return later != at && !l.Changes[later].restates() && l.follows(later, at) })
}

// against returns the changes that take away what an edit gives.
func (l *List) against(e Edit) []int {
	switch e.Verb {
	case Add:
		return l.did[action{Remove, e.Name}]
	case Appoint:
		return l.dismissals(e.Name)
	case Open:
		return l.did[action{verb: Restrict}]
	}
	return nil
}

// crossed returns the additions and appointments that nothing but repeats have undone: those of a restatement, or the second repeat of a removal
// whose first the addition had seen. The phones that have signed the addition and the last repeat put that right by themselves.
func (l *List) crossed(earlier *List, phone *card.Card) (missed []Miss) {
	if l.did[action{Demote, restated}] == nil || earlier.Changes == nil {
		return nil
	}
	l.steps = 0
	repeated := repeatedRemovals(l.Changes)
	for at, c := range l.Changes {
		// What the cut's restatement had seen may have been undone by a change that is gone.
		if !l.gives[at] || (l.base != nil && l.isNamedByBase(at)) || l.isSpent() || slices.ContainsFunc(l.cutoffs, func(by int) bool { return l.cancels(by, at) }) {
			continue
		}
		for _, e := range c.Edits {
			isLost := (e.Verb == Add && !l.Has(e.Name)) || (e.Verb == Appoint && !l.Manages(e.Name))
			if !isLost || (earlier.Holds(c.Hash()) && !earlier.shows(e)) || l.isSpent() {
				continue
			}
			removals := l.did[action{Remove, e.Name}]
			known := l.answered(e.Name, slices.DeleteFunc(slices.Clone(l.did[action{Demote, repeatedChanges}]), func(by int) bool { return !l.saw(at, by) })...)
			known = append(known, l.undoneBy(at, e.Name, func(c *Change) bool { return repeated[c.Hash()] })...)
			overrules := func(removal int) bool {
				return !l.saw(at, removal) && (l.follows(removal, at) || !(repeated[l.Changes[removal].Hash()] || l.repeatsOnly(removal, e.Name, known)))
			}
			if removals != nil && !slices.ContainsFunc(l.against(e), overrules) {
				isOwn := c.Card.Key == phone.Key || l.Changes[removals[len(removals)-1]].Card.Key == phone.Key
				missed = append(missed, Miss{e, c.Signer(), isOwn && l.Manages(c.Signer()) && !slices.Contains(l.whole, false), known[:min(len(known), MostRemovals)]})
			}
		}
	}
	return missed
}

// Settles reports whether the step from an earlier list to this one has made up for a miss, or has overruled it.
func (l *List) Settles(m Miss, earlier *List) bool {
	isNew := func(at int) bool { return !earlier.Holds(l.Changes[at].Hash()) && !l.Changes[at].restates() }
	switch {
	case m.Verb == Remove && slices.ContainsFunc(m.Removals, func(late Tag) bool { return l.account().has[late] }):
		return true
	case m.Verb == Remove && m.Sure:
		isChosen := func(at int) bool { return isNew(at) && l.answered(m.Name, at) == nil }
		return slices.ContainsFunc(l.did[action{Remove, m.Name}], isChosen)
	case m.Verb == Add && l.Has(m.Name) && slices.ContainsFunc(l.did[action{Add, m.Name}], isNew):
		return true
	}
	return l.shows(m.Edit) || (m.Verb >= Add && (!l.Manages(m.Signer) || l.overrulesAnew(m, earlier)))
}

// overrulesAnew reports whether a change that an earlier list lacks takes away what a miss gives, by a choice that the miss had not seen.
func (l *List) overrulesAnew(m Miss, earlier *List) bool {
	return slices.ContainsFunc(l.against(m.Edit), func(at int) bool {
		hash := l.Changes[at].Hash()
		return !earlier.Holds(hash) && !l.repeatsOnly(at, m.Name, m.Removals) && !repeatedRemovals(l.Changes[at:])[hash]
	})
}

// shows reports whether the list is as an edit would leave it.
func (l *List) shows(e Edit) bool {
	switch gives := e.Verb >= Add; e.Verb {
	case Add:
		present, _ := l.Find(e.Name)
		return l.Has(e.Name) && present == e.Member
	case Remove:
		return !l.Has(e.Name)
	case Appoint, Demote:
		return l.Manages(e.Name) == gives
	default:
		return l.Announcements != gives
	}
}
