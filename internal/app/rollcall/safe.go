package rollcall

import (
	"cmp"
	"slices"

	helpdesk "tideline.example/driftwood/internal/endpoint/duty"
)

// This file decides who is safe. Rows store what each device has answered. All that can speak against a "safe" is a Doubt, and
// whatever is shown, counted or sent to another seat comes from table.judge.

// unless takes away safety for any doubt, and returns the first. It never ends a call for help.
func (s State) unless(doubts ...Doubt) (State, Doubt) {
	if doubt := cmp.Or(doubts...); s == Safe && doubt != NoDoubt {
		return Seen, doubt
	}
	return s, NoDoubt
}

// A table is a call's rows, whether this device writes them or mirrors them. It is worked out at each read, so it is never behind.
type table struct {
	id        id
	endMs     int64 // zero while it is open
	rows      *listing
	doubt     Doubt // of all its rows
	doubtOf   func(listed) Doubt
	alarmedMs func(listed) int64
	person    func(name string) Person // by her answers alone
	concerns  map[string]*concern
	reports   reports
}

// A concern is what this device knows of a person beside her answers.
type concern struct {
	calls     []helpdesk.Trouble // to this duty desk, that are open and part of the record
	isCalling bool               // some call is open, if only one from long after the end
	spokeMs   int64              // the last of her words in any call that began before the end
	mailWaits bool
}

// judge gives a person her state, by her first row. The doubt is one that the row itself lacks.
func (t *table) judge(row listed) (State, Doubt) {
	c := t.concerns[row.name]
	if c != nil && c.calls != nil {
		return Help, NoDoubt
	}
	state, doubt := row.shown.unless(t.doubtOf(row), t.doubt, t.doubtBeside(row))
	r := t.reports[row.name]
	if r != nil && !r.withdrawn && state != Help && state != Safe && !c.speaksAgainstReports() && r.sureMs > t.lastAlarmMs(row) {
		return ReportedSafe, doubt
	}
	return state, doubt
}

// doubtBeside is the doubt of a person's concern. The table may never hear of a call that has been closed, so her "safe" must be later.
func (t *table) doubtBeside(row listed) Doubt {
	c := t.concerns[row.name]
	if c == nil || row.shown != Safe {
		return NoDoubt
	}
	isLater := func(a Answer) bool { return a.State == Safe && a.Time.UnixMilli() > c.spokeMs }
	if c.isCalling || c.mailWaits || (c.spokeMs != 0 && !slices.ContainsFunc(t.person(row.name).Answers, isLater)) {
		return MailWaiting
	}
	return NoDoubt
}

func (c *concern) speaksAgainstReports() bool { return c != nil && (c.isCalling || c.mailWaits) }

// lastAlarmMs is the last time at which a person gave cause for alarm. A report counts only if it is later.
func (t *table) lastAlarmMs(row listed) int64 {
	if c := t.concerns[row.name]; c != nil {
		return max(t.alarmedMs(row), c.spokeMs)
	}
	return t.alarmedMs(row)
}

// concernOf makes one if need be. It returns nil for someone who has no row.
func (t *table) concernOf(name string) *concern {
	if row, found := t.rows.find(name); found && !row.further && t.concerns[name] == nil {
		t.concerns[name] = new(concern)
	}
	return t.concerns[name]
}

// addConcerns completes a table.
func (s *Set) addConcerns(t *table) *table {
	t.concerns, t.reports = make(map[string]*concern), s.reports[t.id]
	for name := range t.reports {
		t.concernOf(name)
	}
	for _, call := range s.Duty.Troubles() {
		call = s.byRelays(call)
		c := t.concernOf(call.From)
		if c == nil {
			continue
		}
		if c.isCalling = c.isCalling || call.Open; call.Open && !beganAfter(call, lastKeptMs(t.endMs)) {
			c.calls = append(c.calls, call)
		}
		if !beganAfter(call, t.endMs) {
			c.spokeMs = max(c.spokeMs, call.Spoke.UnixMilli())
		}
	}
	for device := range s.waiting {
		if s.earliestMs() >= lastKeptMs(t.endMs) || s.Cards.Usable(device) == nil {
			continue
		}
		if c := t.concernOf(s.Cards.AddressOf(device)); c != nil {
			c.mailWaits = true
		}
	}
	return t
}

// cutOff is the doubt of a table that answers cannot reach.
func cutOff(isCutOff bool) Doubt {
	if isCutOff {
		return NotReceiving
	}
	return NoDoubt
}
