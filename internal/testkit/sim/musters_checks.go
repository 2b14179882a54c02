package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Each table and each copy is judged by what the storm has seen the people do, and in which order.

// An utterance is an answer in the roll call, or a press of the help button.
type utterance struct {
	by          *Device
	help, press bool
	at          time.Duration
	dated       time.Time // an answer, by her phone
	stored      bool
	forgotten   bool          // her phone has been restored from before it
	withdrawn   bool          // she has since deleted the roll call or blocked its caller, so her phone may confirm it without its place
	outAt       time.Duration // since when the starting seat's relays have had to have it; zero until then
}

func (w *watches) noteSaid(d *Device, help, press bool) {
	u := &utterance{by: d, help: help, press: press, at: w.Elapsed()}
	if w.said = append(w.said, u); help {
		w.noteTouch(d)
		if w.touched != nil {
			w.touched(d)
		}
	}
	d.Endpoint.Sync(func() { u.stored = true })
}

func (m *musters) withdrawPlaces(d *Device) {
	for _, u := range m.said {
		u.withdrawn = u.withdrawn || u.by == d
	}
}

// lastSaid returns the number of a person's last utterance that passes a test, or -1.
func (m *musters) lastSaid(name string, passes func(*utterance) bool) int {
	for i, u := range slices.Backward(m.said) {
		if u.by.Address() == name && passes(u) {
			return i
		}
	}
	return -1
}

func isHelp(u *utterance) bool { return u.help }

func isSafe(u *utterance) bool { return !u.help }

func isRemembered(u *utterance) bool { return u.stored && !u.forgotten }

// safeOf returns the number of the "safe" that a row rests on, or -1.
func (m *musters) safeOf(row rollcall.Person) int {
	if row.Answer == nil || row.Answer.State != rollcall.Safe {
		return -1
	}
	if row.Answer.Location == nil {
		return m.lastSaid(row.Name, func(u *utterance) bool { return !u.help && u.withdrawn && u.dated.Equal(row.Answer.Time) })
	}
	number := int(row.Answer.Location.Longitude + 0.5)
	if u := m.said[number]; u.help || u.by.Address() != row.Name {
		return -1
	}
	return number
}

// A run is one life of a device's program, with the time at which a check first saw it.
type run struct {
	calls *rollcall.Set
	since time.Duration
}

// hasSettled reports whether a device has run for long enough to have sent and taken its mail.
func (m *musters) hasSettled(d *Device) bool {
	if m.runs[d].calls != d.RollCalls {
		m.runs[d] = run{d.RollCalls, m.Elapsed()}
	}
	return d.Up() && m.Elapsed()-m.runs[d].since >= time.Minute
}

// noteWhatIsOut takes a phone's word that her answer is saved. A press must become an answer while the roll call is open.
func (m *musters) noteWhatIsOut() {
	for _, d := range m.callers {
		last := m.lastSaid(d.Address(), isRemembered)
		if !d.Up() || last < 0 || !m.said[last].help || m.said[last].outAt != 0 {
			continue
		}
		u := m.said[last]
		own, _ := d.RollCalls.Find(m.call)
		isOut := m.saysHelp(d) && own.Delivery >= report.Saved
		if u.press {
			isOut = m.hasSettled(d) && isOpen(callFrom(d, d)) && m.closedAt == 0 && m.Elapsed()-max(u.at, m.startedAt) >= time.Minute
		}
		if isOut {
			u.outAt = m.Elapsed()
		}
	}
}

// A seatsRow is one person's at one seat. A restore gives the seat another disk.
type seatsRow struct {
	disk *world.Disk
	name string
}

func (m *musters) checkTables() {
	if m.call == "" {
		return
	}
	m.noteWhatIsOut()
	for _, seat := range m.living() {
		if !seat.Up() || m.tableAt(seat) == nil {
			continue
		}
		call, _ := seat.RollCalls.Find(m.call)
		counts := call.Counts
		for _, row := range m.tableAt(seat) {
			counts[row.State]--
			if fault := m.faultOf(seat, call, row); fault != "" {
				m.Failf("%s: %s shows %+v with the answer %+v, in %+v", fault, seat, row, row.Answer, call)
			}
		}
		if counts != (rollcall.Call{}).Counts || call.Unknown+len(m.tableAt(seat)) < len(m.people) {
			m.Failf("beside its rows %+v, %s has %+v", m.tableAt(seat), seat, call)
		}
	}
}

// faultOf is empty for a row that a seat may show.
func (m *musters) faultOf(seat *Device, call rollcall.Call, row rollcall.Person) string {
	key, safe, hasSettled := seatsRow{seat.Disk, row.Name}, m.safeOf(row), m.hasSettled(seat)
	if row.State == rollcall.Help && !row.Calling && hasSettled {
		if _, isKnown := m.showedHelp[key]; !isKnown {
			m.showedHelp[key] = slices.IndexFunc(m.said, func(u *utterance) bool { return u.help && u.by.Address() == row.Name })
		}
	}
	shown, hasShown := m.showedHelp[key]
	switch {
	case row.State == rollcall.Help && m.lastSaid(row.Name, isHelp) < 0:
		return "she has not called for help"
	case row.State == rollcall.Help:
		return ""
	case isOpen(callFrom(seat, m.Bearers[row.Name])):
		return "this seat has her open call"
	case hasShown && m.lastSaid(row.Name, isSafe) < shown:
		return "this seat has lost her call for help"
	case row.State == rollcall.ReportedSafe && !m.reported[row.Name]:
		return "nobody has reported her"
	case row.State != rollcall.Safe:
		return ""
	case safe < 0:
		return "she has not said that"
	case call.Stale:
		return "the copy is stale"
	}
	for i, u := range m.said {
		if i < safe || !u.help || u.by.Address() != row.Name || u.outAt == 0 {
			continue
		}
		if age := m.Elapsed() - u.outAt; hasSettled && age > m.mostLag(seat) {
			return fmt.Sprintf("her later call for help, word %d, has been out for %v", i, age)
		} else if call.SharedBy != "" && call.AsOf.After(m.Time().Add(-age+time.Second)) {
			return fmt.Sprintf("the copy claims to be from after her call for help, word %d", i)
		}
	}
	return ""
}

// mostLag is how long a seat may miss a call for help. The manual gives a copy three minutes, and a tenth of the time since the close.
func (m *musters) mostLag(seat *Device) time.Duration {
	switch {
	case seat == m.caller:
		return time.Minute
	case m.closedAt == 0:
		return 3 * time.Minute
	}
	return 3*time.Minute + (m.Elapsed()-m.closedAt)/10
}

// unshared says what is still wrong with some seat's table, once all faults have healed.
func (m *musters) unshared() error {
	for _, seat := range m.living() {
		if seat.Address() != m.desks[0] {
			continue
		}
		rows := m.tableAt(seat)
		call, _ := seat.RollCalls.Find(m.call)
		for _, row := range rows {
			if err := m.unmatched(call, row); err != nil {
				return fmt.Errorf("%w: %s shows %+v with the answer %+v", err, seat, row, row.Answer)
			}
		}
		if m.caller.Revoked || m.tableAt(m.caller) == nil {
			continue
		}
		own := m.tableAt(m.caller)
		isLost := func(row rollcall.Person) bool { // the starting seat counts her as unknown
			hasRow := slices.ContainsFunc(own, func(p rollcall.Person) bool { return p.Name == row.Name })
			return !hasRow && m.caller.Restored && row.State != rollcall.Safe && (row.State != rollcall.Help || row.Calling)
		}
		isSame := func(a, b rollcall.Person) bool {
			// Each seat knows for itself of the calls that it has had, so only what rests on the table must agree.
			return a.Name == b.Name && (a.Report == nil) == (b.Report == nil) && (a.State == b.State || a.Calling != b.Calling)
		}
		if call.Stale || !slices.EqualFunc(slices.DeleteFunc(slices.Clone(rows), isLost), own, isSame) {
			return fmt.Errorf("%s has %+v\n%+v\nand %s has\n%+v", seat, call, rows, m.caller, own)
		}
	}
	return nil
}

// unmatched compares a row with a phone that is still there.
func (m *musters) unmatched(call rollcall.Call, row rollcall.Person) error {
	d := m.Bearers[row.Name]
	if d.Destroyed {
		return nil
	}
	isHerDesk := slices.Contains(m.desksOf[row.Name], m.desks[0]) // or else a press after the close is nothing to this table
	lastHelp := m.lastSaid(row.Name, func(u *utterance) bool {
		return u.help && isRemembered(u) && (!u.press || isHerDesk || m.closedAt == 0 || u.at < m.closedAt)
	})
	last := m.lastSaid(row.Name, func(*utterance) bool { return true })
	own, _ := d.RollCalls.Find(m.call)
	isStale := call.Stale || (!call.Mine && row.AsOf.IsZero()) // the latter is a row that the starting seat has lost
	switch {
	case row.State == rollcall.Help:
		isEnded := !m.said[last].help && isRemembered(m.said[last]) && len(own.Answers) > 0 && !m.saysHelp(d)
		if isEnded && !row.Calling && row.Doubt == rollcall.NoDoubt && !isStale {
			return fmt.Errorf("her last word, %d, was safe", last)
		}
	case isOpen(callFrom(d, d)) && (slices.Contains(callFrom(d, d).To, m.desks[0]) || (m.closedAt == 0 && !isStale)):
		return fmt.Errorf("her phone has the call %+v", callFrom(d, d))
	case m.saysHelp(d) && m.safeOf(row) < max(lastHelp, 0) && (row.State == rollcall.Safe || !call.Stale):
		return fmt.Errorf("her phone has %+v", own)
	}
	return nil
}
