package staff

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// This file reads what an HR export says of each person's employment, since such exports keep the rows of those who have left.

// A standing is what one field says of a person.
type standing int

const (
	unstated standing = iota // it is blank, or gives only the kind of contract
	working
	gone
)

// These match the words of a heading or a status, as spell writes them.
var (
	idHeading     = whole(`(employee|emp|staff|personnel|worker|associate|payroll|person|hr) ?(id|number|no|nr|num|code)|matricule`)
	statusHeading = whole(`((employment|employee|emp|staff|worker|hr|contract|account|user|position|assignment|current) ?)?status|statut|estatus`)
	yesIfWorking  = whole(`(is ?|currently |account ?)?(active|enabled|employed)( status)?`)
	yesIfGone     = whole(`(is ?|has |account ?)?(terminated|inactive|disabled|left|leaver)`)
	exitHeading   = whole(`(date (of )?)?(termination|terminated|separation|exit|leaving|left|resignation)( ?date| on)?|term date|last (working )?day( of work| worked)?`)
	endHeading    = whole(`(contract |employment )?end ?date|(contract|employment) end|end of (contract|employment)`)
	startHeading  = whole(`(date (of )?)?(re ?hire|hire|start|joining)( ?date)?`)

	workingStatus = whole(`(active|current|employed|enabled|working|in post|actif|activo|activa)( employee| staff| payroll eligible| (full|part) time| on leave)?|(on )?(\w+ )?leave( of absence)?|on (probation|notice)|probation(ary)?|notice period|new hire|pre ?hire|onboarding`)
	goneStatus    = whole(`(terminated|termed|resigned|dismissed|retired|deceased|separated|departed|left|leaver|former|ex employee|inactive|inactif|inactivo|inactiva|disabled|offboarded)( employee| staff| voluntary| involuntary)?|(contract )?ended|end of contract`)
	contractKind  = whole(`((full|part) ?time|permanent|regular|temporary|temp|fixed term|contract|contractor|consultant|volunteer|intern|casual|seasonal|employee|staff|national|international| )*`)
	// Under a heading that may be about something else, these still look like a leaver's.
	suspectStatus = whole(`terminated|resigned|dismissed|deceased|leaver|left|inactive`)
)

func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`^(` + pattern + `)$`) }

func spell(field string) string {
	return strings.Join(words(strings.ReplaceAll(field, "#", " no ")), " ")
}

// employment is the columns of a list that say who still works there.
type employment struct {
	header []string
	today  time.Time

	id                            int   // or -1
	statuses, ifWorking, ifGone   []int // the last two hold yes or no
	exits, ends, starts, doubtful []int // the first three hold dates
}

func (l *List) employmentColumns(now time.Time) *employment {
	e := &employment{header: l.Header, id: -1, today: time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, time.UTC)}
	if !l.people {
		return e
	}
	for column, typed := range l.Header {
		switch heading := spell(typed); {
		case idHeading.MatchString(heading) || heading == "id":
			if e.id < 0 || spell(l.Header[e.id]) == "id" {
				e.id = column
			}
		case statusHeading.MatchString(heading):
			e.statuses = append(e.statuses, column)
		case yesIfWorking.MatchString(heading):
			e.ifWorking = append(e.ifWorking, column)
		case yesIfGone.MatchString(heading):
			e.ifGone = append(e.ifGone, column)
		case exitHeading.MatchString(heading):
			e.exits = append(e.exits, column)
		case endHeading.MatchString(heading):
			e.ends = append(e.ends, column)
		case startHeading.MatchString(heading):
			e.starts = append(e.starts, column)
		case strings.Contains(heading, "status") || strings.Contains(heading, "employ") || heading == "state":
			e.doubtful = append(e.doubtful, column)
		}
	}
	return e
}

// read gives a person her id, and reports whether she has left.
func (e *employment) read(p *Person) (left bool, err error) {
	if e.id >= 0 && !isBlank(p.Fields[e.id]) {
		if err := checkValue(p.Fields[e.id]); err != nil {
			return false, err
		}
		p.ID = plainID(p.Fields[e.id])
	}
	status, err := e.status(p.Fields)
	if err != nil || status == gone {
		return status == gone, err
	}
	exit, err := e.passed(p.Fields, e.exits)
	switch {
	case err != nil:
		return false, err
	case exit >= 0 && status == working:
		return false, fmt.Errorf("its status is that of present staff, but its %q has passed: correct one of them", e.header[exit])
	case exit >= 0:
		return true, nil
	case status == working:
		return false, nil // a contract is often renewed before its date is
	}
	if end, err := e.passed(p.Fields, e.ends); err != nil || end >= 0 {
		return err == nil, err
	}
	for _, column := range e.doubtful {
		if suspectStatus.MatchString(spell(p.Fields[column])) {
			return false, fmt.Errorf(`its %q is %q: if that column says who has left, head it "status", and if not, delete it`, e.header[column], p.Fields[column])
		}
	}
	return false, nil
}

// plainID overlooks the zeros and the apostrophe that a spreadsheet takes away or adds.
func plainID(typed string) string {
	id := strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(typed), "'"), ".0")
	return cmp.Or(strings.TrimLeft(id, "0"), "0")
}

// status is what a row's statuses agree on.
func (e *employment) status(row []string) (status standing, err error) {
	first := -1
	for _, column := range slices.Concat(e.statuses, e.ifWorking, e.ifGone) {
		said, known := e.standing(column, row[column])
		switch {
		case !known:
			return unstated, fmt.Errorf(`it is not clear whether %q, in the column %q, means that this person has left: write "active" or "terminated", or delete the column`, row[column], e.header[column])
		case said == unstated:
		case status == unstated:
			status, first = said, column
		case said != status:
			return unstated, fmt.Errorf("its %q and its %q disagree on whether this person has left: correct one of them", e.header[first], e.header[column])
		}
	}
	return status, nil
}

func (e *employment) standing(column int, field string) (s standing, known bool) {
	yes, no := working, gone
	if slices.Contains(e.ifGone, column) {
		yes, no = gone, working
	}
	isYesOrNo, typed, spelled := !slices.Contains(e.statuses, column), strings.ToLower(field), spell(field)
	switch {
	case isBlank(field):
		return unstated, true
	case isYesOrNo && slices.Contains([]string{"yes", "y", "true", "1"}, typed):
		return yes, true
	case isYesOrNo && slices.Contains([]string{"no", "n", "false", "0"}, typed):
		return no, true
	case workingStatus.MatchString(spelled):
		return working, true
	case goneStatus.MatchString(spelled):
		return gone, true
	}
	return unstated, spelled != "" && contractKind.MatchString(spelled)
}

// passed returns the first of some columns whose date is before today, or -1. Someone who was hired again since has not left.
func (e *employment) passed(row []string, columns []int) (int, error) {
	for _, column := range columns {
		readings, ok := readDate(row[column])
		isPast := func(day time.Time) bool { return day.Before(e.today) }
		switch {
		case !ok:
			return -1, fmt.Errorf("%q, in the column %q, is not a date: write it as 2027-01-31", row[column], e.header[column])
		case !slices.ContainsFunc(readings, isPast) || e.hiredAfter(row, readings):
		case !isPast(slices.MaxFunc(readings, time.Time.Compare)):
			return -1, fmt.Errorf("%q, in the column %q, may have passed or not, by whether the day or the month comes first: write it as 2027-01-31", row[column], e.header[column])
		default:
			return column, nil
		}
	}
	return -1, nil
}

// hiredAfter holds only if it does by every reading of both dates.
func (e *employment) hiredAfter(row []string, end []time.Time) bool {
	return slices.ContainsFunc(e.starts, func(column int) bool {
		start, _ := readDate(row[column])
		return start != nil && slices.MinFunc(start, time.Time.Compare).After(slices.MaxFunc(end, time.Time.Compare))
	})
}

var (
	dateLayouts = []string{"2006 1 2", "20060102", "2 1 2006", "1 2 2006", "2 1 06", "1 2 06", "2 Jan 2006", "2 Jan 06", "Jan 2 2006", "2 January 2006", "January 2 2006"}
	timeOfDay   = regexp.MustCompile(`[T ]\d\d?:\d\d.*`)
)

// readDate returns each day that a field may mean. That is none for a blank, and for the ancient dates that databases write for one.
func readDate(field string) (readings []time.Time, ok bool) {
	plain := strings.Join(strings.FieldsFunc(timeOfDay.ReplaceAllString(field, ""), func(r rune) bool { return strings.ContainsRune(" -/.,", r) }), " ")
	ok = isBlank(field) || strings.Trim(plain, "0 ") == ""
	for _, layout := range dateLayouts {
		day, err := time.Parse(layout, plain)
		if ok = ok || err == nil; err == nil && day.Year() > 1970 {
			readings = append(readings, day)
		}
	}
	return readings, ok
}
