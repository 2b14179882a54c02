package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
)

// Musters is the storm of Watches, with a roll call that the seats of one desk share and callers that are restored. Nobody may be
// safe or reported safe without that word, safe in a stale copy, or anything but in need of help at a seat that has her open call.
// In the end all the seats show one table, in which every call for help stands.
func Musters(t *testing.T, config Config) *Network {
	config.RollCalls = true
	m := &musters{watches: newWatches(t, config), saidSafe: make(map[string]bool), reported: make(map[string]bool)}
	m.safeAt, m.forgotSafe = make(map[*Device]time.Duration), make(map[*Device]bool)
	m.caller = m.Bearers[m.desks[0]]
	for _, d := range m.callers {
		m.people = append(m.people, d.Address())
	}
	m.storm(m.checkTables, m.callRoll, m.callRoll, m.callRoll, m.answerRoll, m.answerRoll, m.answerRoll, m.answerRoll, m.reportSafe, m.reportSafe, m.restoreCaller)
	if !m.Within(10*time.Minute, func() bool { m.Run(10 * time.Second); return m.unshared() == nil }) {
		m.Failf("%v\n%s", m.unshared(), m.describe())
	}
	return m.Network
}

type musters struct {
	*watches
	saidSafe, reported map[string]bool
	safeAt             map[*Device]time.Duration // when she gave her last answer, if that was "safe"
	forgotSafe         map[*Device]bool          // her device has been restored from before that
}

func (m *musters) callRoll() {
	if m.caller.Up() && !m.caller.Revoked {
		m.households.callRoll()
	}
}

func (m *musters) answerRoll() {
	d, help := m.pick(func(d *Device) bool { return d.Up() && !m.isSeat(d) }), m.OneIn(4)
	if d == nil || m.call == "" {
		return
	}
	m.On(d, func() {
		err := d.RollCalls.Answer(m.call, help, "", nil)
		m.Logf("%s answers help=%v: %v", d, help, err)
		if !errors.Is(err, rollcall.ErrNotFound) && !errors.Is(err, rollcall.ErrCallOpen) {
			m.Must(err)
			m.saidSafe[d.Address()] = m.saidSafe[d.Address()] || !help
		}
		d.Endpoint.Sync(func() {
			if err != nil {
				return
			}
			delete(m.forgotSafe, d)
			if delete(m.safeAt, d); !help {
				m.safeAt[d] = m.Elapsed()
			}
		})
	})
}

func (m *musters) reportSafe() {
	seat, name, withdraws := m.pick(func(d *Device) bool { return d.Up() && m.tableAt(d) != nil }), m.people[m.IntN(len(m.people))], m.OneIn(4)
	if seat == nil {
		return
	}
	m.On(seat, func() {
		if m.Logf("%s reports on %s, withdraws=%v", seat, name, withdraws); withdraws {
			seat.RollCalls.WithdrawReport(m.call, name)
		} else if seat.RollCalls.ReportSafe(m.call, name, "by radio") == nil {
			m.reported[name] = true
		}
		seat.Endpoint.Sync(func() {})
	})
}

func (m *musters) restoreCaller() {
	if d := m.pick(func(d *Device) bool { return !m.isSeat(d) && m.backups[d].Disk != nil }); d != nil {
		for _, text := range m.wrote {
			text.forgotten = text.forgotten || (text.by == d && text.at >= m.backups[d].at)
		}
		m.forgotSafe[d] = m.forgotSafe[d] || m.safeAt[d] >= m.backups[d].at
		d.Restore(m.backups[d].Backup)
		delete(m.backups, d)
		delete(m.latest, d)
	}
}

func (m *musters) tableAt(seat *Device) []rollcall.Person {
	names, _ := seat.RollCalls.Names(m.call, nil)
	rows, _ := seat.RollCalls.People(m.call, names)
	return rows
}

func (m *musters) checkTables() {
	for _, seat := range m.living() {
		if !seat.Up() || m.tableAt(seat) == nil {
			continue
		}
		call, _ := seat.RollCalls.Find(m.call)
		for _, row := range m.tableAt(seat) {
			call.Counts[row.State]--
			hers := callFrom(seat, m.Bearers[row.Name])
			if (row.State == rollcall.Safe && (call.Stale || !m.saidSafe[row.Name])) || (row.State == rollcall.ReportedSafe && !m.reported[row.Name]) ||
				(hers.ID != "" && hers.State != report.HelpClosed && row.State != rollcall.Help) {
				m.Failf("%s shows %+v, and has the call %+v", seat, row, hers)
			}
		}
		if call.Counts != (rollcall.Call{}).Counts || call.Unknown+len(m.tableAt(seat)) < len(m.people) {
			m.Failf("beside its rows %+v, %s has %+v", m.tableAt(seat), seat, call)
		}
	}
}

// unshared says what is still wrong with some seat's table.
func (m *musters) unshared() error {
	for _, seat := range m.living() {
		if seat.Address() != m.desks[0] {
			continue
		}
		rows := m.tableAt(seat)
		call, _ := seat.RollCalls.Find(m.call)
		for _, row := range rows {
			d := m.Bearers[row.Name]
			own, _ := d.RollCalls.Find(m.call)
			_, isCalling := d.Endpoint.Duty().Calling()
			saysHelp := len(own.Answers) > 0 && own.Answers[len(own.Answers)-1].State == rollcall.Help
			if saysHelp && m.forgotSafe[d] && row.Answer != nil && row.Answer.Time.After(own.Answers[len(own.Answers)-1].Time) {
				saysHelp = row.Answer.State == rollcall.Help // the storm has seen her answer "safe" since
			}
			if (isCalling && row.State != rollcall.Help) || (saysHelp && (row.State == rollcall.Safe || (row.State != rollcall.Help && !call.Stale))) {
				return fmt.Errorf("%s shows %+v, and her phone has %+v", seat, row, own)
			}
		}
		if m.caller.Revoked || m.tableAt(m.caller) == nil {
			continue
		}
		isSame := func(a, b rollcall.Person) bool {
			// Each seat knows for itself of the calls that it has had, so only what rests on the table must agree.
			return a.Name == b.Name && (a.Report == nil) == (b.Report == nil) && (a.State == b.State || a.Calling != b.Calling)
		}
		byName := func(rows []rollcall.Person) []rollcall.Person {
			return slices.SortedFunc(slices.Values(rows), func(a, b rollcall.Person) int { return slices.Index(m.people, a.Name) - slices.Index(m.people, b.Name) })
		}
		if call.Stale || !slices.EqualFunc(byName(rows), byName(m.tableAt(m.caller)), isSame) {
			return fmt.Errorf("%s has %+v\n%+v\nand %s has\n%+v", seat, call, rows, m.caller, m.tableAt(m.caller))
		}
	}
	return nil
}
