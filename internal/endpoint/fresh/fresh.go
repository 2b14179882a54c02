// Package fresh makes sure that a device's roster is the newest (rule 6).
//
// Each keep-alive (keepalive.go) calls the roll, which is also a freshness proof (proofs.go), and says whether the
// roster has expired (expiry.go). The relays that give a proof may be seized too, so the device also searches every relay
// and mirror for a newer roster. That search is one state machine (search.go) with these parts:
//
//	roll.go     hears from nearly all relays at once, through one of them
//	target.go   says what the device knows of each relay, and what it tries next
//	sweep.go    times the datagrams and dials to the relays that the roll has missed
//	caution.go  slows those datagrams on a link that has fallen silent
//	rush.go     rushes the dials that one relay's late answers have held back
//	return.go   lets one roll stand in for the visits when a blackout ends
//	chances.go  asks again the relays whose roster did not come
//	vast.go     keeps the visits of a vast network from setting off an overload
//	tide.go     gathers its later visits into a few seconds, so that an overload ends
//	guests.go   judges those dials, and finds another way in for a device without a proof
//	mirrors.go  polls the mirrors
//	linger.go   says how long a short command stays for the search
//	tally.go    adds up a message's wait for the search over short wakes
package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Hooks connect a Monitor to the rest of the endpoint.
type Hooks struct {
	KeepingAlive func(*links.Path) // a keep-alive is about to wake the radio
	Regained     func()            // it has a good proof again, or a search has come further
	MayResume    func()            // uploads that waited for a proof need wait no longer
	Changed      func()            // the device's status may have changed
}

// A Monitor knows whether relays have lately vouched for the roster, and looks for a newer one.
type Monitor struct {
	env   *env.Env
	links *links.Set
	hooks Hooks

	keepAlives
	proofs
	expiry
	search *search
}

// New returns a Monitor that does nothing until it is started.
func New(env *env.Env, set *links.Set, hooks Hooks) *Monitor {
	m := &Monitor{env: env, links: set, hooks: hooks}
	m.search = newSearch(m)
	return m
}

// Start begins the waits that count from the device's start. Brief says that it will stop as soon as it can.
func (m *Monitor) Start(brief bool) {
	m.startProofs()
	m.search.start(brief)
	m.env.Keeper.Polled = m.polled
}

func (m *Monitor) polled() {
	if m.doubtsClock() && m.mirrorStandsIn() && m.links.Connected() {
		m.askHomeTheTime(m.links.Lead())
	}
	m.search.step()
	m.hooks.Changed()
}

// CutOff reports whether the device should say that its roster may be out of date.
func (m *Monitor) CutOff() bool { return m.env.Now() >= m.cutOffAt }

// Vouched reports whether receipts may count: the device holds a good proof.
func (m *Monitor) Vouched() bool { return m.proved() }

// Checked reports whether the device is vouched for, has lately asked every mirror, and awaits no search.
func (m *Monitor) Checked() bool {
	return m.proved() && m.search.phase == routine && m.search.mirrors.checked() && !m.Searching()
}

// Searched reports whether the device has looked everywhere for a newer roster, lately enough for P3. If not it
// does so, and then calls Hooks.Regained.
func (m *Monitor) Searched() bool { return m.search.demand() }

// WaitedOut stands in for Searched, for a letter that has all its receipts. It reports whether the silent have had their
// time since then, in all wakes together. The caller stores the wait if this changes it. Hooks.Regained says when to ask again.
func (m *Monitor) WaitedOut(wait *rows.SearchWait, letter wire.Ref) bool {
	return m.search.waitedOut(wait, letter)
}

// Searching reports whether a device that has just started should stay, since it may yet learn of a roster, or the time.
func (m *Monitor) Searching() bool { return m.search.lingering() }

// ConsiderSweep moves the search on, after a change to the links or the roster.
func (m *Monitor) ConsiderSweep() {
	switch s := m.search; {
	case s.sweep.version != m.env.Roster().Version:
		s.step()
	case s.sweep.stillDark(): // a dial has failed, as they all do
		s.stepBy(m.env.Now() + timers.QuietLink)
	case s.sweep.gathering() > 0:
		s.stepBy(m.env.Now() + s.sweep.gathering())
	default:
		s.step()
	}
}

// RestartPass has the search try every silent relay afresh, after a change of network.
func (m *Monitor) RestartPass() {
	m.search.wake()
	m.search.sweep.changeNetwork()
}

// TakeRoll takes the answer to a request for the roll.
func (m *Monitor) TakeRoll(from *links.Path, f *wire.Roll) {
	m.search.roll.take(from, f)
	m.search.step()
}

func (m *Monitor) welcomed() bool {
	return slices.ContainsFunc(m.links.Ranked(), (*links.Path).Welcomed)
}

// adrift reports whether the device may have no way into the network. One failed request for a freshness
// proof does not show that, since the cell that was picked may just be down.
func (m *Monitor) adrift() bool { return m.failures >= 2 || !m.welcomed() }

// HoldRosterBack sets how long a new roster waits before it is sent on. If a home relay brought it
// in good time, the whole cell has it, and a relay that is really behind hears from the quickest
// device. Otherwise this device may be the only one, and P3 has little time left.
func (m *Monitor) HoldRosterBack() {
	forRelays := time.Second
	if !m.adrift() && m.links.HomeHolds(m.env.Roster().Version) {
		forRelays = 4*time.Second + time.Duration(m.env.Chance.Int64N(int64(12*time.Second)))
	}
	// A short buffer would drop a roster that followed the announcements closely, and on a link
	// that slow TCP takes half a minute to send it again.
	forNeighbours := time.Second + linkTime(m.links, announcementBytes*len(m.links.Ranked()))
	m.env.Keeper.HoldBack(forRelays, forNeighbours)
}

// announcementBytes is what a device sends each relay at a new roster: its version, and TCP's acks.
const announcementBytes = 190

// linkTime is how long the link takes to carry so many bytes.
func linkTime(l *links.Set, bytes int) time.Duration {
	return pace.Transfer(bytes, l.Budget().SweepRate())
}
