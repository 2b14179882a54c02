package team

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/big"
	"slices"
	"strings"
)

// A List is what a set of changes makes of a team. It depends on the set alone, so devices that have the
// same changes agree, in whatever order those came. The rule is:
//
//   - What a manager, past or present, has taken away always counts.
//   - A right is held only through a change that gave it after seeing every change that took it away. But
//     managers who decline different removals of one member need not have seen each other's.
//   - What a manager gave counts only if whoever dismissed her had seen it.
//
// So changes that are made at the same time bring nobody back. Package testkit/model/teams checks that.
type List struct {
	// Ref has a version that rises with the number of changes, and tells sets of one size apart by a hash.
	Ref
	Changes       []*Change // parents first
	Members       []Member  // in order of name; the founder may be a manager without being listed
	Managers      []string  // in order
	Announcements bool      // only managers post

	base      *Change // the restatement at which the history is cut, or nil
	places    map[Hash]int
	ancestors []big.Int         // for each change, a bit for itself and for each that it follows
	parents   [][]int           // for each change, those of its parents that the list has, in order
	whole     []bool            // for each change, whether the list has all that it follows
	did       map[action][]int  // the changes that have an edit
	cutoffs   []int             // the changes that have a cutoff
	firsts    []int             // the changes that name a new team's members
	namedBy   map[string]string // who gave each member her display name
	gives     []bool            // whether what each change gives counts
	dealtWith *account          // nil until it is needed
	cutAway   *account          // the same; see wasCut

	steps      int // how often two changes have been compared
	mergeSteps int // those of the merge itself
	unfinished bool
	scratch    []int // for inOffice
}

type action struct {
	verb Verb
	name string
}

// founding stands for a change before all others, which made the founder a manager and let every member post.
const founding = -1

// Merge applies the rule. It leaves out changes by anyone who was never made a manager. It stops at the bounds, so
// whoever merges what others have sent must ask whether the result Fits.
func Merge(id ID, changes ...*Change) *List {
	if !slices.ContainsFunc(changes, (*Change).restates) {
		return placed(id, nil, changes, 1).finished()
	}
	all := placed(id, nil, changes, 2) // a history from before a cut may meet one from after it
	if left := all.cut(); left != nil && !all.isSpent() {
		left.mergeSteps = all.steps
		return left
	}
	return all.finished()
}

// placed puts changes in order, if they are within so many times the bounds.
func placed(id ID, base *Change, changes []*Change, times int) *List {
	l := &List{Ref: Ref{ID: id}, base: base, places: make(map[Hash]int), did: make(map[action][]int), namedBy: make(map[string]string)}
	byHash := byManagers(changes, l.hasAppointed)
	if l.unfinished = !withinBounds(byHash, 1); l.unfinished && !withinBounds(byHash, times) {
		return l
	}
	for _, hash := range slices.SortedFunc(maps.Keys(byHash), compareHashes) {
		l.place(byHash[hash], byHash)
	}
	if base != nil && l.Holds(base.Hash()) { // what its parents follow is not missed
		for at, c := range l.Changes {
			isMissed := func(parent Hash) bool { return !l.Holds(parent) && !(l.isSinceCut(c.Hash()) && l.wasCut(parent)) }
			hasAll := !slices.ContainsFunc(c.Parents, isMissed) && !slices.ContainsFunc(l.parents[at], func(parent int) bool { return !l.whole[parent] })
			l.whole[at] = hasAll || l.isNamedByBase(at)
		}
	}
	return l
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// finished gives placed changes their version and their list.
func (l *List) finished() *List {
	if l.unfinished || !l.giveRights() {
		return &List{Ref: Ref{ID: l.ID}, unfinished: true, mergeSteps: l.steps}
	}
	digest := sha256.New()
	for _, hash := range slices.SortedFunc(maps.Keys(l.places), compareHashes) {
		digest.Write(hash[:])
	}
	const hashBits = 40 // so that a version fits a number of JavaScript
	switch sum := binary.BigEndian.Uint64(digest.Sum(nil)); {
	case l.base != nil:
		l.Version = cutVersion(l.base.generation(), len(l.Changes), sum)
	case len(l.Changes) > 0:
		l.Version = uint64(len(l.Changes))<<hashBits | sum>>(64-hashBits)
	}
	l.mergeSteps = l.steps
	return l
}

// giveRights works out the members, the managers and who posts. It reports false if that takes too many steps.
func (l *List) giveRights() bool {
	listed := make(map[string]string) // with their display names
	managers := map[string]bool{l.Founder: l.sawAll(founding, l.dismissals(l.Founder))}
	if !managers[l.Founder] && l.did[action{Remove, l.Founder}] == nil {
		listed[l.Founder] = ""
	}
	spares, namedAt := make(map[int]int), make(map[string]int)
	for _, cutoff := range l.cutoffs {
		spares[cutoff] = l.firstListOf(cutoff)
	}
	for at := range l.Changes {
		if l.isSpent() {
			return false
		}
		l.gives = append(l.gives, !l.isLate(at) && l.inOffice(at))
	}
	for at, c := range l.Changes {
		if !l.gives[at] || !c.Gives() {
			continue
		}
		against, restates := slices.DeleteFunc(slices.Clone(l.cutoffs), func(by int) bool { return !l.cancels(by, at) }), c.restates()
		overturns := c.overturns()
		for _, e := range c.Edits {
			leavesOut := func(by int) bool { return !l.does(spares[by], action{Add, e.Name}) }
			switch {
			case l.isSpent():
				return false
			case e.Verb == Add && !slices.ContainsFunc(against, leavesOut) && (l.sawAll(at, l.against(e)) || (overturns && l.outlasts(at, e))):
				// A cutoff spares her place, and not her old display name. A restatement replaces only a display name that it has seen.
				if l.namedBy[e.Name] == "" || (len(against) == 0 && (!restates || l.follows(at, namedAt[e.Name]))) {
					listed[e.Name], l.namedBy[e.Name], namedAt[e.Name] = e.DisplayName, c.Signer(), at
				}
			case e.Verb == Appoint && l.sawAll(at, l.did[action{Remove, e.Name}]):
				displayName := listed[e.Name] // she is a member, whatever became of the edit that added her
				listed[e.Name] = displayName
				managers[e.Name] = managers[e.Name] || l.sawAll(at, l.did[action{Demote, e.Name}])
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		l.Members = append(l.Members, Member{name, listed[name]})
	}
	maps.DeleteFunc(managers, func(_ string, is bool) bool { return !is })
	l.Managers = slices.Sorted(maps.Keys(managers))
	restrictions := l.did[action{verb: Restrict}]
	opens := func(at int) bool { return l.gives[at] && l.sawAll(at, restrictions) }
	l.Announcements = restrictions != nil && !slices.ContainsFunc(l.did[action{verb: Open}], opens)
	return !l.isSpent()
}

func (l *List) isSpent() bool { return l.steps > maxSteps }

// Unknown returns, once each, those of some changes that the list lacks and that a merge would not leave out. It is
// far cheaper than a merge, or than a check of their signatures. It returns none if they are past the bounds.
func (l *List) Unknown(changes []*Change) (fresh []*Change) {
	changes = slices.DeleteFunc(slices.Clone(changes), func(c *Change) bool { return l.Holds(c.Hash()) })
	picked := byManagers(changes, l.hasAppointed)
	if !withinBounds(picked, 1) {
		return nil
	}
	for _, c := range changes {
		if picked[c.Hash()] != nil {
			delete(picked, c.Hash())
			fresh = append(fresh, c)
		}
	}
	return fresh
}

func (l *List) hasAppointed(name string) bool {
	return name == l.Founder || l.did[action{Appoint, name}] != nil
}

// byManagers picks the changes whose signers go back to a known manager by appointments.
func byManagers(changes []*Change, isKnown func(name string) bool) map[Hash]*Change {
	picked, bySigner := make(map[Hash]*Change), make(map[string][]*Change)
	var queue []string
	for _, c := range changes {
		if isKnown(c.Signer()) {
			queue = append(queue, c.Signer())
		}
		bySigner[c.Signer()] = append(bySigner[c.Signer()], c)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, c := range bySigner[queue[0]] {
			picked[c.Hash()] = c
			for _, e := range c.Edits {
				if e.Verb == Appoint {
					queue = append(queue, e.Name)
				}
			}
		}
		delete(bySigner, queue[0])
	}
	return picked
}

// place puts a change into the list after its parents, and returns where it is.
func (l *List) place(c *Change, byHash map[Hash]*Change) int {
	if at, placed := l.places[c.Hash()]; placed {
		return at
	}
	var ancestors big.Int
	var parents []int
	wholeParents := 0
	for _, hash := range c.Parents {
		if parent := byHash[hash]; parent != nil {
			at := l.place(parent, byHash)
			parents = append(parents, at)
			ancestors.Or(&ancestors, &l.ancestors[at])
			if l.whole[at] {
				wholeParents++
			}
		}
	}
	at := len(l.Changes)
	l.places[c.Hash()], l.Changes = at, append(l.Changes, c)
	l.ancestors = append(l.ancestors, *ancestors.SetBit(&ancestors, at, 1))
	l.whole = append(l.whole, wholeParents == len(c.Parents))
	slices.Sort(parents)
	l.parents = append(l.parents, parents)
	for _, e := range c.Edits {
		if did := l.did[action{e.Verb, e.Name}]; did == nil || did[len(did)-1] != at {
			l.did[action{e.Verb, e.Name}] = append(did, at)
		}
	}
	if c.Cutoff > 0 {
		l.cutoffs = append(l.cutoffs, at)
	}
	if l.isFirstList(c) {
		l.firsts = append(l.firsts, at)
	}
	return at
}

// does reports whether a change has an edit.
func (l *List) does(at int, a action) bool {
	l.steps++
	_, found := slices.BinarySearch(l.did[a], at)
	return found
}

// follows reports whether a change is another, or was made after it.
func (l *List) follows(later, earlier int) bool {
	l.steps++
	return l.ancestors[later].Bit(earlier) == 1
}

// saw reports whether a change's signer surely had another. To follow it is not enough, since a
// manager can withhold a change, and send one that names it as a parent.
func (l *List) saw(later, earlier int) bool {
	seen := l.follows(later, earlier)
	if seen && later != earlier && l.Changes[later].Gapped {
		_, seen = slices.BinarySearch(l.parents[later], earlier)
	}
	return seen
}

// sawAll begins with the last, which in a true history is the one that was not seen if any was not.
func (l *List) sawAll(later int, earlier []int) bool {
	for _, at := range slices.Backward(earlier) {
		if later == founding || !l.saw(later, at) {
			return false
		}
	}
	return true
}

func (l *List) cancels(by, at int) bool {
	if l.Changes[at] == l.base && !l.Changes[by].isByNextPhone(l.base) { // it also has those whom a restored manager remembers
		return false
	}
	return !l.saw(by, at) && !l.follows(at, by) && l.Changes[by].overrules(l.Changes[at])
}

// firstListOf finds the change that names the members, if a cutoff's signer had no other list. Otherwise it returns -1. The cutoff
// spares them even if that change gives nothing, or a dismissed founder's new phone would empty the team by setting it again.
func (l *List) firstListOf(cutoff int) int {
	c, found := l.Changes[cutoff], -1
	for _, at := range l.firsts {
		if l.steps++; l.isSpent() {
			break
		}
		first := l.Changes[at]
		// The cutoff comes after the list if she found out only then that she had been restored.
		adjoins := first.Parents[0] == c.Hash() || slices.Equal(c.Parents, []Hash{first.Hash()})
		showsBackdating := func(dismissal int) bool { return l.follows(dismissal, cutoff) && !l.saw(dismissal, at) }
		switch {
		case !adjoins || first.Card.Key != c.Card.Key:
		case found >= 0 || slices.ContainsFunc(l.dismissals(c.Signer()), showsBackdating): // it is forged, to bring someone back
			return -1
		default:
			found = at
		}
	}
	return found
}

// isFirstList reports whether a change follows only the cutoff with which its signer began a team.
func (l *List) isFirstList(c *Change) bool {
	if len(c.Parents) != 1 || !l.Holds(c.Parents[0]) {
		return false
	}
	first := l.Changes[l.places[c.Parents[0]]]
	return len(first.Parents) == 0 && len(first.Edits) == 0 && first.Card.Key == c.Card.Key
}

func (l *List) dismissals(name string) []int {
	return slices.Concat(l.did[action{Remove, name}], l.did[action{Demote, name}])
}

// inOffice reports whether a change follows an appointment of its signer, such that each of her dismissals
// came either before that appointment or after the change.
func (l *List) inOffice(at int) bool {
	signer := l.Changes[at].Signer()
	l.scratch = append(append(l.scratch[:0], l.did[action{Remove, signer}]...), l.did[action{Demote, signer}]...)
	against := slices.DeleteFunc(l.scratch, func(dismissal int) bool { return l.saw(dismissal, at) })
	stands := func(appointment int) bool {
		return appointment < at && !l.isSpent() && l.gives[appointment] && l.follows(at, appointment) && l.sawAll(appointment, against)
	}
	return (signer == l.Founder && len(against) == 0) || slices.ContainsFunc(l.did[action{Appoint, signer}], stands)
}

// With returns the list that more changes make of this one.
func (l *List) With(changes ...*Change) *List {
	if len(changes) == 0 {
		return l
	}
	return Merge(l.ID, slices.Concat(changes, l.Changes)...)
}

// Holds reports whether the list has a change.
func (l *List) Holds(hash Hash) bool {
	_, held := l.places[hash]
	return held
}

// Change returns one that the list has, or nil.
func (l *List) Change(hash Hash) *Change {
	if at, held := l.places[hash]; held {
		return l.Changes[at]
	}
	return nil
}

// Precedes reports whether the list has all that a change's signer had seen.
func (l *List) Precedes(c *Change) bool {
	return !slices.ContainsFunc(c.Parents, func(parent Hash) bool { return !l.leadsUpTo(parent, c) })
}

func (l *List) leadsUpTo(parent Hash, c *Change) bool {
	at, held := l.places[parent]
	// A phone of release 3.0.0 may still hold what the cut has dropped, and names that too.
	return (held && (l.whole[at] || c.Gapped)) || (l.wasCut(parent) && slices.ContainsFunc(c.Parents, l.isSinceCut))
}

// Lacked returns a parent of one of some new changes that is not among them, if the list lacks it or what it follows. Otherwise it returns nil.
func (l *List) Lacked(changes []*Change) *Hash {
	given := make(map[Hash]bool)
	for _, c := range changes {
		given[c.Hash()] = !l.Holds(c.Hash())
	}
	for _, c := range changes {
		for _, parent := range c.Parents {
			if given[c.Hash()] && !given[parent] && !l.leadsUpTo(parent, c) {
				return &parent
			}
		}
	}
	return nil
}

// Beyond returns the changes that another list lacks, parents first.
func (l *List) Beyond(other *List) (changes []*Change) {
	for _, c := range l.Changes {
		if !other.Holds(c.Hash()) {
			changes = append(changes, c)
		}
	}
	return changes
}

// Dismisses reports whether a change removes or demotes someone who has ever been a manager on this list.
func (l *List) Dismisses(c *Change) bool {
	return slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb <= Demote && l.hasAppointed(e.Name) })
}

// Heads returns the changes that no other follows.
func (l *List) Heads() []*Change {
	followed := make(map[Hash]bool)
	for _, c := range l.Changes {
		for _, parent := range c.Parents {
			followed[parent] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(l.Changes), func(c *Change) bool { return followed[c.Hash()] })
}

// Find returns a listed member.
func (l *List) Find(name string) (Member, bool) {
	at, found := slices.BinarySearchFunc(l.Members, name, func(m Member, name string) int { return strings.Compare(m.Name, name) })
	if !found {
		return Member{Name: name}, false
	}
	return l.Members[at], true
}

// NamedBy is the manager who gave a member her display name.
func (l *List) NamedBy(name string) string { return l.namedBy[name] }

// AddedBy is the manager who last brought someone into the team.
func (l *List) AddedBy(name string) string {
	for _, at := range l.did[action{Add, name}] {
		if l.gives[at] && l.sawAll(at, l.did[action{Remove, name}]) {
			return l.Changes[at].Signer()
		}
	}
	return l.Founder
}

// Manages reports whether a name is a manager's.
func (l *List) Manages(name string) bool { return slices.Contains(l.Managers, name) }

// Has reports whether a name is a member's or a manager's.
func (l *List) Has(name string) bool {
	_, listed := l.Find(name)
	return listed || l.Manages(name)
}

// Others lists the managers and then the members, but for one.
func (l *List) Others(but string) []string {
	names := slices.Clone(l.Managers)
	for _, m := range l.Members {
		if !l.Manages(m.Name) {
			names = append(names, m.Name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == but })
}
