package team

import (
	"math"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
)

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

// EditsTo lists how another list differs from this one.
func (l *List) EditsTo(other *List) []Edit {
	edits := other.denials(l.rights())
	for _, name := range other.Others("") {
		present, _ := l.Find(name)
		if m, _ := other.Find(name); !l.Has(name) || m != present {
			edits = append(edits, Edit{Add, m})
		}
		if other.Manages(name) && !l.Manages(name) {
			edits = append(edits, Edit{Appoint, Member{Name: name}})
		}
	}
	if l.Announcements && !other.Announcements {
		edits = append(edits, Edit{Verb: Open})
	}
	return edits
}

// Restoring returns the update that gives this list the people of another.
func (l *List) Restoring(other *List) Update { return Update{undo: l.EditsTo(other)} }

// UpdateOf puts edits into the form in which people give them.
func UpdateOf(edits []Edit) (u Update) {
	for _, e := range edits {
		switch e.Verb {
		case Remove:
			u.Remove = append(u.Remove, e.Name)
		case Demote:
			u.Demote = append(u.Demote, e.Name)
		case Restrict:
			u.Posters = OnlyManagers
		case Add:
			u.Add = append(u.Add, e.Member)
		case Appoint:
			u.Appoint = append(u.Appoint, e.Name)
		case Open:
			u.Posters = AllMembers
		}
	}
	return u
}

// WithLatestPhone returns what the list would be if a phone's serial were above those of its name's earlier ones. Serials start again when
// every enroller is disowned, and only the phone itself knows that it came last.
func (l *List) WithLatestPhone(phone *card.Card) *List {
	isOwn := func(c *Change) bool { return c.Signer() == phone.Name && c.Card.Key == phone.Key }
	first := slices.IndexFunc(l.Changes, isOwn)
	outranks := func(c *Change) bool {
		return c.Signer() == phone.Name && !isOwn(c) && c.Serial >= l.Changes[first].Serial
	}
	if first < 0 || !slices.ContainsFunc(l.Changes, outranks) {
		return l
	}
	changes := slices.Clone(l.Changes)
	for i, c := range changes {
		if isOwn(c) {
			raised := *c // it keeps its hash
			raised.Serial, changes[i] = math.MaxUint64, &raised
		}
	}
	return Merge(l.ID, changes...)
}

// PlainRemovals picks the changes that only take rights away by name, and of which none of the others gives anything back.
// Those of a restatement are not among them.
func PlainRemovals(changes []*Change) (removals []*Change) {
	given := make(map[string]bool)
	for _, c := range changes {
		for _, e := range c.Edits {
			given[e.Name] = given[e.Name] || e.Verb >= Add
		}
	}
	repeated := repeatedRemovals(changes)
	for _, c := range changes {
		if !repeated[c.Hash()] && c.Cutoff == 0 && c.Takes() && !slices.ContainsFunc(c.Edits, func(e Edit) bool { return given[e.Name] }) {
			removals = append(removals, c)
		}
	}
	return removals
}
