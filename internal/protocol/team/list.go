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
//   - A right is held only through a change that gave it after seeing every change that took it away.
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

	places    map[Hash]int
	ancestors []big.Int         // for each change, a bit for itself and for each that it follows
	whole     []bool            // for each change, whether the list has all that it follows
	did       map[action][]int  // the changes that have an edit
	cutoffs   []int             // the changes that have a cutoff
	firsts    []int             // the changes that name a new team's members
	namedBy   map[string]string // who gave each member her display name
	gives     []bool            // whether what each change gives counts
	size      int
}

type action struct {
	verb Verb
	name string
}

// founding stands for a change before all others, which made the founder a manager and let every member post.
const founding = -1

// Merge applies the rule. It leaves out changes by anyone who was never made a manager.
func Merge(id ID, changes ...*Change) *List {
	l := &List{Ref: Ref{ID: id}, places: make(map[Hash]int), did: make(map[action][]int), namedBy: make(map[string]string)}
	byHash, digest := byManagers(id.Founder, changes), sha256.New()
	for _, hash := range slices.SortedFunc(maps.Keys(byHash), func(a, b Hash) int { return bytes.Compare(a[:], b[:]) }) {
		l.place(byHash[hash], byHash)
		digest.Write(hash[:])
	}
	if len(l.Changes) > 0 {
		const hashBits = 40 // so that a version fits a number of JavaScript
		l.Version = uint64(len(l.Changes))<<hashBits | binary.BigEndian.Uint64(digest.Sum(nil))>>(64-hashBits)
	}
	listed := make(map[string]string) // with their display names
	managers := map[string]bool{id.Founder: l.sawAll(founding, l.dismissals(id.Founder))}
	if !managers[id.Founder] && l.did[action{Remove, id.Founder}] == nil {
		listed[id.Founder] = ""
	}
	spares := make(map[int]int)
	for _, cutoff := range l.cutoffs {
		spares[cutoff] = l.firstListOf(cutoff)
	}
	for at, c := range l.Changes {
		l.gives = append(l.gives, l.inOffice(at))
		against := slices.DeleteFunc(slices.Clone(l.cutoffs), func(by int) bool { return !l.cancels(by, at) })
		for _, e := range c.Edits {
			cancelled := slices.ContainsFunc(against, func(by int) bool { return !slices.Contains(l.did[action{Add, e.Name}], spares[by]) })
			switch {
			case !l.gives[at]:
			case e.Verb == Add && !cancelled && l.sawAll(at, l.did[action{Remove, e.Name}]):
				if len(against) == 0 || l.namedBy[e.Name] == "" { // a cutoff spares her place, and not her old display name
					listed[e.Name], l.namedBy[e.Name] = e.DisplayName, c.Signer()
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
	return l
}

// byManagers picks the changes whose signers go back to the founder by appointments.
func byManagers(founder string, changes []*Change) map[Hash]*Change {
	picked, bySigner := make(map[Hash]*Change), make(map[string][]*Change)
	for _, c := range changes {
		bySigner[c.Signer()] = append(bySigner[c.Signer()], c)
	}
	for queue := []string{founder}; len(queue) > 0; queue = queue[1:] {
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
	wholeParents := 0
	for _, hash := range c.Parents {
		if parent := byHash[hash]; parent != nil {
			at := l.place(parent, byHash)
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
	l.size += c.size
	for _, e := range c.Edits {
		l.did[action{e.Verb, e.Name}] = append(l.did[action{e.Verb, e.Name}], at)
	}
	if c.Cutoff > 0 {
		l.cutoffs = append(l.cutoffs, at)
	}
	if l.isFirstList(c) {
		l.firsts = append(l.firsts, at)
	}
	return at
}

// follows reports whether a change is another, or was made after it.
func (l *List) follows(later, earlier int) bool {
	return l.ancestors[later].Bit(earlier) == 1
}

// saw reports whether a change's signer surely had another. To follow it is not enough, since a
// manager can withhold a change, and send one that names it as a parent.
func (l *List) saw(later, earlier int) bool {
	if c := l.Changes[later]; c.Gapped && later != earlier {
		return slices.Contains(c.Parents, l.Changes[earlier].Hash())
	}
	return l.follows(later, earlier)
}

func (l *List) concurrent(a, b int) bool { return !l.follows(a, b) && !l.follows(b, a) }

func (l *List) sawAll(later int, earlier []int) bool {
	return !slices.ContainsFunc(earlier, func(at int) bool { return later == founding || !l.saw(later, at) })
}

func (l *List) cancels(by, at int) bool {
	return !l.saw(by, at) && !l.follows(at, by) && l.Changes[by].overrules(l.Changes[at])
}

// firstListOf finds the change that names the members, if a cutoff's signer had no other list. Otherwise it returns -1. The cutoff
// spares them even if that change gives nothing, or a dismissed founder's new phone would empty the team by setting it again.
func (l *List) firstListOf(cutoff int) int {
	c, found := l.Changes[cutoff], -1
	for _, at := range l.firsts {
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
	against := slices.DeleteFunc(l.dismissals(signer), func(dismissal int) bool { return l.saw(dismissal, at) })
	stands := func(appointment int) bool {
		return appointment < at && l.gives[appointment] && l.follows(at, appointment) && l.sawAll(appointment, against)
	}
	return (signer == l.Founder && len(against) == 0) || slices.ContainsFunc(l.did[action{Appoint, signer}], stands)
}

// With returns the list that more changes make of this one.
func (l *List) With(changes ...*Change) *List {
	return Merge(l.ID, slices.Concat(changes, l.Changes)...)
}

// Holds reports whether the list has a change.
func (l *List) Holds(hash Hash) bool {
	_, held := l.places[hash]
	return held
}

// Precedes reports whether the list has all of a change's parents.
func (l *List) Precedes(c *Change) bool {
	return !slices.ContainsFunc(c.Parents, func(parent Hash) bool { return !l.Holds(parent) })
}

// Fits reports whether the list's changes can travel as one batch.
func (l *List) Fits() bool { return len(l.Changes) <= maxChanges && l.size <= maxSize }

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

// Farewell returns the changes that show someone that she is out. They give nothing, so she learns of nobody new.
func (l *List) Farewell(name string) (changes []*Change) {
	reasons := slices.Clone(l.did[action{Remove, name}])
	for _, added := range slices.Concat(l.did[action{Add, name}], l.did[action{Appoint, name}]) {
		if !l.sawAll(added, l.did[action{Remove, name}]) {
			continue
		}
		for at := range l.Changes {
			if l.concurrent(at, added) {
				reasons = append(reasons, at)
			}
		}
	}
	slices.Sort(reasons)
	for _, at := range slices.Compact(reasons) {
		if !l.Changes[at].Gives() {
			changes = append(changes, l.Changes[at])
		}
	}
	return changes
}

// AppointmentsBefore returns the changes that made managers while a removed member was still in the team.
func (l *List) AppointmentsBefore(name string) (changes []*Change) {
	removals := l.did[action{Remove, name}]
	for at, c := range l.Changes {
		before := removals != nil && !slices.ContainsFunc(removals, func(removal int) bool { return !l.follows(removal, at) })
		if before && slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb == Appoint }) {
			changes = append(changes, c)
		}
	}
	return changes
}

func (l *List) removedSince(added int, name string) bool {
	return slices.ContainsFunc(l.did[action{Remove, name}], func(at int) bool { return l.follows(at, added) })
}

// Overlooked names those whom a manager added while another change was being made, if an earlier list did
// not have both. That change's signer did not know of them, so it was not sent to them.
func (l *List) Overlooked(manager string, earlier *List) (names []string) {
	var all, fresh []int
	for at, c := range l.Changes {
		all = append(all, at)
		if !earlier.Holds(c.Hash()) {
			fresh = append(fresh, at)
		}
	}
	for at, c := range l.Changes {
		rivals := all
		if earlier.Holds(c.Hash()) {
			rivals = fresh
		}
		if c.Signer() != manager || !slices.ContainsFunc(rivals, func(rival int) bool { return l.concurrent(at, rival) }) {
			continue
		}
		for _, e := range c.Edits {
			if e.Verb == Add && e.Name != manager && (l.Has(e.Name) || !l.removedSince(at, e.Name)) {
				names = append(names, e.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
