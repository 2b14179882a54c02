package staff

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// ReadNames returns the devices in a file that has a name on each line, or is a staff list, and the Leavers whom it passes over.
func ReadNames(data []byte) (names map[string]bool, leavers []string, err error) {
	names, plainErr := readLines(data)
	if plainErr == nil {
		return names, nil, nil
	}
	list, err := Read(data, "")
	if list == nil || len(list.Header) == 1 && (err != nil || list.mayHideNames()) {
		return nil, nil, plainErr
	}
	if err != nil {
		return nil, nil, err
	}
	names = make(map[string]bool)
	for _, p := range list.People {
		names[p.Name] = true
	}
	return names, list.Leavers(), nil
}

// mayHideNames is for a single column, in which what looks like a title may be a name, and a row may list several people.
func (l *List) mayHideNames() bool {
	isName := func(title Person) bool { return roster.CheckName(text.Name(title.Fields[0])) == nil }
	isSeveral := func(p Person) bool { return strings.ContainsAny(p.Fields[0], ",;") }
	return slices.ContainsFunc(l.titles, isName) || slices.ContainsFunc(l.People, isSeveral)
}

// readLines takes a name a line, as an editor or one column of a spreadsheet saves them, perhaps under a heading.
func readLines(data []byte) (map[string]bool, error) {
	names, heading := make(map[string]bool), ""
	for i, line := range strings.Split(text.Plain(data), "\n") {
		line, _, _ = strings.Cut(line, "#")
		name := text.Name(strings.Trim(line, " \t\"',;"))
		if name == "" || name == heading {
			continue
		}
		if heading == "" && isNameHeading(name) {
			if len(names) > 0 {
				return nil, fmt.Errorf("line %d looks like a heading: delete it, or the lines above it", i+1)
			}
			heading = name
			continue
		}
		if err := roster.CheckName(name); err != nil {
			return nil, fmt.Errorf("line %d must hold one device's name and nothing else: %w", i+1, err)
		}
		names[name] = true
	}
	if len(names) == 0 {
		return nil, errors.New("it holds no names")
	}
	return names, nil
}

var wordJoiners = strings.NewReplacer("-", " ", "_", " ")

func isNameHeading(name string) bool { return slices.Contains(nameColumns, wordJoiners.Replace(name)) }
