// Package hrsync decides what an HR export changes: who is invited, whose details are new, and who is revoked.
//
// It goes by employees' ids, and only by what the export says. A row that is missing says nothing, since an export can be cut short.
package hrsync

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/text"
)

// A Network is what the desk and the relays know before the export is applied.
type Network struct {
	Employees []desk.Employee
	// Present has each person's name that was ever enrolled or invited, and says whether it still may have a device or an invitation.
	Present     map[string]bool
	Enrolled    map[string]bool        // those of them that have, or have had, a device
	Reserved    map[string]bool        // further devices and duty addresses
	Invitations map[string]string      // the state of this desk's latest for each name
	Seats       map[string]string      // the person who has each dispatcher's device, or "" if the desk was not told
	Unseen      map[string]time.Time   // the further devices that have long been silent, and when they were last seen
	NameInDoubt map[string]bool        // the people whose devices may bear another display name than the desk's
	IsSilent    func(name string) bool // if set, whether a name's cell does not answer
	Draw        func(id string, spell int) string
}

// Choices are the operator's.
type Choices struct {
	Link          bool     // a row may be linked to a name by its spelling
	Renumbered    bool     // a name may pass to another id
	Renamed       bool     // an id may pass to another display name
	Revoke        []string // some of those that are missing or unseen
	RevokeMissing bool
}

// A Kind is what a plan does for a name, or only says of it.
type Kind string

// The first four are done. The others are for the operator to look at.
const (
	Link     Kind = "link"
	Invite   Kind = "invite"
	Update   Kind = "update"
	Revoke   Kind = "revoke"
	Missing  Kind = "missing"   // her row is not in the export
	Unseen   Kind = "unseen"    // a further device
	NoDevice Kind = "no_device" // she is present staff, and was revoked or had her invitation withdrawn
	NoID     Kind = "no_id"     // the desk does not know whose it is
)

// Kinds lists them in the order of a plan.
var Kinds = []Kind{Link, Invite, Update, Revoke, Missing, Unseen, NoDevice, NoID}

// A Step is one line of a plan.
type Step struct {
	Kind        Kind   `json:"action"`
	Name        string `json:"name"`
	ID          string `json:"employee_id,omitzero"`
	DisplayName string `json:"display_name,omitzero"`
	Detail      string `json:"detail,omitzero"`
}

// A Plan is all that applying an export does.
type Plan struct {
	Steps        []Step
	Employees    []desk.Employee   // everyone whom the desk then knows, in order
	DisplayNames map[string]string // those to sign
	People       []string          // who lose every device
	Devices      []string          // that are revoked alone

	Invited []staff.Person `json:"-"`
	Waiting int            `json:"-"` // the rows that are left alone, since their names' cells do not answer
	// LacksStaff says that one of those rows is of present staff whom Employees does not list.
	LacksStaff bool `json:"-"`
}

// Hash names a plan, together with any terms on which it is carried out. Mere remarks are left out, since those change with time.
func (p *Plan) Hash(terms ...any) string {
	done := *p
	done.Steps = slices.DeleteFunc(append([]Step{}, p.Steps...), func(s Step) bool { return slices.Index(Kinds, s.Kind) > slices.Index(Kinds, Revoke) })
	sum := sha256.New()
	json.NewEncoder(sum).Encode([]any{done, terms})
	return fmt.Sprintf("%.6x", sum.Sum(nil))
}

// Count is how many steps of a kind the plan has.
func (p *Plan) Count(kind Kind) (n int) {
	for _, s := range p.Steps {
		if s.Kind == kind {
			n++
		}
	}
	return n
}

type planner struct {
	Network
	Choices
	Plan
	export     *staff.Export
	rows       []staff.Employee // those that need not wait
	whole      *planner         // if some do wait, what all the rows together come to
	doubted    map[int]bool     // by line
	byName     map[string]*desk.Employee
	byID       map[string][]*desk.Employee
	seatsOf    map[string][]string
	newcomers  map[string]staff.Employee // by display name
	renumbered map[string]bool
	retired    map[string]bool
	listed     map[string]bool // the names that a row accounts for
	problems   []error
}

const mostProblems = 1000

// New makes the plan, or names the rows whose meaning is in doubt. With that error comes a plan that only revokes those who plainly have left.
func New(export *staff.Export, network Network, choices Choices) (*Plan, error) {
	p := newPlanner(export, network, choices)
	if p.Waiting > 0 {
		// A row that waits may be all that shows that someone stays, so the guards first go through every row.
		p.whole = newPlanner(export, network, choices)
		p.whole.rows = export.Employees
		if err := p.whole.decide(); err != nil {
			return p.whole.plainLeavers(), err
		}
	}
	if err := p.decide(); err != nil {
		return p.plainLeavers(), err
	}
	return p.plan(), nil
}

func (p *planner) decide() error {
	p.linkAll()
	for _, row := range p.rows {
		if row.Left {
			p.leave(row)
		} else {
			p.stay(row)
		}
	}
	if p.problems == nil && p.export.Doubts == nil {
		p.account()
	}
	return errors.Join(p.export.Doubts, errors.Join(p.problems...))
}

// plainLeavers starts again, and goes only by the rows that mark as a leaver someone whom the desk knows under that id and that name.
func (p *planner) plainLeavers() *Plan {
	plain, claims := newPlanner(p.export, p.Network, Choices{}), make(map[string]string)
	for _, row := range p.export.Employees {
		claims[row.Name] = row.ID
	}
	for _, row := range plain.rows {
		if !row.Left || p.doubted[row.Line()] || p.Renumbered {
			continue
		}
		plain.linkDrawn(row)
		for _, e := range plain.byID[row.ID] {
			claim, isClaimed := claims[e.Name]
			if (row.Name == "" || row.Name == e.Name) && (!isClaimed || claim == row.ID) && !plain.isAnother(row, e) && plain.holdings(e) != nil {
				plain.retire(e, "has left: "+row.Why)
			}
		}
	}
	return plain.plan()
}

func newPlanner(export *staff.Export, network Network, choices Choices) *planner {
	p := &planner{Network: network, Choices: choices, export: export, byName: make(map[string]*desk.Employee), listed: make(map[string]bool), retired: make(map[string]bool)}
	p.newcomers, p.renumbered, p.doubted = make(map[string]staff.Employee), make(map[string]bool), make(map[int]bool)
	p.DisplayNames, p.seatsOf = make(map[string]string), make(map[string][]string)
	for _, seat := range slices.Sorted(maps.Keys(p.Seats)) {
		p.seatsOf[p.Seats[seat]] = append(p.seatsOf[p.Seats[seat]], seat)
	}
	for _, e := range network.Employees {
		p.byName[e.Name] = &e
	}
	p.index()
	p.passOverSilent()
	return p
}

func (p *planner) plan() *Plan {
	for _, name := range slices.Sorted(maps.Keys(p.byName)) {
		p.Plan.Employees = append(p.Plan.Employees, *p.byName[name])
	}
	slices.SortFunc(p.Steps, func(a, b Step) int {
		return cmp.Or(slices.Index(Kinds, a.Kind)-slices.Index(Kinds, b.Kind), strings.Compare(a.Name, b.Name))
	})
	slices.Sort(p.People)
	slices.Sort(p.Devices)
	return &p.Plan
}

func (p *planner) doubt(row staff.Employee, format string, args ...any) {
	p.doubted[row.Line()] = true
	if len(p.problems) < mostProblems {
		p.problems = append(p.problems, fmt.Errorf("line %d: %s", row.Line(), text.Safe(fmt.Sprintf(format, args...))))
	}
}

func (p *planner) step(kind Kind, e *desk.Employee, detail string) {
	p.Steps = append(p.Steps, Step{kind, e.Name, e.ID, e.DisplayName, detail})
}

var separators = strings.NewReplacer(",", " ", "-", " ")

// wordsOf overlooks a name's order, case and accents.
func wordsOf(name string) []string {
	return slices.Compact(slices.Sorted(slices.Values(text.NewQuery(separators.Replace(name)))))
}

// isAnother reports whether a row may be of someone else than the person who had its id. Many people share a word of their names,
// so one name must have all of the other's. While ids change too, a new name is no mere renaming.
func (p *planner) isAnother(row staff.Employee, e *desk.Employee) bool {
	switch {
	case p.Renamed && !p.Renumbered || row.Name == e.Name:
		return false
	case wasHiredLater(row, e):
		return true
	case row.DisplayName == e.DisplayName || row.DisplayName == "" || e.DisplayName == "":
		return false
	}
	short, long := wordsOf(e.DisplayName), wordsOf(row.DisplayName)
	if len(short) > len(long) {
		short, long = long, short
	}
	return !slices.Equal(short, long) && (len(short) < 2 || slices.ContainsFunc(short, func(word string) bool { return !slices.Contains(long, word) }))
}

// wasHiredLater is all that tells a namesake from the person who had her id.
func wasHiredLater(row staff.Employee, e *desk.Employee) bool {
	return e.HiredIn != "" && row.HiredIn > e.HiredIn
}

// holdings lists what can be revoked of a person: her name, and her seats.
func (p *planner) holdings(e *desk.Employee) []string {
	if p.Present[e.Name] {
		return append([]string{e.Name}, p.seatsOf[e.Name]...)
	}
	return p.seatsOf[e.Name]
}

// own returns the names of a row's person. It retires one of an earlier bearer of her id.
func (p *planner) own(row staff.Employee) (own []*desk.Employee) {
	for _, e := range p.byID[row.ID] {
		switch p.listed[e.Name] = true; {
		case e.Left && !p.Present[e.Name] || !p.isAnother(row, e):
			own = append(own, e)
		case p.holdings(e) != nil && p.Renumbered:
			p.doubt(row, `the id %s was that of %s (%s), and is now that of %s: give both their names from people.csv, in a column headed "device"`, row.ID, e.DisplayName, e.Name, row.DisplayName)
		case p.holdings(e) != nil && wasHiredLater(row, e):
			p.doubt(row, "the id %s was that of %s (%s), hired in %s, and is now that of someone hired in %s. If that is one person, add --renamed, and if not, revoke %s",
				row.ID, e.DisplayName, e.Name, e.HiredIn, row.HiredIn, strings.Join(p.holdings(e), " and "))
		case p.holdings(e) != nil:
			p.doubt(row, "the id %s was that of %s (%s), and is now that of %s. If that is one person, add --renamed, and if not, revoke %s", row.ID, e.DisplayName, e.Name, row.DisplayName, strings.Join(p.holdings(e), " and "))
		default:
			p.retire(e, "her id has gone to someone else")
		}
	}
	return own
}

func (p *planner) leave(row staff.Employee) {
	for _, e := range p.own(row) {
		e.DisplayName = cmp.Or(e.DisplayName, row.DisplayName)
		p.retire(e, "has left: "+row.Why)
	}
}

// retire takes a person's devices and her seats.
func (p *planner) retire(e *desk.Employee, why string) {
	if p.whole != nil && (p.whole.byName[e.Name] == nil || !p.whole.byName[e.Name].Left) {
		return
	}
	if e.Synced, e.Left = true, true; p.holdings(e) == nil || p.retired[e.Name] {
		return
	}
	p.People, p.retired[e.Name] = append(p.People, e.Name), true
	if p.Present[e.Name] {
		p.step(Revoke, e, why)
	}
	for _, seat := range p.seatsOf[e.Name] {
		p.Steps = append(p.Steps, Step{Revoke, seat, e.ID, e.DisplayName, "her dispatcher's device"})
	}
}

func (p *planner) stay(row staff.Employee) {
	own := p.own(row)
	current := slices.DeleteFunc(slices.Clone(own), func(e *desk.Employee) bool { return e.Left && !p.Present[e.Name] && e.Name != row.Name })
	if slices.ContainsFunc(current, func(e *desk.Employee) bool { return p.Present[e.Name] }) {
		current = slices.DeleteFunc(current, func(e *desk.Employee) bool { return !p.Present[e.Name] && !e.Synced && e.Name != row.Name })
	}
	if len(current) == 0 {
		current, p.newcomers[row.DisplayName] = append(current, p.add(p.unusedName(row.ID), row)), row
	}
	for _, e := range current {
		changes := p.describe(e, row)
		e.Synced, e.Left, p.listed[e.Name] = true, false, true
		// Only this desk's own invitation counts, since another's dies with its enroller.
		switch state := p.Invitations[e.Name]; {
		case !p.Enrolled[e.Name] && (state == "expired" || state == "" && p.Present[e.Name] || !e.Told && (state == "" || state == "open")):
			person := row.Person
			person.Name, e.Told = e.Name, false
			p.Invited = append(p.Invited, person)
			detail := map[string]string{"expired": "her last invitation has expired"}[state]
			if state == "" && !slices.Contains(own, e) && len(own) > 0 {
				detail = "her id is a leaver's: check that the export is not an old one"
			}
			p.step(Invite, e, detail)
			continue
		case !p.Present[e.Name]:
			p.step(NoDevice, e, "")
		}
		if changes != nil {
			p.step(Update, e, strings.Join(changes, ", "))
		}
	}
}

// describe gives a person her row's details, and says which are new. What the export has no column for stays as it is.
func (p *planner) describe(e *desk.Employee, row staff.Employee) (changes []string) {
	isNew := func(what, old, now string) bool {
		if p.export.Used[what] == nil || old == now {
			return false
		}
		if old != "" {
			now += " (was " + old + ")"
		}
		changes = append(changes, what+": "+strings.TrimSpace(now))
		return true
	}
	if isNew("name", e.DisplayName, row.DisplayName) {
		e.DisplayName, p.DisplayNames[e.Name] = row.DisplayName, row.DisplayName
	} else if p.NameInDoubt[e.Name] {
		p.DisplayNames[e.Name], changes = row.DisplayName, append(changes, "name: another desk may have changed it")
	}
	e.HiredIn = cmp.Or(row.HiredIn, e.HiredIn)
	if isNew("job", e.Job, row.Job) {
		e.Job = row.Job
	}
	if isNew("station", e.Station, row.Station) {
		e.Station = row.Station
	}
	if isNew("team", strings.Join(e.Teams, "; "), strings.Join(row.Teams, "; ")) {
		e.Teams = row.Teams
	}
	return changes
}

// account lists what no row has spoken of, and revokes those of them that the operator names.
func (p *planner) account() {
	named := make(map[string]bool)
	for _, name := range p.Choices.Revoke {
		named[name] = true
	}
	for _, name := range slices.Sorted(maps.Keys(p.byName)) {
		e := p.byName[name]
		switch namesake, isInvited := p.newcomers[e.DisplayName]; {
		case p.listed[name] || p.holdings(e) == nil && (e.Left || !e.Synced):
		case e.Left: // a run was cut short, and HR has since dropped her row
			delete(named, name)
			p.retire(e, "has left")
		case isInvited && !named[name] && (p.RevokeMissing || p.Renumbered) && p.holdings(e) != nil:
			p.doubt(namesake, `%s may be %s, who had the id %s. If so, write that name in a column headed "device", and add --renumbered. If not, add --revoke %[2]s`, namesake.DisplayName, name, e.ID)
		case named[name] || p.RevokeMissing:
			delete(named, name)
			p.retire(e, "is not in the export")
		default:
			p.step(Missing, e, "")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.Unseen)) {
		s := Step{Kind: Unseen, Name: name, Detail: "its present relays have never seen it"}
		if seen := p.Unseen[name]; !seen.IsZero() {
			s.Detail = "last seen on " + seen.UTC().Format(time.DateOnly)
		}
		if e := p.byName[cmp.Or(p.Seats[name], name[:strings.LastIndex(name, "--")])]; e != nil {
			if s.ID, s.DisplayName = e.ID, e.DisplayName; e.Left && (p.Present[e.Name] || p.Seats[name] != "") {
				delete(named, name)
				continue
			}
		}
		if named[name] {
			delete(named, name)
			s.Kind, p.Devices = Revoke, append(p.Devices, name)
		}
		p.Steps = append(p.Steps, s)
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		p.problems = append(p.problems, fmt.Errorf("--revoke %s: that is neither missing from the export nor unseen. To cut it off all the same, use driftwood-ops revoke", text.Safe(name)))
	}
	p.accountForStrangers()
}

// accountForStrangers also keeps a second desk from inviting everybody again.
func (p *planner) accountForStrangers() {
	var drawn []string
	for name, present := range p.Present {
		if present && p.byName[name] == nil && (p.IsSilent == nil || !p.IsSilent(name)) {
			if p.Steps = append(p.Steps, Step{Kind: NoID, Name: name}); staff.LooksDrawn(name) {
				drawn = append(drawn, name)
			}
		}
	}
	for seat, person := range p.Seats {
		if person == "" {
			p.Steps = append(p.Steps, Step{Kind: NoID, Name: seat, Detail: "a dispatcher's device that was added without --for"})
		}
	}
	if slices.Sort(drawn); drawn != nil {
		p.problems = append(p.problems, fmt.Errorf("another desk has synced %s, so this one would miss their leaving, or invite them twice: first run driftwood-ops adopt --from a copy of that desk's folder, or sync its people.csv here. Otherwise ask each which name her device shows, and write it in her row, in a column headed \"device\". Revoke any that is nobody's", desk.Some(drawn)))
	}
}
