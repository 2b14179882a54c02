package staff

import (
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/roster"
)

// Leavers returns, in order, the names that have only leavers' rows.
func (l *List) Leavers() []string { return l.marked(false) }

// Returners returns those that have a present row too. They count as present, though the leaver's row may be the later one.
func (l *List) Returners() []string { return l.marked(true) }

func (l *List) marked(alsoPresent bool) (names []string) {
	if len(l.Left) == 0 {
		return nil
	}
	present := make(map[string]bool, len(l.People))
	for _, p := range l.People {
		present[p.Name] = true
	}
	for _, p := range l.Left {
		if roster.CheckName(p.Name) == nil && present[p.Name] == alsoPresent {
			names = append(names, p.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IDs returns the id of each present person who has one, by her device's name.
func (l *List) IDs() map[string]string {
	ids := make(map[string]string)
	for _, p := range l.People {
		if p.ID != "" {
			ids[p.Name] = p.ID
		}
	}
	return ids
}

// CheckIDs fails for each name that may have been given to someone else than the person who now bears it in the list.
// known has the ids of those to whom names were given. Where it has none, the list's own leavers may have been the ones.
func (l *List) CheckIDs(known map[string]string, given func(name string) bool) error {
	namesakes := make(map[string]string)
	ids := l.IDs()
	for _, p := range l.Left {
		if p.ID != "" && p.ID != ids[p.Name] {
			namesakes[p.Name] = p.ID
		}
	}
	var problems []error
	for _, p := range l.People {
		switch earlier := known[p.Name]; {
		case p.ID == "" || len(problems) == maxProblems || !given(p.Name):
		case earlier != "" && earlier != p.ID:
			problems = append(problems, fmt.Errorf("line %d: %s has the id %s, but that name was given to the person with the id %s", p.line, p.Name, p.ID, earlier))
		case earlier == "" && namesakes[p.Name] != "":
			problems = append(problems, fmt.Errorf("line %d: %s has the id %s, but that name may have been given to the leaver with the id %s", p.line, p.Name, p.ID, namesakes[p.Name]))
		}
	}
	return errors.Join(problems...)
}
