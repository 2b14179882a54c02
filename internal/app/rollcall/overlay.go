package rollcall

import (
	"cmp"
	"slices"
	"time"

	helpdesk "tideline.example/driftwood/internal/endpoint/duty"
)

// A table is a call's rows, whether this device writes them or mirrors them.
type table struct {
	id        id
	endMs     int64 // zero while it is open
	rows      *listing
	state     func(listed) State // of a person, by her first row
	alarmedMs func(listed) int64
	person    func(name string) Person
}

func (s *Set) ownTable(c *call) *table {
	hindrance := s.hindranceOf(c)
	s.foldsOf(c)
	t := &table{id: c.id, rows: s.listingOf(c), endMs: s.endMs(c)}
	t.state = func(row listed) State { return row.shown.despite(hindrance) }
	t.alarmedMs = func(row listed) int64 { return s.alarmedMs(c, row.name) }
	t.person = func(name string) Person {
		row := s.person(c, name)
		if shown := row.State.despite(hindrance); shown != row.State {
			row.State, row.Doubt = shown, NotReceiving
		}
		return row
	}
	return t
}

// alarmedMs is the last time at which any of a person's rows came to need help, or may have lost a call for it.
func (s *Set) alarmedMs(c *call, of string) int64 {
	first, _ := s.listingOf(c).find(of)
	ms := first.alarmedMs
	for _, device := range s.foldsOf(c).byAddress[of] {
		row, _ := s.listingOf(c).find(device.name)
		ms = max(ms, row.alarmedMs)
	}
	return ms
}

// An overlay is what this device knows of a table's people beside their answers. It is worked out at each read, so it is never behind.
type overlay struct {
	states  map[string]State
	calls   map[string][]helpdesk.Trouble // that are open
	spokeMs map[string]int64              // the last of each person's words in any call
}

// overlay makes Help of an open call to this duty desk. A report counts only if it came after all that gave cause for alarm.
func (s *Set) overlay(t *table) overlay {
	o := overlay{make(map[string]State), make(map[string][]helpdesk.Trouble), make(map[string]int64)}
	for _, call := range s.Duty.Troubles() {
		call = s.byRelays(call)
		// One that began after the end is no part of the record. While it is open, a recent table must still not show her as safe.
		if _, found := t.rows.find(call.From); !found || (beganAfter(call, t.endMs) && (!call.Open || beganAfter(call, lastKeptMs(t.endMs)))) {
			continue
		}
		if !beganAfter(call, t.endMs) {
			o.spokeMs[call.From] = max(o.spokeMs[call.From], call.Spoke.UnixMilli())
		}
		if call.Open {
			o.states[call.From], o.calls[call.From] = Help, append(o.calls[call.From], call)
		}
	}
	for name, ms := range o.spokeMs {
		// The table may never hear of a call that has been closed, and her "safe" may be from before it.
		if row, _ := t.rows.find(name); o.calls[name] == nil && t.state(row) == Safe && !t.person(name).hasAnsweredSince(ms) {
			o.states[name] = Seen
		}
	}
	for name, r := range s.reports[t.id] {
		row, found := t.rows.find(name)
		if !found || row.further || r.withdrawn || o.calls[name] != nil {
			continue
		}
		if state := o.stateOf(t, row); state != Help && state != Safe && r.sureMs > o.alarmedMs(t, row) {
			o.states[name] = ReportedSafe
		}
	}
	return o
}

// byRelays corrects the start of a call for the error of this device's clock.
func (s *Set) byRelays(call helpdesk.Trouble) helpdesk.Trouble {
	now, _ := s.nowMs()
	call.Since = call.Since.Add(time.Duration(now-s.wallMs()) * time.Millisecond).Truncate(time.Millisecond)
	return call
}

func beganAfter(call helpdesk.Trouble, endMs int64) bool {
	return endMs != 0 && min(call.Since.UnixMilli(), call.Spoke.UnixMilli()) > endMs
}

// restsOn reports whether some table may have a "safe" or a report from before a call, which would count again without it.
func (s *Set) restsOn(help helpdesk.Trouble) bool {
	const clockError = 24 * time.Hour
	help = s.byRelays(help)
	spans := func(h header, guessed bool, closedMs int64) bool {
		return guessed || (h.startMs < help.Spoke.Add(clockError).UnixMilli() && !beganAfter(help, cmp.Or(closedMs, h.untilMs)))
	}
	return slices.ContainsFunc(s.calls, func(c *call) bool { return c.mine && !c.deleted && spans(c.header, c.guessed, c.closedMs) }) ||
		slices.ContainsFunc(s.mirrors, func(m *mirror) bool { return !m.deleted && spans(m.header, m.guessed, m.closedMs) })
}

// alarmedMs is the last time at which a person gave cause for alarm.
func (o overlay) alarmedMs(t *table, row listed) int64 {
	return max(t.alarmedMs(row), o.spokeMs[row.name])
}

func (p Person) hasAnsweredSince(ms int64) bool {
	return slices.ContainsFunc(p.Answers, func(a Answer) bool { return a.Time.UnixMilli() > ms })
}

func (o overlay) stateOf(t *table, row listed) State {
	if state, found := o.states[row.name]; found {
		return state
	}
	return t.state(row)
}

func (o overlay) recount(t *table, d *Call) {
	for name, state := range o.states {
		row, _ := t.rows.find(name)
		d.Counts[t.state(row)]--
		d.Counts[state]++
	}
}

// Names lists the people who are in some states, or in any if none is given, by state and then by name.
func (s *Set) Names(typed string, wanted []State) ([]string, error) {
	t, err := s.findTable(typed)
	if err != nil {
		return nil, err
	}
	var byState [shownStates][]string
	o := s.overlay(t)
	for _, row := range t.rows.all() {
		if row.further {
			continue
		}
		if state := o.stateOf(t, row); len(wanted) == 0 || slices.Contains(wanted, state) {
			byState[state] = append(byState[state], row.name)
		}
	}
	return slices.Concat(byState[:]...), nil
}

// People describes some of those.
func (s *Set) People(typed string, names []string) (people []Person, err error) {
	t, err := s.findTable(typed)
	if err != nil {
		return nil, err
	}
	o := s.overlay(t)
	for _, name := range names {
		row := s.named(t.person(name))
		if calls := o.calls[name]; calls != nil && row.State != Help {
			call := slices.MaxFunc(calls, func(a, b helpdesk.Trouble) int {
				return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Device, b.Device))
			})
			row.Answer = &Answer{State: Help, Time: call.Since.Round(time.Second), TimeBy: ByArrival, Text: call.Text, Location: call.Place}
			row.Answers = append(row.Answers, *row.Answer)
		}
		if state, found := o.states[name]; found {
			if row.State == Safe && state != Help {
				row.Doubt = MailWaiting
			}
			row.State, row.Calling = state, state == Help
		}
		if r := s.reports[t.id][name]; r != nil && !r.withdrawn {
			row.Report = &Report{By: r.by.seat, ByName: s.Cards.Nameplate(r.by.seat).Text, How: r.how, Time: time.UnixMilli(r.atMs)}
		}
		people = append(people, row)
	}
	return people, nil
}

// named gives a row the display name that this device knows, if it knows one.
func (s *Set) named(p Person) Person {
	if display, desk := s.DisplayName(p.Name); display != "" {
		p.DisplayName, p.DeskName = display, desk
	}
	return p
}

// NotSafe lists everyone of a table who is not safe by her own word. It fails if the table lacks people.
// A copy spares nobody unless Refresh has just found it up to date, since the seat that has the table may have died a moment ago.
func (s *Set) NotSafe(typed string, isFresh bool) ([]string, error) {
	d, err := s.Find(typed)
	if err == nil && (d.Unknown > 0 || d.Uncounted) {
		err = errLacksPeople
	}
	if err != nil {
		return nil, err
	}
	if !d.Mine && !isFresh {
		return s.Names(typed, nil)
	}
	return s.Names(typed, []State{Help, NotReached, Reached, Seen, Revoked, ReportedSafe})
}

// Matching keeps those of some people whose name and display name pass a test.
func (s *Set) Matching(typed string, names []string, matches func(string) bool) ([]string, error) {
	c, m, err := s.findAny(typed)
	if err != nil {
		return nil, err
	}
	row := func(name string) Person { return Person{Name: name} }
	if c == nil { // only its rows may have their display names
		row = s.mirrorTable(m).person
	}
	return slices.DeleteFunc(names, func(name string) bool { return !matches(name + " " + s.named(row(name)).DisplayName) }), nil
}
