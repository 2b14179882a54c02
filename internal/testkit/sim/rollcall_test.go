package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
)

func TestRollCalls(t *testing.T) { runSeeds(t, rollCallStorm) }

// A muster is one roll call, and the truth about it. Each answer's text is its place in the true order.
type muster struct {
	*Network
	id, caller string
	asked      []string
	given      []rollcall.State
	latest     map[string]int // by name, the newest answer that any phone of the caller's has shown
	backups    map[*Device][]Backup
}

// rollCallStorm kills, restores and replaces the caller and those who answer, while they change their answers. It checks that:
//
//   - at no time does a "safe" hide a later call for help that the same table holds;
//   - with nobody lifting a finger, each row comes to show the latest answer, or else is not safe and its person owes an answer;
//   - once those have answered, the table is exact.
func rollCallStorm(t *testing.T, config Config) *Network {
	config.Cells, config.Devices, config.RollCalls = 2, 4, true
	config.LeastCrowd = int(config.Seed%2) * 2
	m := &muster{Network: New(t, config), caller: "d0", asked: []string{"d1", "d2", "d3"}, latest: map[string]int{}, backups: map[*Device][]Backup{}}
	m.given = []rollcall.State{rollcall.NotReached} // so that 0 is no answer
	for _, d := range m.Devices {
		m.backups[d] = []Backup{d.Backup()}
	}
	m.On(m.Devices[0], func() {
		var err error
		m.id, err = m.Devices[0].RollCalls.Start(rollcall.Question{Text: "Are you safe?", To: m.asked, ValidFor: 12 * time.Hour})
		m.Must(err)
	})
	for range 30 {
		m.step()
		m.Within(m.Between(0, 2*time.Second), func() bool { m.table(); return false })
	}
	m.Heal()
	m.awaitNone("the table to mend itself", m.unmended)
	m.Run(time.Minute)
	m.awaitNone("the table to stay mended", m.unmended)

	// A caller that was restored from before the call hears of it from the first answer.
	if !slices.ContainsFunc(m.asked, func(name string) bool { return m.table() != nil || m.answer(name) }) {
		return m.Network // every phone that knew of it is gone
	}
	m.Await("the caller to know of the call", 5*time.Minute, func() bool { return m.table() != nil })
	m.remind()
	m.awaitNone("the table to be exact", func(name string) string {
		if m.own(name).Owed {
			m.answer(name)
		}
		if !m.exact(name) {
			return "it is not the latest answer"
		}
		return ""
	})
	return m.Network
}

func (m *muster) step() {
	name := m.asked[m.IntN(len(m.asked))]
	if m.OneIn(2) {
		m.answer(name)
		return
	}
	if m.OneIn(3) {
		name = m.caller
	}
	switch d := m.Bearers[name]; m.IntN(10) {
	case 0, 1:
		d.CutPower()
		d.Skew = m.Between(0, 48*time.Hour) - 24*time.Hour
		d.Start()
	case 2, 3:
		m.backups[d] = append(m.backups[d], BackUpAndRestart(d))
	case 4, 5, 6:
		if held := m.backups[d]; len(held) > 0 {
			m.ByCommand = m.OneIn(2)
			d.Restore(held[m.IntN(len(held))])
		}
	case 7:
		d.Destroy()
		m.PublishCards(d.Replace().Card)
	case 8:
		m.After(m.Between(0, 10*time.Second), m.Confine(d).Heal)
	default:
		m.remind()
	}
}

func (m *muster) remind() {
	d := m.Bearers[m.caller]
	m.On(d, func() { d.RollCalls.Remind(m.id, m.asked) })
}

// answer reports whether the name's phone knew of the call.
func (m *muster) answer(name string) (knew bool) {
	d, state := m.Bearers[name], []rollcall.State{rollcall.Safe, rollcall.Help}[m.IntN(2)]
	m.On(d, func() {
		knew = d.RollCalls.Answer(m.id, state == rollcall.Help, fmt.Sprint(len(m.given)), nil) == nil
		if knew {
			m.Logf("%s gives answer %d: %v", d, len(m.given), state)
			m.given = append(m.given, state)
		}
	})
	return knew
}

func (m *muster) own(name string) (call rollcall.Call) {
	call, _ = m.Bearers[name].RollCalls.Find(m.id)
	return call
}

func placeOf(a rollcall.Answer) int {
	place, _ := strconv.Atoi(a.Text)
	return place
}

// table returns the caller's rows, and checks what must hold at every moment.
func (m *muster) table() map[string]rollcall.Person {
	calls := m.Bearers[m.caller].RollCalls
	names, err := calls.Names(m.id, nil)
	if err != nil {
		return nil
	}
	people, _ := calls.People(m.id, names)
	table, call := make(map[string]rollcall.Person), m.own(m.caller)
	for _, p := range people {
		table[p.Name] = p
		call.Counts[p.State]--
		for _, a := range p.Answers {
			m.latest[p.Name] = max(m.latest[p.Name], placeOf(a))
			if p.State == rollcall.Safe && a.State == rollcall.Help && placeOf(a) > placeOf(*p.Answer) {
				m.Failf("an old answer hides a call for help: %+v", p)
			}
		}
	}
	if call.Counts != (rollcall.Call{}).Counts || call.Unknown != len(m.asked)-len(people) || call.Phase != rollcall.Open {
		m.Failf("beside %d rows, the call is %+v", len(people), call)
	}
	return table
}

// exact reports whether a name's row shows the newest answer that her phone holds, or that the caller has ever shown.
func (m *muster) exact(name string) bool {
	row, newest := m.table()[name], m.latest[name]
	for _, a := range m.own(name).Answers {
		newest = max(newest, placeOf(a))
	}
	return row.Answer != nil && placeOf(*row.Answer) == newest && row.State == m.given[newest]
}

func (m *muster) unmended(name string) (fault string) {
	row, listed := m.table()[name]
	switch own := m.own(name); {
	case m.exact(name), !listed && len(own.Answers) == 0:
		return ""
	case !listed:
		return "it is missing, though her phone has an answer"
	case row.State == rollcall.NotReached:
		return "she is not reached"
	case row.State == rollcall.Safe:
		return "it is safe by an old answer"
	case !own.Owed:
		return "it lacks her latest answer, and she is not asked again"
	}
	return ""
}

func (m *muster) awaitNone(what string, fault func(name string) string) {
	m.Within(10*time.Minute, func() bool { return !slices.ContainsFunc(m.asked, func(name string) bool { return fault(name) != "" }) })
	for _, name := range m.asked {
		if found := fault(name); found != "" {
			m.Failf("waiting for %s: the row of %s: %s\nrow: %+v\nhers: %+v\n%s", what, name, found, m.table()[name], m.own(name), m.describe())
		}
	}
}
