package rollcall

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	helpdesk "tideline.example/driftwood/internal/endpoint/duty"
)

func (s *Set) ownTable(c *call) *table {
	s.foldsOf(c)
	return s.addConcerns(&table{
		id: c.id, rows: s.listingOf(c), endMs: s.endMs(c), doubt: s.doubtOfAll(c),
		doubtOf:   func(listed) Doubt { return NoDoubt },
		alarmedMs: func(row listed) int64 { return s.alarmedMs(c, row.name) },
		person:    func(name string) Person { return s.person(c, name) },
	})
}

func (s *Set) doubtOfAll(c *call) Doubt { return cutOff(s.hindranceOf(c) != endpoint.NoHindrance) }

// countsOf starts from the stored counts, so that it reads only the rows about which something else is known.
func (s *Set) countsOf(c *call) (counts [shownStates]int) {
	for stored, count := range c.counts {
		state, _ := State(stored).unless(s.doubtOfAll(c))
		counts[state] += count + s.foldsOf(c).shift[stored]
	}
	if !s.Duty.IsSeat() && len(s.reports[c.id]) == 0 && (len(s.waiting) == 0 || !s.mends(c)) {
		return counts
	}
	t := s.ownTable(c)
	for name := range t.concerns {
		row, _ := t.rows.find(name)
		counted, _ := row.shown.unless(t.doubt)
		state, _ := t.judge(row)
		counts[counted]--
		counts[state]++
	}
	return counts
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

// Names lists the people who are in some states, or in any if none is given, by state and then by name.
func (s *Set) Names(typed string, wanted []State) ([]string, error) {
	t, err := s.findTable(typed)
	if err != nil {
		return nil, err
	}
	var byState [shownStates][]string
	for _, row := range t.rows.all() {
		if row.further {
			continue
		}
		if state, _ := t.judge(row); len(wanted) == 0 || slices.Contains(wanted, state) {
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
	for _, name := range names {
		row, c := s.named(t.person(name)), t.concerns[name]
		if c != nil && c.calls != nil && row.State != Help {
			call := slices.MaxFunc(c.calls, func(a, b helpdesk.Trouble) int {
				return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Device, b.Device))
			})
			row.Answer = &Answer{State: Help, Time: call.Since.Round(time.Second), TimeBy: ByArrival, Text: call.Text, Location: call.Place}
			row.Answers = append(row.Answers, *row.Answer)
		}
		if first, found := t.rows.find(name); found {
			state, doubt := t.judge(first)
			row.State, row.Doubt, row.Calling = state, cmp.Or(doubt, row.Doubt), c != nil && c.isCalling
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
