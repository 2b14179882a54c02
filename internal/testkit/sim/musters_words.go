package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// One of the people in Musters manages the others' team, and has a roll call of his own. They block him, or the desk that has the
// other roll call, and they leave his team. Neither may then get more of their words.

func (m *musters) manager() *Device { return m.callers[0] }

func (m *musters) foundTeam() {
	var members []team.Member
	for _, name := range m.people[1:] {
		members = append(members, team.Member{Name: name})
	}
	m.On(m.manager(), func() {
		_, err := m.manager().Endpoint.Teams().Update("north", team.Update{Replace: true, Add: members})
		m.Must(err)
	})
	m.Run(time.Minute)
	for _, d := range m.callers[1:] {
		m.On(d, func() { _, err := d.Endpoint.Teams().Accept("north"); m.Must(err) })
	}
	m.touched = m.noteReaders
}

func (m *musters) callManagersRoll() {
	if d := m.manager(); m.managersCall == "" && d.Up() {
		m.On(d, func() {
			var err error
			m.managersCall, err = d.RollCalls.Start(rollcall.Question{Text: "Where are you?", To: m.people[1:]})
			m.Must(err)
			d.Endpoint.Sync(func() {})
		})
	}
}

func (m *musters) pickMember() *Device {
	return m.pick(func(d *Device) bool { return d.Up() && slices.Contains(m.callers[1:], d) })
}

func (m *musters) blockOrAccept() {
	d, of, blocks := m.pickMember(), []string{m.manager().Address(), m.desks[0]}[m.IntN(2)], !m.OneIn(3)
	if d == nil {
		return
	}
	m.On(d, func() {
		err := d.Endpoint.Screen().Choose(of, blocks)
		if m.Logf("%s chooses on %s, blocks=%v: %v", d, of, blocks, err); !errors.Is(err, report.ErrNotBlockable) {
			m.Must(err)
		}
		if err == nil && blocks && of == m.caller.Address() {
			m.withdrawPlaces(d)
		}
		d.Endpoint.Sync(func() {})
	})
}

func (m *musters) leaveTeam() {
	if d := m.pickMember(); d != nil {
		m.On(d, func() {
			_, err := d.Endpoint.Teams().Leave("north")
			m.Logf("%s leaves the team: %v", d, err)
			d.Endpoint.Sync(func() {})
		})
	}
}

// A reading is one address's right to what one device has said.
type reading struct {
	by     *Device
	reader string
}

// noteReaders follows her touch. A caller may then have all that she has said, if her phone shows his roll call and does not keep him out.
func (m *musters) noteReaders(d *Device) {
	for reader, id := range map[string]string{m.manager().Address(): m.managersCall, m.desks[0]: m.call} {
		asked, err := d.RollCalls.Find(id)
		mayAlarm := reader == m.desks[0] || d.Endpoint.Teams().IsManager(reader)
		if err == nil && asked.Phase == rollcall.Open && mayAlarm && !d.Endpoint.Screen().IsBlocked(reader) {
			m.mayReadUpTo[reading{d, reader}] = m.Elapsed()
		}
	}
}

// checkReaders looks for her words, and for the place that goes with some, in each table and inbox outside her duty addresses.
func (m *musters) checkReaders() {
	for _, at := range m.living() {
		for _, d := range m.callers {
			if !at.Up() || at == d || at.Address() == thiefsDesk || slices.Contains(m.desksOf[d.Identity.Name], at.Address()) { // Watches checks those
				continue
			}
			upTo := m.mayReadUpTo[reading{d, at.Address()}]
			for _, said := range m.heardAt(at, d) {
				isLate := func(line string) bool { return m.wrote[line] != nil && m.wrote[line].at > upTo }
				if slices.ContainsFunc(strings.Split(said.Text, "\n"), isLate) || (said.Location != nil && said.Location.Latitude != 0 && upTo == 0) {
					m.Failf("%s has %+v of %s, and may have only what she had said by %v", at, said, d, upTo)
				}
			}
		}
	}
}

func (m *musters) heardAt(at, from *Device) (said []rollcall.Answer) {
	for _, id := range []string{m.call, m.managersCall} {
		rows, _ := at.RollCalls.People(id, []string{from.Address()})
		for _, row := range rows {
			said = append(said, row.Answers...)
		}
	}
	for _, in := range at.Endpoint.Inbox(0, 1000) {
		if in.From == from.Address() {
			said = append(said, rollcall.Answer{Text: strings.TrimPrefix(string(in.Body), "HELP: "), Location: in.Location})
		}
	}
	return said
}
