// Package staff reads a staff list as spreadsheets save it, and writes its invitations back in a
// form that a mail merge can use.
package staff

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

const (
	// MaxSize caps a list, which leaves 250 bytes each for half a million people.
	MaxSize = 128 << 20
	// These bound the memory that a list takes, which its size alone does not. Empty fields count, but not empty rows.
	maxFields   = 16_000_000
	maxLine     = 1 << 20
	maxProblems = 1000
	// The header may come below this many rows of titles.
	maxTitleRows = 20
)

// nameColumns are the headings that are looked for, best first.
var nameColumns = []string{"device", "device name", "username", "user name", "name", "full name"}

// A list that has none of those may have a name in two parts.
var (
	firstNameColumns = []string{"first name", "firstname", "given name", "given names", "forename", "first", "legal first name", "legal name first name", "preferred first name", "givenname"}
	lastNameColumns  = []string{"last name", "lastname", "family name", "surname", "last", "legal last name", "legal name last name", "preferred last name"}
)

// A source is the column, or the two, that a name can be made from.
type source []int

// A List is a table with a device's name for each row.
type List struct {
	Header    []string
	Separator rune
	People    []Person // present staff
	Left      []Person // those whose status or end date says that they have left; a name may be empty, or repeated
	// Doubts names the rows of People that may be leavers'.
	Doubts error

	sources []source // a row takes its name from the first that it has filled in
	people  bool     // so advice may speak of a column headed "device"
	column  string   // the heading that was asked for, if any
	titles  []Person // the rows above the header, which have no names
}

// Source says, in quotes, where the names came from.
func (l *List) Source() string {
	var all []string
	for _, s := range l.sources {
		var headings []string
		for _, column := range s {
			headings = append(headings, strconv.Quote(l.Header[column]))
		}
		all = append(all, strings.Join(headings, " and "))
	}
	return strings.Join(all, ", or else ")
}

// A Person is one row.
type Person struct {
	Name   string // of the device
	ID     string // her employer's, if the list has one
	Fields []string
	Why    string // the field that says that she has left

	line       int
	isUnstated bool  // no field says whether she has
	doubt      error // why she may have, or may be back
}

// Read parses a list. The names come from the column with the given heading or, if that is empty,
// with the best of the usual ones that each row has filled in. A list with any bad row is refused
// whole, and the first thousand such rows are named. Rows that are marked as leavers' are kept apart, in Left.
func Read(data []byte, column string) (*List, error) { return read(data, column, true, time.Now()) }

// ReadTable is Read for a table of other things than people, whose column cannot be chosen.
func ReadTable(data []byte, column string) (*List, error) {
	return read(data, column, false, time.Time{})
}

func read(data []byte, column string, people bool, now time.Time) (*List, error) {
	data, err := plainText(data)
	if err != nil {
		return nil, err
	}
	list, rows := findHeader(data, func(row []string) bool { return sourcesIn(row, column) != nil })
	if list == nil && !people {
		return nil, fmt.Errorf("no column is headed %q: put that above the names", column)
	}
	if list == nil {
		return nil, fmt.Errorf(`no column is headed "%s": put that above the names, or give their heading with --column`, strings.Join(headings(column), `" or "`))
	}
	list.sources, list.column, list.people = sourcesIn(list.Header, column), column, people
	return list, list.readRows(rows, data[rows.InputOffset():], now)
}

// plainText gives every line the same end.
func plainText(data []byte) ([]byte, error) {
	data = text.Decode(data)
	if bytes.HasPrefix(data, []byte("PK\x03\x04")) || bytes.IndexByte(data, 0) >= 0 {
		return nil, errors.New(`this is not a CSV file: save the sheet as "CSV UTF-8"`)
	}
	data = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(bytes.TrimSuffix(data, []byte("\x1a")))))
	return data, checkLines(data)
}

func checkLines(data []byte) error {
	number := 0
	for line := range bytes.Lines(data) {
		if number++; len(line) > maxLine {
			return fmt.Errorf("line %d is longer than %d MiB, so this is no list of names", number, maxLine>>20)
		}
	}
	return nil
}

func headings(column string) []string {
	if column != "" {
		return []string{column}
	}
	return nameColumns
}

// findHeader takes the separator that cuts the header into the most columns. A tab comes first, so that a list of
// one column may have commas in it.
func findHeader(data []byte, isHeader func(row []string) bool) (list *List, rows *csv.Reader) {
	for _, separator := range "\t,;|" {
		if l, r := findHeaderWith(separator, data, isHeader); l != nil && (list == nil || len(l.Header) > len(list.Header)) {
			list, rows = l, r
		}
	}
	return list, rows
}

func findHeaderWith(separator rune, data []byte, isHeader func(row []string) bool) (*List, *csv.Reader) {
	rows := csv.NewReader(bytes.NewReader(data))
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = separator, -1, separator != '\t'
	var titles []Person
	for range maxTitleRows + 1 {
		row, err := rows.Read()
		if err == io.EOF {
			break
		}
		if err == nil && isHeader(row) {
			return &List{Header: trimmed(row), Separator: separator, titles: titles}, rows
		}
		if len(row) > 0 {
			line, _ := rows.FieldPos(0)
			titles = append(titles, Person{Fields: row, line: line})
		}
	}
	return nil, nil
}

// sourcesIn is nil for a row that is no header.
func sourcesIn(row []string, column string) (sources []source) {
	for _, heading := range headings(column) {
		if i := findColumn(row, heading); i >= 0 {
			sources = append(sources, source{i})
		}
	}
	if first, last := findColumn(row, firstNameColumns...), findColumn(row, lastNameColumns...); column == "" && first >= 0 && last >= 0 {
		sources = append(sources, source{first, last})
	}
	return sources
}

// findColumn returns the place of the first of the headings that the row has, or -1.
func findColumn(row []string, headings ...string) int {
	for _, heading := range headings {
		if i := slices.IndexFunc(row, headed(heading)); i >= 0 {
			return i
		}
	}
	return -1
}

// headed never picks a blank field, which the header may drop.
func headed(heading string) func(string) bool {
	heading = fold(heading)
	return func(field string) bool { return strings.TrimSpace(field) != "" && fold(field) == heading }
}

func fold(heading string) string { return strings.ReplaceAll(DeviceName(heading), "_", "-") }

// trimmed drops the blanks round each field, and the empty fields at the end.
func trimmed(row []string) []string {
	for i := range row {
		row[i] = strings.TrimSpace(row[i])
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	return row
}

// readRows is also given the text that the reader has yet to read.
func (l *List) readRows(rows *csv.Reader, rest []byte, now time.Time) error {
	ambiguous := func(s source) bool {
		return slices.ContainsFunc(s, func(column int) bool { return findColumn(l.Header[column+1:], l.Header[column]) >= 0 })
	}
	if ambiguous(l.sources[0]) {
		return fmt.Errorf("two columns are headed %q: rename one", l.Header[l.sources[0][0]])
	}
	l.sources = slices.DeleteFunc(l.sources, ambiguous)
	var problems []error
	lines, headers := make(map[string]int), l.newHeaderSpotter()
	employment := l.employmentColumns(now)
	employment.learnOrder(rest, l.Separator)
	for {
		row, err := rows.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return fmt.Errorf("%w: mend the quotes, or save the sheet again as CSV", err)
		}
		line, _ := rows.FieldPos(0)
		dittos, short := l.checkDittos(row), len(row) < len(l.Header)
		row = trimmed(row)
		repeated, header := headers.check(row)
		if dittos == nil && (len(row) == 0 || repeated) {
			continue
		}
		name, unnamed := l.name(row)
		person := Person{Name: name, Fields: append(row, make([]string, max(0, len(l.Header)-len(row)))...), line: line}
		left, unclear := employment.read(&person)
		if left && len(row) <= len(l.Header) {
			unnamed = nil // a leaver whose name cannot be spelled never had a device by it
		}
		err = cmp.Or(dittos, header, l.checkSeparators(row, short), unnamed, unclear)
		if earlier := lines[name]; err == nil && earlier > 0 && !left {
			err = fmt.Errorf("the name %q is also that of line %d", name, earlier)
			if l.people {
				err = fmt.Errorf(`%w: tell them apart in a column headed "device"`, err)
			}
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", line, err))
			if len(problems) == maxProblems {
				return errors.Join(append(problems, fmt.Errorf("%d of its rows cannot be used, and the rest was not read", maxProblems))...)
			}
			continue
		}
		if (len(l.People)+len(l.Left)+1)*len(l.Header) > maxFields {
			return l.errTooManyFields()
		}
		if left {
			l.Left = append(l.Left, person)
			continue
		}
		lines[name] = line
		l.People = append(l.People, person)
	}
	if len(problems) == 0 && len(l.People) == 0 && len(l.Left) > 0 {
		return errors.New("the list marks everybody in it as having left")
	}
	if len(problems) == 0 && len(l.People) == 0 {
		return errors.New("the list has a header and nobody below it")
	}
	var doubts []error
	for _, p := range l.People {
		if err := employment.doubtOf(p); err != nil && len(doubts) < maxProblems {
			doubts = append(doubts, fmt.Errorf("line %d: %w", p.line, err))
		}
	}
	l.Doubts = errors.Join(doubts...)
	if len(problems) > 1 {
		problems = append(problems, fmt.Errorf("%d of its %d rows cannot be used", len(problems), len(problems)+len(l.People)+len(l.Left)))
	}
	return errors.Join(problems...)
}

func (l *List) name(row []string) (string, error) {
	if len(row) > len(l.Header) {
		return "", l.errTooWide(row)
	}
	typed := l.typedName(row)
	if typed == "" {
		return "", fmt.Errorf("the column %s is empty: fill it in, or delete the row", l.Source())
	}
	if !utf8.ValidString(typed) {
		return "", notUTF8(typed)
	}
	name := DeviceName(typed)
	if strings.HasPrefix(typed, "#") || isFooter(name) {
		return "", fmt.Errorf("%q looks like a note or a total, not a person: delete the row", typed)
	}
	err := roster.CheckName(name)
	if err != nil && l.people {
		err = fmt.Errorf(`%w (give this person a name in a column headed "device", which others may leave empty, or use driftwood-ops sync)`, err)
	}
	return name, err
}

func (l *List) errTooManyFields() error {
	return fmt.Errorf("with its %d columns the list has over %d million fields: delete the columns that are not needed", len(l.Header), maxFields/1_000_000)
}

func (l *List) errTooWide(row []string) error {
	return fmt.Errorf("it has %d fields and the header has %d: put quotes round a field that has %q in it, or give every column a heading", len(row), len(l.Header), l.Separator)
}

// typedName takes either part alone too, since many people have only one name.
func (l *List) typedName(row []string) string {
	for _, s := range l.sources {
		var parts []string
		for _, column := range s {
			if column < len(row) && row[column] != "" {
				parts = append(parts, row[column])
			}
		}
		if parts != nil {
			return strings.Join(parts, " ")
		}
	}
	return ""
}

func isFooter(name string) bool {
	first, _, _ := strings.Cut(name, "-")
	return first == "total" || first == "subtotal" || name == "grand-total"
}
