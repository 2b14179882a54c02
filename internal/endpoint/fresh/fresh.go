// Package fresh makes sure that a device's roster is the newest (rule 6).
//
// Each keep-alive asks another cell for a freshness proof (proofs.go), which also says whether the
// roster has expired (expiry.go). It also calls the roll of all relays (roll.go), and the device visits
// those that are missing (sweep.go). Without a proof it looks for another way into the network
// (guests.go). It watches the mirrors in any case (mirrors.go). A device that runs only
// briefly hurries all that (opening.go), and shows nothing as saved before it is done (complete.go). Nor does one that
// has just started or woken (wakes.go, silence.go).
package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Hooks connect a Monitor to the rest of the endpoint.
type Hooks struct {
	KeepingAlive func(*links.Path) // a keep-alive is about to wake the radio
	Regained     func()            // it has a good proof again, or a search is complete
	MayResume    func()            // uploads that waited for a proof need wait no longer
	Changed      func()            // the device's status may have changed
}

// A Monitor knows whether relays have lately vouched for the roster, and looks for a newer one if not.
type Monitor struct {
	env   *env.Env
	links *links.Set
	hooks Hooks

	proofs
	expiry
	opening opening
	wakes   wakes
	roll    *roll
	sweep   *sweep
	guests  *guests
	mirrors *mirrors

	considering bool
}

// New returns a Monitor that does nothing until it is started.
func New(env *env.Env, set *links.Set, hooks Hooks) *Monitor {
	m := &Monitor{env: env, links: set, hooks: hooks}
	m.sweep = newSweep(env, set, m.ConsiderSweep)
	m.roll = &roll{env: env, links: set, sweep: m.sweep}
	m.guests = &guests{env: env, links: set, proofs: &m.proofs, sweep: m.sweep}
	m.hooks.KeepingAlive = func(p *links.Path) {
		hooks.KeepingAlive(p)
		m.roll.begin(p)
		m.sweep.visitAhead()
		m.sweep.scout(p)
	}
	m.mirrors = &mirrors{
		env: env, links: set, adrift: m.guests.adrift, gaveUp: hooks.Changed, asking: m.lookForSleep,
		askedAt: make(map[string]time.Duration), owedSince: make(map[string]time.Duration),
	}
	return m
}

// Start begins the waits that count from the device's start. Brief says that it will stop as soon as it can.
func (m *Monitor) Start(brief bool) {
	m.open(brief)
	m.noteBreak()
	m.startProofs()
	m.roll.round = m.env.Now()
	m.sweep.followRoster(true)
	m.env.Keeper.Polled = m.polled
	m.mirrors.start()
	m.reviewSearch()
}

func (m *Monitor) polled() {
	if m.doubtsClock() && m.mirrorStandsIn() && m.links.Connected() {
		m.askHomeTheTime(m.links.Lead())
	}
	m.reviewSearch()
	m.hooks.Changed()
}

// CutOff reports whether the device should say that its roster may be out of date.
func (m *Monitor) CutOff() bool { return m.env.Now() >= m.cutOffAt }

// Vouched reports whether receipts may count: the device holds a good proof.
func (m *Monitor) Vouched() bool { return m.proved() }

// Checked reports whether the device is vouched for, has lately asked every mirror, and awaits no search.
func (m *Monitor) Checked() bool {
	return m.proved() && m.opening.complete && !m.wakes.wanted && m.mirrors.checked() && !m.Searching()
}

// ConsiderSweep makes the visits that are due, after a change to the links or the proofs.
func (m *Monitor) ConsiderSweep() {
	if m.considering { // closing a guest is such a change too
		return
	}
	m.considering = true
	defer func() { m.considering = false }()
	m.lookForSleep()
	if m.sweep.version != m.env.Roster().Version {
		// Its new relays may have a newer one still.
		if m.wakes.clearUntil = 0; m.opening.brief {
			m.reopen()
		} else if !m.steady() {
			m.noteBreak()
		}
		m.sweep.followRoster(!m.opening.complete)
		m.roll.followRoster()
	}
	m.followLinks()
	m.sweep.wake()
	m.sweep.hearLinks()
	m.searchIfWanted()
	if len(m.roll.calls) > 0 {
		m.sweep.awaitFirstRoll(m.roll.calls[0])
	}
	m.guests.review()
	m.guests.seek()
	m.sweep.step()
	m.roll.schedule()
	m.mirrors.schedule()
	m.reviewSearch()
}

// RestartPass has the sweep try every silent relay afresh, after a change of network.
func (m *Monitor) RestartPass() {
	m.noteBreak()
	m.sweep.restart()
}

// TakeRoll takes the answer to a roll call.
func (m *Monitor) TakeRoll(from *links.Path, f *wire.Roll) {
	m.roll.take(from, f)
	m.ConsiderSweep()
}

// HoldRosterBack sets how long a new roster waits before it is sent on. If a home relay brought it
// in good time, the whole cell has it, and a relay that is really behind hears from the quickest
// device. Otherwise this device may be the only one, and P3 has little time left.
func (m *Monitor) HoldRosterBack() {
	forRelays := time.Second
	if !m.guests.adrift() && m.links.HomeHolds(m.env.Roster().Version) {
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
