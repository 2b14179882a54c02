package staff

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/team"
)

// displayNameColumns are the headings that are looked for, best first.
var displayNameColumns = []string{"display name", "displayname", "full name", "fullname", "name"}

// HasDisplayNames reports whether the list gives any, or has a column for nothing else. A list of devices' names does neither.
func (l *List) HasDisplayNames() bool {
	return findColumn(l.Header, displayNameColumns[:2]...) >= 0 || slices.ContainsFunc(l.People, func(p Person) bool { return l.displayName(p) != "" })
}

// DisplayNames returns each person's, by her device's name, and says which cannot be used. One may be empty.
func (l *List) DisplayNames() (map[string]string, error) {
	var problems []error
	names := make(map[string]string)
	for _, p := range l.People {
		if m, err := l.member(p); err != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", p.line, err))
		} else {
			names[m.Name] = m.DisplayName
		}
	}
	return names, errors.Join(problems...)
}

// member is a person with her display name.
func (l *List) member(p Person) (team.Member, error) {
	m := team.Member{Name: p.Name, DisplayName: l.displayName(p)}
	if err := checkValue(m.DisplayName); err != nil {
		return m, err
	}
	tidy, err := team.Tidy([]team.Member{m})
	if err != nil {
		return m, err
	}
	return tidy[0], nil
}

func notUTF8(field string) error {
	return fmt.Errorf(`%q is not UTF-8, and the file does not say which code page it is in: save the sheet as "CSV UTF-8"`, field)
}

// displayName is empty if the list has only the device's name.
func (l *List) displayName(p Person) string {
	for _, heading := range displayNameColumns {
		if column := findColumn(l.Header, heading); column >= 0 && !isBlank(p.Fields[column]) && p.Fields[column] != p.Name {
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
