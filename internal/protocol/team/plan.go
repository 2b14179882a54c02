package team

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// Posters says who may post to a team.
type Posters uint8

const (
	SamePosters  Posters = iota // as before; in a new team, all members
	AllMembers                  // the team is for conversation
	OnlyManagers                // the team is for announcements
)

// An Update is what a manager asks for. What is so already is passed over, unless she takes it away by name: another
// manager may just have given it back, and only a signed change wins over that.
type Update struct {
	Add     []Member // one who is a member keeps her display name, unless another is given
	Replace bool     // Add has all the members and their display names; the managers stay too
	Remove  []string
	Appoint []string // as managers, which adds them if need be
	Demote  []string // they stay as members
	Posters Posters

	undo     []Edit // made even if they change nothing yet
	declined []Edit // these go with what it gives; see Overturning
	after    []Hash // further parents, which a cut has dropped
	hastened bool
}

// Hastened returns an update that also takes the history a step towards its next cut, however short it is. Searches and random
// tests use it, since a true cut takes megabytes of changes.
func Hastened(u Update) Update {
	u.hastened = true
	return u
}

// Added returns the names in Add.
func (u Update) Added() (names []string) {
	for _, m := range u.Add {
		names = append(names, m.Name)
	}
	return names
}

// Tidy puts members as people give them into a list's form, or says what is wrong with them.
func Tidy(given []Member) ([]Member, error) {
	members := slices.Clone(given)
	for i, m := range members {
		if err := roster.CheckName(m.Name); err != nil {
			return nil, err
		}
		members[i].DisplayName = DisplayName(m.DisplayName)
		if len(members[i].DisplayName) > MaxDisplayName {
			return nil, fmt.Errorf("the display name of %s is longer than %d bytes: shorten it", m.Name, MaxDisplayName)
		}
	}
	slices.SortStableFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	members = slices.CompactFunc(members, func(a, b Member) bool { return a.Name == b.Name })
	if len(members) > MaxMembers {
		return nil, fmt.Errorf("a team may have %d members, and this has %d: split it", MaxMembers, len(members))
	}
	return members, nil
}

// Plan returns the unsigned changes by which a manager makes an update, or says what is wrong with it.
// A cutoff of zero is none.
func (l *List) Plan(u Update, manager *card.Card, now, cutoff uint64) ([]*Change, error) {
	edits, err := l.edits(u)
	if err != nil {
		return nil, err
	}
	// What is taken has a change of its own, which those who are removed may see. A manager steps down last,
	// or she could appoint no successor.
	var taken, given, resigned []Edit
	for _, e := range edits {
		switch {
		case e.Verb >= Add:
			given = append(given, e)
		case e.Name == manager.Name:
			resigned = append(resigned, e)
		default:
			taken = append(taken, e)
		}
	}
	if given != nil {
		given = slices.Concat(u.declined, given)
	}
	var changes []*Change
	parents, gapped := l.Heads(), slices.Contains(l.whole, false)
	parts := [][]Edit{taken, given, resigned}
	if edits != nil && u.undo == nil && cutoff == 0 { // a list that is being put right must not be restated
		parts = append(l.upkeep(u.hastened), parts...)
	}
	for _, part := range parts {
		if len(part) == 0 && cutoff == 0 {
			continue
		}
		c := &Change{Team: l.ID, Serial: manager.Serial, Made: now, Gapped: gapped, Cutoff: cutoff, Edits: part, Card: manager}
		if gapped { // it names this update's earlier changes too, since a restatement removes again all who are out
			parents = slices.Concat(parents, changes[:max(len(changes)-1, 0)], l.bearingOn(c))
		}
		for _, parent := range parents {
			c.Parents = append(c.Parents, parent.Hash())
		}
		for _, landmark := range l.landmarks(c, changes) {
			if !slices.Contains(parents, landmark) {
				parents, c.Parents = append(parents, landmark), append(c.Parents, landmark.Hash())
			}
		}
		c.Parents = append(c.Parents, u.after...)
		changes, parents, cutoff = append(changes, c), []*Change{c}, 0
	}
	switch next := l.With(changes...); {
	case next.unfinished:
		return nil, errors.New("it has been changed too often: make a team with another name")
	case len(next.Managers) == 0:
		return nil, errors.New("it would have no manager: appoint another first, or end it")
	case given == nil && next.Fits():
	case len(next.Members) > MaxMembers:
		return nil, fmt.Errorf("a team may have %d members, and this would have %d: split it", MaxMembers, len(next.Members))
	case len(next.Managers) > MaxManagers:
		return nil, fmt.Errorf("a team may have %d managers, and this would have %d", MaxManagers, len(next.Managers))
	case next.fullness() > fullest:
		return nil, errors.New("its managers have been changed so often that members can only be removed: make a team with another name")
	}
	return changes, nil
}

// Unseen says, in words, which changes an update would undo that the manager could not see when she chose it from an earlier list.
// That list is empty if she had none.
func (l *List) Unseen(u Update, earlier *List, manager string) (changes []string) {
	edits, _ := l.edits(u) // Plan says what is wrong with it
	repeated := repeatedRemovals(l.Changes)
	isNew := func(at int) bool {
		hash := l.Changes[at].Hash()
		return !earlier.Holds(hash) && (earlier.Changes == nil || !repeated[hash])
	}
	for _, e := range edits {
		switch {
		case e.Verb == Add && !l.Has(e.Name) && (earlier.Has(e.Name) || slices.ContainsFunc(l.against(e), isNew)):
			changes = append(changes, e.Name+" has been removed")
		case e.Verb == Add && l.NamedBy(e.Name) != "" && earlier.NamedBy(e.Name) != "" && earlier.shows(e):
			changes = append(changes, e.Name+" has been given another display name")
		case e.Verb == Appoint && l.Has(e.Name) && (earlier.Manages(e.Name) || slices.ContainsFunc(l.did[action{Demote, e.Name}], isNew)):
			changes = append(changes, e.Name+" is no longer a manager")
		case e.Verb == Open && !earlier.Announcements:
			changes = append(changes, "it has become a team for announcements")
		case e.Verb == Remove && !slices.Contains(u.Remove, e.Name) && earlier.Changes != nil && !earlier.Has(e.Name) && l.AddedBy(e.Name) != manager:
			changes = append(changes, e.Name+" has been added")
		}
	}
	return changes
}

// bearingOn returns the changes of which it matters whether a new one has seen them: what was taken from those
// to whom it gives, and what was given by those whom it dismisses or cuts off.
func (l *List) bearingOn(c *Change) (changes []*Change) {
	dismissed, undone := map[string]bool{c.Signer(): c.Cutoff > 0}, make(map[int]bool)
	for _, e := range c.Edits {
		if e.Verb < Add {
			dismissed[e.Name] = true
			continue
		}
		for _, at := range slices.Concat(l.dismissals(e.Name), l.did[action{Restrict, e.Name}]) {
			undone[at] = true
		}
	}
	for at, earlier := range l.Changes {
		if undone[at] || (earlier.Gives() && dismissed[earlier.Signer()]) {
			changes = append(changes, earlier)
		}
	}
	return changes
}

// edits lists how an update differs from the list.
func (l *List) edits(u Update) (edits []Edit, err error) {
	wanted := slices.Clone(u.Add)
	for _, name := range u.Appoint {
		present, _ := l.Find(name)
		wanted = append(wanted, present)
	}
	wanted, err = Tidy(wanted)
	if err != nil {
		return nil, err
	}
	edits = slices.Clone(u.undo)
	stays := make(map[string]bool)
	for _, m := range wanted {
		stays[m.Name] = true
		present, listed := l.Find(m.Name)
		if m.DisplayName == "" && !u.Replace {
			m = present
		}
		if !listed || m != present {
			edits = append(edits, Edit{Add, m})
		}
		if slices.Contains(u.Appoint, m.Name) && !l.Manages(m.Name) {
			edits = append(edits, Edit{Appoint, Member{Name: m.Name}})
		}
	}
	for _, name := range slices.Concat(u.Remove, u.Demote) {
		switch {
		case slices.Contains(u.Appoint, name) || (stays[name] && slices.Contains(u.Remove, name)):
			return nil, fmt.Errorf("%q is both added and removed", name)
		case !l.Has(name) && !slices.Contains(u.Remove, name),
			!l.Has(name) && name != l.Founder && l.did[action{Add, name}] == nil: // or a slip of the finger would pass for a removal
			return nil, fmt.Errorf("%q is not in it", name)
		}
	}
	named := slices.Concat(l.Others(""), u.Remove, u.Demote)
	slices.Sort(named)
	for _, name := range slices.Compact(named) {
		switch {
		case slices.Contains(u.Remove, name) || (u.Replace && l.Has(name) && !stays[name] && !l.Manages(name)):
			edits = append(edits, Edit{Remove, Member{Name: name}})
		case slices.Contains(u.Demote, name):
			edits = append(edits, Edit{Demote, Member{Name: name}})
		}
	}
	switch {
	case u.Posters == OnlyManagers && (!l.Announcements || !u.Replace):
		edits = append(edits, Edit{Verb: Restrict})
	case u.Posters == AllMembers && l.Announcements:
		edits = append(edits, Edit{Verb: Open})
	}
	return edits, nil
}
