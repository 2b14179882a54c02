package staff

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/roster"
)

// This file reads an HR export, in which people are told apart by their ids. So their names may repeat, and be in any script.

// The headings that are looked for in an export, best first.
var (
	deviceColumns   = []string{"device", "device name", "invited as"}
	fullNameColumns = []string{"display name", "displayname", "full name", "fullname", "employee name", "full legal name", "legal name", "preferred name", "staff name", "worker name", "nom complet", "nombre completo"}
	// One of these is the whole name only if the export has no column for the other part.
	vagueNameColumns = []string{"name", "worker", "employee", "nom", "nombre"}
	jobColumns       = []string{"job", "job title", "jobtitle", "business title", "position title", "position", "designation", "job profile", "job name", "role", "poste", "fonction", "puesto", "cargo"}
	// A mere start date may be that of her latest contract.
	hireColumns    = []string{"original hire date", "hire date", "date hired", "date of hire", "date joined", "joining date", "date d'embauche", "fecha de ingreso"}
	stationColumns = []string{"station", "duty station", "work location", "location", "location name", "office", "base", "site", "lieu d'affectation", "lugar de destino"}
)

// wholeYear finds the one part of a date that every way of writing it has in common.
var wholeYear = regexp.MustCompile(`\b(19|20)\d\d\b`)

// Hints are what the operator says of an export whose headings or statuses are not the usual ones.
type Hints struct {
	ID, Name, Status, Job, Station, Team string   // headings
	Active, Left                         []string // statuses
}

// An Employee is one row of an export. Its Name is the one in the column "device", which is mostly empty.
type Employee struct {
	Person
	Left                      bool
	Spelled                   string // the name that Read gives her, or ""
	DisplayName, Job, Station string
	Teams                     []string
	HiredIn                   string // the year, or ""
}

// Line is where the row starts in its file.
func (p Person) Line() int { return p.line }

// An Export is a table with an employee's id in each row.
type Export struct {
	Employees []Employee
	// Used has the headings that were read for each of id, name, status, job, station and team.
	Used map[string][]string
	// IsSilent says that no field tells who works there or has left.
	IsSilent bool
	// Doubts names the rows that cannot be used. Employees lacks those, and the leavers whom they mention.
	Doubts error

	table *List
}

// With is a List of some employees, who have been given names.
func (x *Export) With(people []Person) *List {
	return &List{Header: x.table.Header, Separator: x.table.Separator, People: people}
}

// An exportReader has the places of an export's columns.
type exportReader struct {
	*List
	employment                          *employment
	device, names, jobs, stations, team []int
	hired                               int // or -1
}

// ReadExport parses an export. One with any bad row, or an id in two different rows, is an error. The Export is nil then too, unless
// the other rows can still be believed.
func ReadExport(data []byte, hints Hints, now time.Time) (*Export, error) {
	data, err := plainText(data)
	if err != nil {
		return nil, err
	}
	isID := isIDHeading
	if hints.ID != "" {
		isID = headed(hints.ID)
	}
	table, rows := findHeader(data, func(row []string) bool { return len(row) > 1 && slices.ContainsFunc(row, isID) })
	if table == nil {
		return nil, fmt.Errorf("no column is headed %q: give the heading of the employees' ids with --id-column", cmp.Or(hints.ID, "employee id"))
	}
	table.people, table.sources = true, sourcesIn(table.Header, "")
	r := &exportReader{List: table, employment: table.employmentColumns(now)}
	if err := r.findColumns(hints); err != nil {
		return nil, err
	}
	r.employment.learnOrder(data[rows.InputOffset():], table.Separator)
	x := &Export{table: table, Used: r.used()}
	x.Employees, err = r.employees(rows, func() bool { return rows.InputOffset() == int64(len(data)) && !bytes.HasSuffix(data, []byte("\n")) })
	if x.Employees == nil {
		return nil, err
	}
	x.IsSilent, x.Doubts = !r.employment.saysAnything, err
	return x, err
}

func (r *exportReader) findColumns(hints Hints) (err error) {
	find := func(asked string, usual ...string) []int {
		if asked != "" {
			usual = []string{asked}
		}
		column := findColumn(r.Header, usual...)
		switch {
		case column < 0 && asked != "":
			err = cmp.Or(err, fmt.Errorf("no column is headed %q: the headings are %q", asked, r.Header))
		case column >= 0 && findColumn(r.Header[column+1:], r.Header[column]) >= 0:
			err = cmp.Or(err, fmt.Errorf("two columns are headed %q: rename one", r.Header[column]))
		case column >= 0:
			return []int{column}
		}
		return nil
	}
	e := r.employment
	if hints.ID == "" {
		hints.ID = r.Header[e.id]
	}
	if id := find(hints.ID); id != nil {
		e.id = id[0]
	}
	if status := find(hints.Status); status != nil {
		e.goBy(status[0])
	}
	e.told = make(map[string]standing)
	for _, status := range hints.Active {
		e.told[strings.ToLower(status)] = working
	}
	for _, status := range hints.Left {
		if e.told[strings.ToLower(status)] == working {
			return fmt.Errorf("the status %q cannot be both --active and --left", status)
		}
		e.told[strings.ToLower(status)] = gone
	}
	r.device, r.jobs, r.stations = find("", deviceColumns...), find(hints.Job, jobColumns...), find(hints.Station, stationColumns...)
	r.hired = findColumn(r.Header, hireColumns...)
	if r.names = find(hints.Name, fullNameColumns...); r.names == nil {
		first := find("", slices.Concat(firstNameColumns, []string{"prénom", "prénoms", "nombre", "nombres"})...)
		last := find("", slices.Concat(lastNameColumns, []string{"nom", "nom de famille", "apellidos", "apellido"})...)
		if r.names = slices.Concat(first, last); len(r.names) < 2 {
			r.names = find("", vagueNameColumns...)
		}
	}
	if err == nil && r.names == nil {
		err = fmt.Errorf(`no column is headed "name": give the heading of one of %q with --name-column`, r.Header)
	}
	if err == nil {
		r.team, err = r.teamColumns(hints.Team)
	}
	return err
}

// goBy takes the operator's word on which column says who has left.
func (e *employment) goBy(column int) {
	heading, others := spellHeading(e.header[column]), func(other int) bool { return other != column }
	isDate := slices.Contains(slices.Concat(e.exits, e.ends, e.suspectDates), column) || slices.Contains(strings.Fields(heading), "date")
	e.statuses, e.suspect, e.suspectYes = nil, nil, nil
	e.ifWorking, e.ifGone = slices.DeleteFunc(e.ifWorking, others), slices.DeleteFunc(e.ifGone, others)
	switch {
	case len(e.ifWorking) > 0, len(e.ifGone) > 0:
	case isDate && !strings.Contains(heading, "status"):
		e.exits, e.ends, e.suspectDates, e.vagueExits = []int{column}, nil, nil, nil
	default:
		e.statuses, e.vagueExits = []int{column}, nil
	}
}

func (r *exportReader) used() map[string][]string {
	e, used := r.employment, make(map[string][]string)
	status := slices.Concat(e.statuses, e.ifWorking, e.ifGone, e.exits, e.ends)
	for what, columns := range map[string][]int{"id": {e.id}, "name": r.names, "status": status, "job": r.jobs, "station": r.stations, "team": r.team} {
		for _, column := range columns {
			used[what] = append(used[what], r.Header[column])
		}
	}
	return used
}

// employees reads the rows. isUnended reports whether the last one read ends the file, and has no line break after it.
func (r *exportReader) employees(rows *csv.Reader, isUnended func() bool) (all []Employee, err error) {
	var problems []error
	places, inDoubt := make(map[string]int), make(mentions)
	isSound := true
	for len(problems) < maxProblems {
		row, err := rows.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%w: mend the quotes, or save the sheet again as CSV", err)
		}
		line, _ := rows.FieldPos(0)
		dittos, short := r.checkDittos(row), len(row) < len(r.Header)
		if row = trimmed(row); dittos == nil && r.isNobody(row) {
			continue
		}
		e, err := r.employee(row, line)
		if isUnended() && (short || e.Left && r.endsInANumber()) {
			err = errors.New("the file ends in the middle of it, as if it was cut short: export it again or, if it is whole, end it with a line break")
		}
		earlier, repeated := places[e.ID]
		isSound = isSound && dittos == nil
		switch err = cmp.Or(dittos, err); {
		case err != nil:
			inDoubt.note(row, e)
			problems = append(problems, fmt.Errorf("line %d: %w", line, err))
		case repeated && !slices.Equal(all[earlier].Fields, e.Fields):
			problems = append(problems, fmt.Errorf("line %d: the id %s is also that of line %d: export one row for each person", line, text.Safe(e.ID), all[earlier].line))
			inDoubt.note(nil, e)
		case (len(all)+1)*len(r.Header) > maxFields:
			return nil, r.errTooManyFields()
		case !repeated:
			places[e.ID], all = len(all), append(all, e)
			if !e.Left {
				r.People = append(r.People, e.Person)
			}
		}
	}
	if len(problems) == maxProblems {
		return nil, errors.Join(append(problems, fmt.Errorf("%d of its rows cannot be used, and the rest was not read", maxProblems))...)
	}
	if problems == nil && all == nil {
		return nil, errors.New("the list has a header and nobody below it")
	}
	all = slices.DeleteFunc(r.explainBlanks(all), func(e Employee) bool {
		err := r.employment.doubtOf(e.Person)
		if err != nil && len(problems) < maxProblems {
			problems = append(problems, fmt.Errorf("line %d: %w", e.line, err))
		}
		if err != nil {
			inDoubt.note(nil, e)
		}
		return err != nil
	})
	if problems == nil && r.team != nil {
		return all, r.checkNotMerged(r.team)
	}
	if !isSound {
		return nil, errors.Join(problems...)
	}
	return slices.DeleteFunc(all, func(e Employee) bool { return e.Left && inDoubt.has(e) }), errors.Join(problems...)
}

// explainBlanks applies what the operator has said of a status that is blank.
func (r *exportReader) explainBlanks(all []Employee) []Employee {
	told := r.employment.told["blank"]
	for i := range all {
		e := &all[i]
		if column := r.employment.unmarked(e.Person); column >= 0 && told != unstated {
			if e.isUnstated, e.Left = false, told == gone; e.Left {
				e.doubt = nil
				r.employment.noteLeaving(&e.Person, column)
			}
		}
	}
	return all
}

// mentions has the ids and names in the rows that cannot be used. One of those may say that a leaver is back.
type mentions map[string]bool

// note takes all the fields of a row whose columns may have slipped.
func (m mentions) note(fields []string, e Employee) {
	for _, field := range append(slices.Clip(fields), e.ID, e.Name, e.DisplayName) {
		m[plainID(field)] = field != "" || m[plainID(field)]
	}
}

func (m mentions) has(e Employee) bool {
	return slices.ContainsFunc([]string{e.ID, e.Name, e.DisplayName}, func(field string) bool { return field != "" && m[plainID(field)] })
}

// endsInANumber reports whether a row that lost its last few letters could be of another person, or another day.
func (r *exportReader) endsInANumber() bool {
	e := r.employment
	return slices.Contains(slices.Concat([]int{e.id}, e.exits, e.ends, e.starts), len(r.Header)-1)
}

// isNobody reports a row that is empty, a total, or the header again.
func (r *exportReader) isNobody(row []string) bool {
	filled := slices.DeleteFunc(slices.Clone(row), func(field string) bool { return field == "" })
	return len(filled) == 0 || slices.Equal(row, r.Header) || len(filled) <= 2 && isFooter(DeviceName(strings.Replace(filled[0], ":", " ", 1)))
}

func (r *exportReader) employee(row []string, line int) (e Employee, err error) {
	if len(row) > len(r.Header) {
		return e, r.errTooWide(row)
	}
	e.Person = Person{Fields: append(row, make([]string, len(r.Header)-len(row))...), line: line}
	if e.Left, err = r.employment.read(&e.Person); err != nil {
		return e, err
	}
	if e.ID == "" {
		return e, fmt.Errorf("the column %q is empty: fill it in, or delete the row", r.Header[r.employment.id])
	}
	if name := DeviceName(r.typedName(row)); roster.CheckName(name) == nil {
		e.Spelled = name
	}
	if r.device != nil && !isBlank(e.Fields[r.device[0]]) {
		e.Name = DeviceName(e.Fields[r.device[0]])
		if err := roster.CheckName(e.Name); err != nil {
			return e, fmt.Errorf("in the column %q, %w", r.Header[r.device[0]], err)
		}
	}
	// A leaver's name need not be readable.
	if e.DisplayName, err = value(e.Fields, r.names); e.Left {
		return e, nil
	} else if err == nil && e.DisplayName == "" {
		err = fmt.Errorf("the column %q is empty: fill it in, or delete the row", r.Header[r.names[0]])
	}
	var jobErr, stationErr error
	e.Job, jobErr = value(e.Fields, r.jobs)
	e.Station, stationErr = value(e.Fields, r.stations)
	if r.hired >= 0 && r.hired < len(e.Fields) {
		e.HiredIn = wholeYear.FindString(e.Fields[r.hired])
	}
	for _, column := range r.team {
		err = cmp.Or(err, checkValue(e.Fields[column]))
	}
	for _, typed := range teamsOf(e.Person, r.team...) {
		e.Teams = append(e.Teams, team.DisplayName(typed))
	}
	return e, cmp.Or(err, jobErr, stationErr)
}

// value joins some of a row's fields. It shortens a long one, which is no reason to keep anybody off the network.
func value(row []string, columns []int) (string, error) {
	var parts []string
	for _, column := range columns {
		if err := checkValue(row[column]); err != nil {
			return "", err
		} else if !isBlank(row[column]) {
			parts = append(parts, row[column])
		}
	}
	joined := team.DisplayName(strings.Join(parts, " "))
	if len(joined) > team.MaxDisplayName {
		joined = team.DisplayName(strings.ToValidUTF8(joined[:team.MaxDisplayName-len("…")], "") + "…")
	}
	return joined, nil
}

var peopleHeader = []string{"device", "employee id", "display name", "job", "station", "team"}

// WritePeople makes a file that Read and ReadExport both take.
func WritePeople(people []Employee) []byte {
	out := bytes.NewBufferString("\ufeff")
	w := csv.NewWriter(out)
	w.UseCRLF = true
	w.Write(peopleHeader)
	for _, e := range people {
		w.Write(inert([]string{e.Name, e.ID, e.DisplayName, e.Job, e.Station, cmp.Or(strings.Join(e.Teams, "; "), "-")}))
	}
	w.Flush()
	return out.Bytes()
}

// IsPeople reports whether WritePeople made a file.
func IsPeople(file []byte) bool { return bytes.HasPrefix(file, WritePeople(nil)) }
