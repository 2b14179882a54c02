package team

import (
	"cmp"
	"math/big"
	"slices"
	"strconv"
)

// A long history is cut in two steps, so that nobody has to be believed for it.
//
// First a manager signs a restatement: an ordinary change that adds every member again. Many changes later, when all that crossed it has
// come, a manager signs a cut that names it. From then on a merge leaves out what does not follow that restatement, but for the frame:
// the changes that say who manages and who posts, and those that link them. What is left goes by the ordinary rule. So a restatement
// counts only if its signer was in office, and any device that is shown her dismissal finds that out.

const (
	// restated is the name whose demotion marks a restatement. Its display name is the generation, which starts at 1.
	restated = "all-members-are-listed-again"
	// A cut list's version is above that of any other. It has the generation, the number of changes and a shorter hash.
	firstCutVersion = (maxChanges + 1) << 40
	mostGenerations = 1500
)

// IsCutVersion reports whether a version is that of a list whose history has been cut.
func IsCutVersion(version uint64) bool { return version >= firstCutVersion }

func cutVersion(generation, changes int, hash uint64) uint64 {
	return firstCutVersion + (uint64(generation)<<37 | uint64(changes)<<24 | hash>>40)
}

// generation is zero for a change that is no restatement.
func (c *Change) generation() int {
	if len(c.Edits) == 0 || c.Edits[0].Verb != Demote || c.Edits[0].Name != restated {
		return 0
	}
	generation, _ := strconv.Atoi(c.Edits[0].DisplayName)
	return min(max(generation, 0), mostGenerations)
}

func (c *Change) restates() bool { return c.generation() > 0 }

func cutAt(restatement *Change) action { return mention("cut-", restatement) }

// restatements lists them from the highest generation down.
func (l *List) restatements() []int {
	found := slices.DeleteFunc(slices.Clone(l.did[action{Demote, restated}]), func(at int) bool { return !l.Changes[at].restates() })
	slices.SortFunc(found, func(a, b int) int {
		first, second := l.Changes[a], l.Changes[b]
		return cmp.Or(cmp.Compare(second.generation(), first.generation()), compareHashes(first.Hash(), second.Hash()))
	})
	return found
}

// cut is for changes that have only been placed. It returns nil if no cut counts.
func (l *List) cut() *List {
	bases := slices.DeleteFunc(l.restatements(), func(at int) bool { return l.did[cutAt(l.Changes[at])] == nil })
	if len(bases) == 0 {
		return nil
	}
	frame := l.frame(func(at int) bool { return l.Changes[at].restates() || l.governs(at) })
	offices := l.part(nil, frame)
	for _, at := range bases {
		if offices.counts(l.Changes[at]) {
			return l.from(at)
		}
	}
	return nil
}

// from returns what is left by a cut at a restatement, or nil if that gives nothing.
func (l *List) from(base int) *List {
	restatement := l.Changes[base]
	frame := l.frame(func(at int) bool { return !l.follows(at, base) && l.governs(at) })
	for _, parent := range l.parents[base] {
		frame[parent] = true
	}
	for at, c := range l.Changes {
		frame[at] = frame[at] || l.follows(at, base) || c.isByNextPhone(restatement)
	}
	left := l.part(restatement, frame)
	if !left.counts(restatement) {
		return nil
	}
	return left
}

// part merges the marked changes.
func (l *List) part(base *Change, marked []bool) *List {
	part := placed(l.ID, base, l.picked(marked), 1).finished()
	l.steps += part.mergeSteps
	return part
}

func (l *List) picked(marked []bool) (changes []*Change) {
	for at, c := range l.Changes {
		if marked[at] {
			changes = append(changes, c)
		}
	}
	return changes
}

func (l *List) counts(c *Change) bool { return l.Holds(c.Hash()) && l.gives[l.places[c.Hash()]] }

// governs reports whether a change says who manages or who posts. The removal of someone who was appointed only later does not.
func (l *List) governs(at int) bool {
	return slices.ContainsFunc(l.Changes[at].Edits, func(e Edit) bool {
		if e.Verb > Demote {
			return e.Verb != Add
		}
		return e.Name == l.Founder || slices.ContainsFunc(l.did[action{Appoint, e.Name}], func(by int) bool { return l.isSpent() || l.follows(at, by) })
	})
}

// frame marks some changes, and enough others to show which of those follows which.
func (l *List) frame(picks func(at int) bool) []bool {
	marked := make([]bool, len(l.Changes))
	var picked, unlinked big.Int
	for at := range l.Changes {
		if !picks(at) {
			continue
		}
		for unlinked.And(&picked, &l.ancestors[at]); unlinked.Sign() != 0 && !l.isSpent(); {
			earlier := unlinked.BitLen() - 1
			for step := at; step != earlier; step = l.parentTowards(step, earlier) {
				marked[step] = true
			}
			unlinked.AndNot(&unlinked, &l.ancestors[earlier])
			l.steps += len(unlinked.Bits())
		}
		marked[at] = true
		picked.SetBit(&picked, at, 1)
	}
	return marked
}

// parentTowards goes by the order in which a change names its parents, so that it makes the same choice after a cut.
func (l *List) parentTowards(at, earlier int) int {
	if _, direct := slices.BinarySearch(l.parents[at], earlier); direct {
		return earlier
	}
	for _, hash := range l.Changes[at].Parents {
		l.steps++
		if parent, held := l.places[hash]; held && l.follows(parent, earlier) {
			return parent
		}
	}
	return earlier
}

// isNamedByBase reports whether the restatement at which the history is cut has a change as a parent.
func (l *List) isNamedByBase(at int) bool {
	_, named := slices.BinarySearch(l.parents[l.places[l.base.Hash()]], at)
	return named
}

// isLate reports whether a cut has passed a change by. It then gives nothing, since it may have been withheld.
func (l *List) isLate(at int) bool {
	return l.base != nil && !l.follows(at, l.places[l.base.Hash()]) && !l.isNamedByBase(at) && !l.Changes[at].isByNextPhone(l.base)
}

// landmarks returns the changes that a new one names beside the heads, so that it needs no others to show that it follows them.
// It is planned behind some others.
func (l *List) landmarks(c *Change, planned []*Change) (parents []*Change) {
	if l.steps = 0; c.restates() {
		return append(l.picked(l.frame(l.governs)), planned...)
	}
	if all := l.restatements(); len(all) > 0 && !slices.ContainsFunc(planned, (*Change).restates) {
		parents = append(parents, l.Changes[all[0]])
	}
	// A farewell comes alone, perhaps to a list that lacks the latest restatement. Its cut would drop one that did not name it.
	if l.base != nil && c.Takes() {
		parents = append(parents, l.base)
	}
	if !l.Dismisses(c) && !slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb > Demote && e.Verb != Add }) {
		return parents
	}
	var followed big.Int
	for at, earlier := range slices.Backward(l.Changes) {
		if followed.Bit(at) == 0 && l.governs(at) {
			followed.Or(&followed, &l.ancestors[at])
			parents = append(parents, earlier)
		}
	}
	return parents
}

// upkeep returns the edits of the changes that take a long history a step towards its next cut, if one is due.
func (l *List) upkeep(hastened bool) [][]Edit {
	const (
		cutFrom  = 1.0 / 2  // of the bounds
		crossing = 1.0 / 16 // so much comes between a restatement and its cut
	)
	if l.fullness() <= cutFrom && !hastened {
		return nil
	}
	generation := 1
	if all := slices.DeleteFunc(l.restatements(), func(at int) bool { return !l.gives[at] }); len(all) > 0 {
		latest := l.Changes[all[0]]
		since := slices.DeleteFunc(slices.Clone(l.Changes[all[0]+1:]), func(c *Change) bool { return !l.follows(l.places[c.Hash()], all[0]) })
		if fullness(since) < crossing && !hastened {
			return nil
		}
		l.steps = 0
		isCrossed := slices.Contains(l.concurrentWithAny(all[:1]), true)
		if left := l.from(all[0]); latest != l.base && !isCrossed && left != nil && left.EditsTo(l) == nil {
			return [][]Edit{{cutAt(latest).edit()}}
		}
		generation += latest.generation()
	}
	if generation > mostGenerations || l.fullness() > fullest {
		return nil
	}
	return l.restatement(generation)
}

// restatement first removes again those who are out, and whom a change that outlasts the cut has added. The rest of those who are
// out get a change too, which the next cut drops. Without it, a manager could not tell one of them who comes with an old list that she is out.
func (l *List) restatement(generation int) [][]Edit {
	l.steps = 0
	var given []Edit
	for _, c := range append(l.picked(l.frame(l.governs)), l.Heads()...) {
		given = append(given, c.Edits...)
	}
	everyone := append([]Edit{{Demote, Member{restated, strconv.Itoa(generation)}}}, seeing(l.seen())...)
	for _, m := range l.Members {
		everyone = append(everyone, Edit{Add, m})
	}
	lasting := slices.DeleteFunc(l.denials(given), func(e Edit) bool { return e.Verb != Remove })
	return [][]Edit{l.latestOut(lasting), lasting, everyone}
}

// latestOut returns the latest removals of plain members that still stand, but for some.
func (l *List) latestOut(but []Edit) (removals []Edit) {
	named := make(map[string]bool)
	for _, e := range but {
		named[e.Name] = true
	}
	for _, c := range slices.Backward(l.Changes) {
		for _, e := range c.Edits {
			if len(removals) < maxListed && !named[e.Name] && l.did[action{Add, e.Name}] != nil && !l.Has(e.Name) && !l.hasAppointed(e.Name) {
				removals = append(removals, Edit{Remove, Member{Name: e.Name}})
			}
			named[e.Name] = true
		}
	}
	return removals
}

// repeatedRemovals finds the changes by which restatements have removed people again. No user chose those.
func repeatedRemovals(changes []*Change) map[Hash]bool {
	restatementAfter, repeated := make(map[Hash]*Change), make(map[Hash]bool)
	for _, c := range changes {
		if c.restates() {
			for _, parent := range c.Parents {
				restatementAfter[parent] = c
			}
		}
	}
	for _, c := range changes {
		if r := restatementAfter[c.Hash()]; r != nil && r.Made == c.Made && r.Signer() == c.Signer() && !c.Gives() {
			repeated[c.Hash()] = true
		}
	}
	return repeated
}
