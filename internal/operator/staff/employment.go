package staff

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/team"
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
	idHeading     = whole(`(employee|empl?|staff|personnel|worker|associate|payroll|person|hr) ?(id|number|no|nr|num|code)|matricule|(id|numero|no) (de )?empleado`)
	statusHeading = whole(`((employment|employee|empl?|staff|worker|hr|contract|account|user|position|assignment|current) ?)?status( name| code| description)?|statut|estatus`)
	yesIfWorking  = whole(`(is ?|currently |account ?)?(active|enabled|employed)( status)?`)
	yesIfGone     = whole(`(is ?|has |account ?)?(terminated|inactive|left|leaver)|account ?disabled`)
	exitHeading   = whole(`(actual |effective |employment )?(date (of )?)?(termination|terminated|separation|exit|leaving|relieving|left|resignation)(( effective)? ?date| on)?|term date|last (working )?(day|date)( of work| of employment| worked)?|leaver date|end employment date`)
	endHeading    = whole(`(contract |employment )?end ?date|(contract|employment) end|end of (contract|employment)`)
	startHeading  = whole(`((most recent|latest|last|current|original) )?(date (of )?)?(re ?hire|hire|start|joining)( ?date)?`)

	workingStatus = whole(`(active|current|employed|enabled|working|in post|actif|activo|activa)( employee| staff| payroll eligible| (full|part) time| on leave)?|(on )?(\w+ )?leave( of absence)?|on (probation|notice)|probation(ary)?|notice period|new hire|pre ?hire|onboarding`)
	goneStatus    = whole(`(terminated|termed|resigned|dismissed|retired|deceased|separated|departed|left|leaver|former|ex employee|inactive|inactif|inactivo|inactiva|disabled|offboarded)( employee| staff| voluntary| involuntary)?|(contract )?ended|end of contract`)
	contractKind  = whole(`((full|part) ?time|permanent|regular|temporary|temp|fixed term|contract|contractor|consultant|volunteer|intern|casual|seasonal|employee|staff|national|international| )*`)

	// These headings may be about something else, such as a disability or a journey. What looks like a leaver's there stops the command.
	suspectHeading     = whole(`.*(status|employ).*|state|estado|situation|etat`)
	suspectYesHeading  = whole(`(is ?)?disabled`)
	suspectDateHeading = whole(`.*(terminat|separation|leaving|departure|offboard|last day|sortie|baja|fin de contrat).*`)
	suspectStatus      = whole(`(terminated|termed|resigned|dismissed|deceased|leaver|left|former|offboarded|withdrawn|inacti(ve|f|vo|va)|sortie?|baja)( .*)?`)

	// These are vaguer still. They keep nobody out of a list, and only stop the commands that look for leavers.
	vagueExitHeading  = regexp.MustCompile(`\b(leave|leaver|left|exit|resign\w*|dismiss\w*|retire\w*|cessation|discharge|depart|austritt\w*)\b|\b(end|ended|finish|until|last)\b.*\b(employ|service|assignment|contract|work|job)|\b(employ|service|assignment|contract|work|job).*\b(end|ended|finish|until|expiry)\b`)
	vagueStartHeading = regexp.MustCompile(`hire|hiring|start|join|return|reinstat|embauche|ingreso`)

	// hint matches the brackets in which a heading says how to fill its column in.
	hint = regexp.MustCompile(`(?i)[(\[][^()\[\]]*(yy|active|y/n|yes|read only)[^()\[\]]*[)\]]`)
)

func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`^(` + pattern + `)$`) }

func spell(field string) string {
	return strings.Join(words(strings.ReplaceAll(field, "#", " no ")), " ")
}

func spellHeading(typed string) string { return spell(hint.ReplaceAllString(typed, " ")) }

func isIDHeading(typed string) bool {
	heading := spellHeading(typed)
	return heading == "id" || idHeading.MatchString(heading)
}

// employment is the columns of a list that say who still works there.
type employment struct {
	header []string
	today  time.Time
	order  dateOrder

	id                                int   // or -1
	statuses, ifWorking, ifGone       []int // the last two hold yes or no
	exits, ends, starts               []int // these hold dates
	vagueExits, vagueStarts           []int
	suspect, suspectYes, suspectDates []int

	told map[string]standing // the statuses that the operator has explained

	// What the rows so far have shown.
	saysWorking  map[int]bool // by column
	saysAnything bool         // some field has a status, or the date of an exit
}

func (l *List) employmentColumns(now time.Time) *employment {
	e := &employment{header: l.Header, id: -1, saysWorking: make(map[int]bool), today: time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, time.UTC)}
	if !l.people {
		return e
	}
	for column, typed := range l.Header {
		switch heading := spellHeading(typed); {
		case isIDHeading(typed):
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
		case suspectYesHeading.MatchString(heading):
			e.suspectYes = append(e.suspectYes, column)
		case suspectDateHeading.MatchString(heading):
			e.suspectDates = append(e.suspectDates, column)
			fallthrough
		case suspectHeading.MatchString(heading):
			e.suspect = append(e.suspect, column)
		}
		switch heading := spellHeading(typed); {
		case slices.Contains(slices.Concat(e.exits, e.ends, e.starts), column):
		case vagueExitHeading.MatchString(heading):
			e.vagueExits = append(e.vagueExits, column)
		case vagueStartHeading.MatchString(heading):
			e.vagueStarts = append(e.vagueStarts, column)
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
	lastDay, exits := e.lastDayToCome(p.Fields), e.exits
	if lastDay >= 0 { // she is serving her notice
		exits = slices.DeleteFunc(slices.Clone(exits), func(column int) bool { return strings.Contains(spell(e.header[column]), "resignation") })
	}
	status, column, err := e.status(p.Fields, lastDay >= 0)
	e.saysAnything = e.saysAnything || status != unstated || lastDay >= 0
	if err == nil && status == gone && lastDay >= 0 {
		return false, fmt.Errorf("its status is that of a leaver, but its %q is still to come: correct one of them", e.header[lastDay])
	}
	if err != nil {
		return false, err
	}
	if status == gone {
		e.noteLeaving(p, column)
		return true, nil
	}
	exit, err := e.passed(p.Fields, exits)
	switch {
	case err != nil:
		return false, err
	case exit >= 0 && status == working:
		return false, fmt.Errorf("its status is that of present staff, but its %q has passed: correct one of them", e.header[exit])
	case exit >= 0:
		return e.leftByDate(p, exit), nil
	case status == working:
		return false, nil // a contract is often renewed before its date is
	}
	if end, err := e.passed(p.Fields, e.ends); err != nil || end >= 0 {
		return err == nil && e.leftByDate(p, end), err
	}
	if p.isUnstated = lastDay < 0; p.isUnstated {
		p.doubt = e.checkVagueExits(p.Fields)
	}
	return false, e.checkSuspects(p.Fields)
}

func (e *employment) noteLeaving(p *Person, column int) {
	e.saysAnything, p.Why = true, fmt.Sprintf("%s is %s", e.header[column], cmp.Or(p.Fields[column], "blank"))
}

// leftByDate takes the column of an exit that has passed. It is false if she may have been hired again since.
func (e *employment) leftByDate(p *Person, exit int) bool {
	for _, column := range slices.Concat(e.starts, e.vagueStarts) {
		switch {
		case !e.mayBeLater(p.Fields[column], p.Fields[exit]):
			continue
		case slices.Contains(e.starts, column):
			p.doubt = fmt.Errorf("its %q may be later than its %q or not, by whether the day or the month comes first: write them as 2027-01-31", e.header[column], e.header[exit])
		default:
			p.doubt = fmt.Errorf(`its %q is later than its %q: if she was hired again, head that column "rehire date", and if not, delete it`, e.header[column], e.header[exit])
		}
		return false
	}
	e.noteLeaving(p, exit)
	return true
}

// mayBeLater reports whether one date follows another, in some order of day and month that fits both.
func (e *employment) mayBeLater(one, other string) bool {
	return slices.ContainsFunc([]dateOrder{dayFirst, monthFirst}, func(order dateOrder) bool {
		first, _ := cmp.Or(e.order, order).readDate(one)
		second, _ := cmp.Or(e.order, order).readDate(other)
		return first != nil && second != nil && first[0].After(second[0])
	})
}

func (e *employment) checkVagueExits(row []string) error {
	for _, column := range e.vagueExits {
		if readings, _ := e.order.readDate(row[column]); slices.ContainsFunc(readings, e.today.After) && !e.hiredAfter(row, readings) {
			return fmt.Errorf(`its %q has passed: if that column says who has left, head it "termination date", and if not, delete it`, e.header[column])
		}
	}
	return nil
}

// unmarked returns a column that marks others as present staff and is blank in a row that nothing else decides, or -1. Some exports
// mark their leavers in just that way. It is known only once every row is read.
func (e *employment) unmarked(p Person) int {
	for _, column := range slices.Concat(e.statuses, e.ifWorking) {
		if p.isUnstated && e.saysWorking[column] && isBlank(p.Fields[column]) {
			return column
		}
	}
	return -1
}

// doubtOf says why a row that counts as present staff may be a leaver's, or is nil.
func (e *employment) doubtOf(p Person) error {
	column := e.unmarked(p)
	if column < 0 {
		return p.doubt
	}
	advice := "fill it in"
	if e.told != nil {
		advice = "fill it in, or add --left blank or --active blank"
	}
	return fmt.Errorf("its %q is blank, where other rows say that their people work here: %s", e.header[column], advice)
}

// lastDayToCome returns a column with an exit that is ahead by every reading, or -1. A year such as 9999 stands for none.
func (e *employment) lastDayToCome(row []string) int {
	for _, column := range e.exits {
		readings, _ := e.order.readDate(row[column])
		if readings != nil && slices.MinFunc(readings, time.Time.Compare).After(e.today) && readings[0].Before(e.today.AddDate(10, 0, 0)) {
			return column
		}
	}
	return -1
}

func (e *employment) checkSuspects(row []string) error {
	doubt := func(column int, heading string) error {
		return fmt.Errorf(`its %q is %q: if that column says who has left, head it %q, and if not, delete it`, e.header[column], row[column], heading)
	}
	for _, column := range e.suspect {
		if suspectStatus.MatchString(spell(row[column])) {
			return doubt(column, "status")
		}
	}
	for _, column := range e.suspectYes {
		if isYes(row[column]) {
			return doubt(column, "account disabled")
		}
	}
	for _, column := range e.suspectDates {
		if readings, _ := e.order.readDate(row[column]); slices.ContainsFunc(readings, e.today.After) && !e.hiredAfter(row, readings) {
			return doubt(column, "termination date")
		}
	}
	return nil
}

func isYes(field string) bool {
	return slices.Contains([]string{"yes", "y", "true", "1"}, strings.ToLower(field))
}

// formattedNumber matches a whole number, with the marks and the decimal zeros of a cell's format.
var formattedNumber = regexp.MustCompile(`^(\d+|\d{1,3}([,. '’]\d{3})+)([.,]00?)?$`)

// plainID overlooks the zeros, the marks and the quotes that a spreadsheet takes away or adds.
func plainID(typed string) string {
	id := strings.Trim(strings.ToLower(text.PlainDigits(norm.NFKC.String(team.DisplayName(typed)))), `='" `)
	if number := formattedNumber.FindStringSubmatch(id); number != nil {
		id = strings.Join(strings.FieldsFunc(number[1], func(r rune) bool { return !unicode.IsDigit(r) }), "")
	}
	return cmp.Or(strings.TrimLeft(id, "0"), "0")
}

// status is what a row's statuses agree on, and the first column that says so.
func (e *employment) status(row []string, onNotice bool) (status standing, first int, err error) {
	for _, column := range slices.Concat(e.statuses, e.ifWorking, e.ifGone) {
		said, known := e.standing(column, row[column])
		e.saysWorking[column] = e.saysWorking[column] || said == working
		switch {
		case !known:
			advice := `write "active" or "terminated", or delete the column`
			if e.told != nil {
				advice = "give it with --active or --left"
			}
			return unstated, column, fmt.Errorf("it is not clear whether %q, in the column %q, means that this person has left: %s", row[column], e.header[column], advice)
		case said == unstated, onNotice && spell(row[column]) == "resigned":
		case status == unstated:
			status, first = said, column
		case said != status:
			return unstated, column, fmt.Errorf("its %q and its %q disagree on whether this person has left: correct one of them", e.header[first], e.header[column])
		}
	}
	return status, first, nil
}

func (e *employment) standing(column int, field string) (s standing, known bool) {
	yes, no := working, gone
	if slices.Contains(e.ifGone, column) {
		yes, no = gone, working
	}
	isYesOrNo, typed, spelled := !slices.Contains(e.statuses, column), strings.ToLower(field), spell(field)
	switch {
	case e.told[typed] != unstated:
		return e.told[typed], true
	case isBlank(field):
		return unstated, true
	case isYesOrNo && isYes(field):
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
		readings, ok := e.order.readDate(row[column])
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
		start, _ := e.order.readDate(row[column])
		return start != nil && slices.MinFunc(start, time.Time.Compare).After(slices.MaxFunc(end, time.Time.Compare))
	})
}
