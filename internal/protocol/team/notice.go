package team

import (
	"math/big"
	"slices"
)

// What a manager shows to those who do not get the whole list, or who may have missed a change.

// Farewell returns the changes that show someone that she is out. They give nothing, so she learns of nobody new.
// The removals that a restatement repeats are not among them, since those name everyone who has left.
func (l *List) Farewell(name string) []*Change {
	repeated := repeatedRemovals(l.Changes)
	return slices.DeleteFunc(l.reasons(name), func(c *Change) bool { return repeated[c.Hash()] })
}

// LacksFarewell returns the repeat of someone's removal, if a cut has left none but a restatement's.
func (l *List) LacksFarewell(name string) (missed []Miss) {
	repeated := repeatedRemovals(l.Changes)
	for _, at := range l.did[action{Remove, name}] {
		c := l.Changes[at]
		if !repeated[c.Hash()] || l.Has(name) {
			return nil
		}
		missed = []Miss{{Edit{Remove, Member{Name: name}}, c.Signer(), true, []Tag{c.Hash().tag()}}}
	}
	return missed
}

// RemovedAt returns the date that someone's last removal gives itself, in Unix milliseconds.
func (l *List) RemovedAt(name string) (made uint64, found bool) {
	removals := l.did[action{Remove, name}]
	if removals == nil {
		return 0, false
	}
	return l.Changes[removals[len(removals)-1]].Made, true
}

// reasons returns the changes that keep someone out, and that give nothing.
func (l *List) reasons(name string) (changes []*Change) {
	removals := l.did[action{Remove, name}]
	added := slices.Concat(l.did[action{Add, name}], l.did[action{Appoint, name}])
	added = slices.DeleteFunc(added, func(at int) bool { return !l.sawAll(at, removals) })
	isReason := l.concurrentWithAny(added)
	for _, at := range slices.Concat(removals, l.dismissalsBehind(added)) {
		isReason[at] = true
	}
	room := maxFarewell
	for at, c := range slices.Backward(l.Changes) {
		if isReason[at] && !c.Gives() && c.size <= room {
			changes, room = append(changes, c), room-c.size
		}
	}
	slices.Reverse(changes)
	return changes
}

// dismissalsBehind returns those that void the last of some additions, though it follows them. Its signer had taken a removal
// ahead of that one's parents, so she did not know, and neither does the person whom she added.
func (l *List) dismissalsBehind(added []int) []int {
	if len(added) == 0 || l.gives[slices.Max(added)] {
		return nil
	}
	last := slices.Max(added)
	return slices.DeleteFunc(l.dismissals(l.Changes[last].Signer()), func(dismissal int) bool { return !l.follows(last, dismissal) })
}

// Keepsake returns what someone who is out keeps: her farewell, and then the removals that it had not seen. Whoever adds her again
// may still lack those, and she would then list people whom she knew to be out.
func (l *List) Keepsake(name string) []*Change {
	farewell := l.reasons(name)
	kept, room := slices.Clone(farewell), maxFarewell
	for at, c := range slices.Backward(l.Changes) {
		saw := func(by *Change) bool { return l.follows(l.places[by.Hash()], at) }
		if farewell != nil && c.Takes() && !c.Gives() && c.Cutoff == 0 && c.size <= room && !slices.ContainsFunc(farewell, saw) {
			kept, room = append(kept, c), room-c.size
		}
	}
	return kept
}

// concurrentWithAny says for each change whether one of some others neither follows it nor is followed by it.
func (l *List) concurrentWithAny(others []int) []bool {
	var all, missed big.Int
	for _, at := range others {
		all.SetBit(&all, at, 1)
	}
	found, unfollowed := make([]bool, len(l.Changes)), new(big.Int)
	for at := range l.Changes {
		// Parents come first, so a change can follow only those before it.
		missed.AndNot(&all, &l.ancestors[at])
		found[at] = missed.Sign() != 0 && int(missed.TrailingZeroBits()) < at
	}
	for _, at := range others {
		missed.Sub(missed.Lsh(big.NewInt(1), uint(at)), big.NewInt(1))
		unfollowed.Or(unfollowed, missed.AndNot(&missed, &l.ancestors[at]))
	}
	for at := range found {
		found[at] = found[at] || unfollowed.Bit(at) == 1
	}
	return found
}

// AppointmentsBefore returns the changes that made managers while a removed member was still in the team.
func (l *List) AppointmentsBefore(name string) (changes []*Change) {
	removals := l.did[action{Remove, name}]
	if removals == nil {
		return nil
	}
	before := big.NewInt(-1)
	for _, removal := range removals {
		before.And(before, &l.ancestors[removal])
	}
	for at, c := range l.Changes {
		if before.Bit(at) == 1 && slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb == Appoint }) {
			changes = append(changes, c)
		}
	}
	return changes
}

// Credentials returns the changes by which those who removed a member had become managers. Each was made before such a removal.
func (l *List) Credentials(name string) (changes []*Change) {
	var before big.Int
	signers := make(map[string]bool)
	for _, at := range l.did[action{Remove, name}] {
		before.Or(&before, &l.ancestors[at])
		signers[l.Changes[at].Signer()] = true
		if !slices.ContainsFunc(l.did[action{Add, name}], func(added int) bool { return l.follows(added, at) }) {
			break // she has been out since, and is told of no later change
		}
	}
	room := maxFarewell
	for at, c := range slices.Backward(l.Changes) {
		if before.Bit(at) == 1 && c.size <= room && slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb == Appoint && signers[e.Name] }) {
			changes, room, signers[c.Signer()] = append(changes, c), room-c.size, true
		}
	}
	slices.Reverse(changes)
	return changes
}

// Overlooked names those whom a manager added while another change was being made, if an earlier list did
// not have both. That change's signer did not know of them, so it was not sent to them. It also names those whose addition
// has turned out to be void.
func (l *List) Overlooked(manager string, earlier *List) (names []string) {
	var all, fresh []int
	for at, c := range l.Changes {
		all = append(all, at)
		if !earlier.Holds(c.Hash()) {
			fresh = append(fresh, at)
		}
	}
	hasRival, hasFreshRival := l.concurrentWithAny(all), l.concurrentWithAny(fresh)
	for at, c := range l.Changes {
		wasCrossed := hasRival[at] && (!earlier.Holds(c.Hash()) || hasFreshRival[at])
		isVoided := !l.gives[at] && earlier.Holds(c.Hash()) && earlier.gives[earlier.places[c.Hash()]]
		if c.Signer() != manager || (!wasCrossed && !isVoided) {
			continue
		}
		for _, e := range c.Edits {
			if isIn := l.Has(e.Name); e.Verb == Add && e.Name != manager && ((isIn && wasCrossed) || (!isIn && !l.removedSince(at, e.Name))) {
				names = append(names, e.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// removedSince reports whether a name's last removal followed a change.
func (l *List) removedSince(added int, name string) bool {
	removals := l.did[action{Remove, name}]
	return removals != nil && l.follows(removals[len(removals)-1], added)
}
