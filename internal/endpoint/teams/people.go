package teams

import (
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
)

// A Person is what the accepted teams say of a name. An invitation says nothing, or a stranger could
// give anyone any name. See naming for the display name.
type Person struct {
	DisplayName string
	Teams       []string // ids; must not be changed
}

// A naming is the display names that one person has been given. The user's own lists decide. Other
// managers count only while they agree, so that none can put another name in place of a staff list's.
type naming struct {
	own      string
	others   string
	givenBy  string // the manager who gave that
	disputed bool
}

func (n *naming) add(manager, displayName string) {
	switch {
	case displayName == "":
	case n.others == "":
		n.others, n.givenBy = displayName, manager
	case manager != n.givenBy && displayName != n.others:
		n.disputed = true
	}
}

func (n *naming) displayName() string {
	if n.own != "" || n.disputed {
		return n.own
	}
	return n.others
}

type people struct {
	byName map[string]Person
	names  []string // in order, without this device's
}

func (s *Set) everyone() *people {
	if s.people != nil {
		return s.people
	}
	byName, namings := make(map[string]Person), make(map[string]naming)
	for _, h := range s.all() {
		if h.state != report.Accepted || !h.open() {
			continue
		}
		id := h.ref.String()
		for _, name := range h.list.Others(s.self()) {
			member, _ := h.list.Find(name)
			given := namings[name]
			switch namer := h.list.NamedBy(name); namer {
			case name: // nobody names herself
			case s.self():
				given.own = cmp.Or(given.own, member.DisplayName)
			default:
				given.add(namer, member.DisplayName)
			}
			namings[name] = given
			byName[name] = Person{given.displayName(), append(byName[name].Teams, id)}
		}
	}
	s.people = &people{byName, slices.Sorted(maps.Keys(byName))}
	return s.people
}

// Person has no teams for a name that is in no accepted one. The desk's display name comes before any manager's.
func (s *Set) Person(name string) Person {
	person := s.everyone().byName[name]
	person.DisplayName = cmp.Or(s.cards.DeskName(name), person.DisplayName)
	return person
}

// IsManager reports whether someone manages a team that the user has accepted, on this device or an earlier one.
func (s *Set) IsManager(name string) bool {
	return slices.ContainsFunc(s.all(), func(h *held) bool {
		return (h.state == report.Accepted || h.consent.earlier) && h.open() && h.list.Manages(name) || name != "" && h.consent.returner == name
	})
}

// Names lists at most limit members of accepted teams, in order, from the first that comes after after.
func (s *Set) Names(after string, limit int) []string {
	names := s.everyone().names
	at, found := slices.BinarySearch(names, after)
	if found {
		at++
	}
	return names[at:][:min(len(names)-at, limit)]
}

// prefetch saves the first post a look-up for each member.
func (s *Set) prefetch() { s.cards.Prefetch(s.Names) }
