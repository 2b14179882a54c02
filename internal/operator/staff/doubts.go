package staff

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file finds where a list can be read in two ways. Whoever the wrong reading leaves out would be revoked.

// checkDittos finds two lone quotes, between which CSV sees one field where the writer meant several, or whole rows.
func (l *List) checkDittos(row []string) error {
	edges := string(l.Separator) + "\n"
	for _, field := range row {
		field = strings.Trim(field, " ")
		if strings.ContainsRune(field, l.Separator) && strings.TrimLeft(field, edges) != field && strings.TrimRight(field, edges) != field {
			return errors.New(`it has a lone " that swallows what follows: if that is a ditto mark, write the value out`)
		}
	}
	return nil
}

// checkSeparators finds a row that was written with another separator than the header, so that its name runs on
// into the next field.
func (l *List) checkSeparators(row []string, short bool) error {
	if typed := l.typedName(row); strings.ContainsAny(typed, "\t\n") || short && strings.ContainsAny(typed, ",;|") {
		return fmt.Errorf("%q looks like several fields: write the name alone, on one line, with %q between the fields as in the header", typed, l.Separator)
	}
	return nil
}

// A headerSpotter finds headers among the rows, as when two tables are on one sheet.
type headerSpotter struct {
	list   *List
	header []string        // folded
	names  map[string]bool // the folded headings of names
}

func (l *List) newHeaderSpotter() headerSpotter {
	s := headerSpotter{list: l, header: folded(l.Header), names: make(map[string]bool)}
	for _, heading := range slices.Concat(headings(l.column), lastNameColumns) {
		s.names[fold(heading)] = true
	}
	return s
}

func folded(row []string) []string {
	fields := make([]string, len(row))
	for i, field := range row {
		fields[i] = fold(field)
	}
	return fields
}

// check reports a row that repeats the header, and refuses one that is another header.
func (s headerSpotter) check(row []string) (repeated bool, err error) {
	fields := folded(row)
	if slices.Equal(fields, s.header) {
		return true, nil
	}
	if !slices.ContainsFunc(fields, func(field string) bool { return s.names[field] }) {
		return false, nil
	}
	// "Device" is also an ordinary value, such as a kind of equipment.
	shares := slices.ContainsFunc(fields, func(field string) bool { return field != "" && field != "device" && slices.Contains(s.header, field) })
	for _, found := range sourcesIn(row, s.list.column) {
		if fields[found[0]] != "device" || shares || fold(s.list.typedName(row)) == "device" {
			return false, fmt.Errorf("it looks like a header, and differs from the first, %q: give the sheet one header, with the same columns throughout", s.list.Header)
		}
	}
	return false, nil
}

// Spelled finds those of some names that the list has, though not as a row's name. It returns a line for each.
// A row that belongs to a known name may mention anybody, such as a manager who has left, unless it spans lines.
func (l *List) Spelled(names []string, known func(name string) bool) map[string]int {
	wanted, lines := make(map[string]bool), make(map[string]int)
	for _, name := range names {
		wanted[name] = true
	}
	for _, row := range slices.Concat(l.titles, l.People) {
		for _, field := range row.Fields {
			if known(row.Name) && !strings.Contains(field, "\n") {
				continue
			}
			for _, part := range append(strings.FieldsFunc(field, func(r rune) bool { return strings.ContainsRune("\n\t,;|", r) }), field) {
				if name := DeviceName(strings.TrimSpace(part)); wanted[name] {
					lines[name] = row.line
				}
			}
		}
	}
	return lines
}
