package staff

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/protocol/team"
)

// The headings that are looked for, best first.
var (
	teamColumns        = []string{"team", "teams", "team name"}
	displayNameColumns = []string{"display name", "displayname", "full name", "fullname", "name"}
)

// Team returns the people whose team has this name, or everyone if the list has no column for that. A
// field may name several teams, with semicolons, commas or line breaks between them.
func (l *List) Team(name string) (members []team.Member, err error) {
	name = team.Name(name)
	columns, err := l.teamColumns(name)
	if err != nil {
		return nil, err
	}
	seen := make(map[string]bool)
	for _, p := range l.People {
		if columns != nil && !slices.ContainsFunc(columns, func(column int) bool { return inTeam(p.Fields[column], name, seen) }) {
			continue
		}
		display := l.displayName(p)
		if !utf8.ValidString(display) {
			return nil, fmt.Errorf(`%q is not UTF-8, and the file does not say which code page it is in: save the sheet as "CSV UTF-8"`, display)
		}
		members = append(members, team.Member{Name: p.Name, DisplayName: display})
	}
	if members == nil {
		const mostShown = 20
		others := slices.Sorted(maps.Keys(seen))
		return nil, fmt.Errorf("no row has %q in the column %q, which has %q", name, l.Header[columns[0]], others[:min(len(others), mostShown)])
	}
	return members, nil
}

// teamColumns is nil for a list that is all one team. It refuses one that only may be, or everybody would get the team's posts.
func (l *List) teamColumns(name string) (columns []int, err error) {
	words := func(column int) []string {
		return strings.FieldsFunc(strings.ReplaceAll(fold(l.Header[column]), "(s)", ""), func(r rune) bool { return !unicode.IsLetter(r) })
	}
	for column := range l.Header {
		if slices.Contains(teamColumns, strings.Join(words(column), " ")) {
			columns = append(columns, column)
		}
	}
	for column := 0; columns == nil && column < len(l.Header); column++ {
		in := func(p Person) bool { return inTeam(p.Fields[column], name, make(map[string]bool)) }
		divides := slices.ContainsFunc(l.People, in) && slices.ContainsFunc(l.People, func(p Person) bool { return !in(p) })
		if divides || slices.Contains(words(column), "team") || slices.Contains(words(column), "teams") {
			return nil, fmt.Errorf(`the column %q may say who is in the team: if so, head it "team", and if not, delete it`, l.Header[column])
		}
	}
	return columns, nil
}

func inTeam(field, name string, seen map[string]bool) bool {
	for _, part := range strings.FieldsFunc(field, func(r rune) bool { return strings.ContainsRune(";,|،؛、，；\n", r) }) {
		if isSameTeam(part, name) {
			return true
		}
		seen[team.Name(part)] = true
	}
	return isSameTeam(field, name)
}

// isSameTeam overlooks wide letters and a full stop, which keyboards bring unasked.
func isSameTeam(one, other string) bool {
	plain := func(typed string) string { return strings.TrimRight(team.Name(norm.NFKC.String(typed)), ". 。") }
	return plain(one) == plain(other)
}

// displayName is empty if the list has only the device's name.
func (l *List) displayName(p Person) string {
	for _, heading := range displayNameColumns {
		if column := findColumn(l.Header, heading); column >= 0 && p.Fields[column] != "" && p.Fields[column] != p.Name {
			return p.Fields[column]
		}
	}
	var parts []string
	for _, headings := range [][]string{firstNameColumns, lastNameColumns} {
		if column := findColumn(l.Header, headings...); column >= 0 {
			parts = append(parts, p.Fields[column])
		}
	}
	return strings.TrimSpace(strings.Join(parts, " "))
}
