package staff

import (
	"fmt"
	"slices"
	"strings"
)

// checkNotMerged refuses a list that looks as if each team's cell was merged over its rows, since a spreadsheet saves that in the first row
// alone. The sign is that no team's rows follow each other, and that a third of the rows have empty cells below a team.
func (l *List) checkNotMerged(columns []int) error {
	var below []Person
	var last []string
	anyTeam := false
	for _, p := range l.People {
		teams := teamsOf(p, columns...)
		isFilled := slices.ContainsFunc(columns, func(column int) bool { return strings.TrimSpace(p.Fields[column]) != "" })
		switch {
		case slices.ContainsFunc(teams, func(name string) bool { return slices.Contains(last, name) }):
			return nil
		case anyTeam && !isFilled:
			below = append(below, p)
		}
		last, anyTeam = teams, anyTeam || len(teams) > 0
	}
	if len(below) < 2 || 3*len(below) < len(l.People) {
		return nil
	}
	return fmt.Errorf("line %d: %s and %d more have no team, as if cells had been merged: give each row its team, or a dash for none", below[0].line, below[0].Name, len(below)-1)
}
