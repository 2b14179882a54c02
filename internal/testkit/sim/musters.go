package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
)

// Musters is the storm of Watches, with a roll call that the seats of one desk share. The starting seat is switched off and
// restored too, and may close the roll call. Phones are restored and lost, and delete it. The checks are in musters_checks.go,
// and those of who gets her words in musters_words.go.
func Musters(t *testing.T, config Config) *Network {
	config.RollCalls = true
	m := &musters{watches: newWatches(t, config), reported: make(map[string]bool), showedHelp: make(map[seatsRow]int), runs: make(map[*Device]run)}
	m.mayReadUpTo = make(map[reading]time.Duration)
	m.ByCommand, m.caller = m.OneIn(2), m.Bearers[m.desks[0]]
	var office []func() // its checks take everyone to have had only the same two duty addresses
	if m.OneIn(3) {
		office = []func(){m.changeEnroller, m.stealRoot, m.succeed}
	}
	for _, d := range m.callers {
		m.people = append(m.people, d.Address())
		if desks := m.desks[m.IntN(3):]; len(desks) < len(m.desks) && office == nil { // then only the table tells these seats of her
			m.giveDesks(d, desks)
		}
	}
	m.foundTeam()
	m.Run(time.Minute)
	m.storm(func() { m.checkTables(); m.checkReaders() }, append(office, m.callRoll, m.callRoll, m.callRoll, m.callRoll, m.answerRoll, m.answerRoll, m.answerRoll, m.answerRoll, m.answerRoll, m.answerRoll,
		m.reportSafe, m.reportSafe, m.restoreCaller, m.backUpStarter, m.backUpStarter, m.restoreStarter, m.restoreStarter, m.switchStarterOff, m.closeRoll,
		m.losePhone, m.deleteRoll, m.wait, m.wait, m.crossTakes, m.press, m.press, m.press,
		m.callManagersRoll, m.callManagersRoll, m.callManagersRoll, m.blockOrAccept, m.blockOrAccept, m.blockOrAccept, m.leaveTeam, m.flood)...)
	if !m.Within(10*time.Minute, func() bool { m.Run(10 * time.Second); m.checkTables(); return m.unshared() == nil }) {
		m.Failf("%v\n%s", m.unshared(), m.describe())
	}
	return m.Network
}

type musters struct {
	*watches
	reported            map[string]bool
	startedAt, closedAt time.Duration // the latter is zero until it is first closed
	showedHelp          map[seatsRow]int
	runs                map[*Device]run
	managersCall        string
	mayReadUpTo         map[reading]time.Duration
}

func (m *musters) callRoll() {
	if m.call == "" && m.caller.Up() && !m.caller.Revoked {
		m.startedAt = m.Elapsed()
		m.households.callRoll()
	}
}

// answerRoll gives each "safe" a place of its own, by which the checks know it in any table.
func (m *musters) answerRoll() {
	d, help := m.pick(func(d *Device) bool { return d.Up() && !m.isSeat(d) }), m.OneIn(3)
	if d == nil || m.call == "" {
		return
	}
	m.On(d, func() {
		var place *label.Location
		if !help {
			place = &label.Location{Longitude: float64(len(m.said))}
		}
		err := d.RollCalls.Answer(m.call, help, "", place)
		m.Logf("%s answers help=%v, as word %d: %v", d, help, len(m.said), err)
		isKeptFromBlocked := errors.Is(err, rollcall.ErrBlocked) && place != nil && d.Endpoint.Screen().IsBlocked(m.caller.Address())
		if !errors.Is(err, rollcall.ErrNotFound) && !errors.Is(err, rollcall.ErrCallOpen) && !isKeptFromBlocked {
			m.Must(err)
			m.noteSaid(d, help, false)
			own, _ := d.RollCalls.Find(m.call)
			m.said[len(m.said)-1].dated = own.Answers[len(own.Answers)-1].Time
		}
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

func (m *musters) backUpStarter() {
	if m.caller.Up() && m.backups[m.caller].Disk == nil {
		m.Run(time.Second)
		m.backups[m.caller] = keptBackup{m.caller.Backup(), m.Elapsed()}
	}
}

func (m *musters) restoreStarter() {
	if kept := m.backups[m.caller]; kept.Disk != nil && !m.caller.Destroyed {
		m.caller.Restore(kept.Backup)
		delete(m.backups, m.caller)
	}
}

func (m *musters) switchStarterOff() {
	if m.call != "" {
		m.caller.Kill()
	}
}

func (m *musters) closeRoll() {
	if !m.caller.Up() || m.closedAt != 0 || m.tableAt(m.caller) == nil {
		return
	}
	m.On(m.caller, func() {
		m.Logf("%s closes the roll call", m.caller)
		m.Must(m.caller.RollCalls.Close(m.call, ""))
		m.closedAt = m.Elapsed()
		m.caller.Endpoint.Sync(func() {})
	})
}

// losePhone takes one that has called for help, and so cannot say that again.
func (m *musters) losePhone() {
	if d := m.pick(func(d *Device) bool { return d.Up() && !m.isSeat(d) && m.saysHelp(d) }); d != nil {
		d.Destroy()
	}
}

func (m *musters) deleteRoll() {
	if d := m.pick(func(d *Device) bool { return d.Up() && !m.isSeat(d) }); d != nil && m.call != "" {
		m.On(d, func() {
			err := d.RollCalls.Delete(m.call)
			if m.Logf("%s deletes the roll call: %v", d, err); err == nil {
				m.withdrawPlaces(d)
			}
			d.Endpoint.Sync(func() {})
		})
	}
}

// flood has mail pile up for a seat behind a thin link, while people answer and call. Its table must say so until little is left.
func (m *musters) flood() {
	const letters, few = 200, 60
	seat, from := m.pick(func(d *Device) bool { return d.Up() && m.tableAt(d) != nil }), m.pickMember()
	if seat == nil || from == nil || (m.liar != nil && slices.Contains(seat.Home(), m.liar)) { // only an honest lead reports a backlog
		return
	}
	m.Logf("%s floods %s", from, seat)
	seat.Kill()
	var sent []uint64
	m.On(from, func() {
		for range letters {
			sent = append(sent, from.RollCalls.Outbox.SendFields(proof.MessageID{}, seat.Identity.Name, make([]byte, 1000), nil))
		}
		from.Endpoint.Sync(func() {})
	})
	m.Run(10 * time.Second)
	waiting := func() (count int) {
		for _, pos := range sent {
			if out, _ := from.Endpoint.Outgoing(pos); out.State == report.Saved {
				count++
			}
		}
		return count
	}
	delay := seat.Delay
	Radio(seat, 64, 200*time.Millisecond)
	seat.Start()
	for range 15 {
		[]func(){m.press, m.answerRoll, func() {}}[m.IntN(3)]()
		before := seat.Status().InboxPos
		m.Run(time.Second)
		call, _ := seat.RollCalls.Find(m.call)
		if isTaking := seat.Status().InboxPos > before; isTaking && waiting() > few && !call.Backlog {
			m.Failf("%d letters wait for %s, which shows %+v", waiting(), seat, call)
		}
		m.checkTables()
	}
	seat.Delay, seat.Radio = delay, nil
}

// wait is long enough for a copy to go stale.
func (m *musters) wait() {
	for range 12 {
		m.Run(30 * time.Second)
		m.checkTables()
	}
}

func (m *musters) tableAt(seat *Device) []rollcall.Person {
	names, _ := seat.RollCalls.Names(m.call, nil)
	rows, _ := seat.RollCalls.People(m.call, names)
	return slices.SortedFunc(slices.Values(rows), func(a, b rollcall.Person) int { return slices.Index(m.people, a.Name) - slices.Index(m.people, b.Name) })
}

// saysHelp reports whether that is the last answer that a phone has.
func (m *musters) saysHelp(d *Device) bool {
	own, _ := d.RollCalls.Find(m.call)
	return len(own.Answers) > 0 && own.Answers[len(own.Answers)-1].State == rollcall.Help
}

func isOpen(call report.HelpCall) bool { return call.ID != "" && call.State != report.HelpClosed }
