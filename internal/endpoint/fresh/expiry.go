package fresh

import (
	"math/bits"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
)

// expiry is what proofs have said of the roster's expiry.
type expiry struct {
	currentUntil time.Duration // the end of the last word that the roster is current
	deciding     host.Alarm
	askingAgain  host.Alarm
}

// MayUpload reports whether the roster and the time allow letters to leave.
//
// After a reboot the wall clock may have stood still while the roster expired. So until two home relays
// have agreed on the time, letters leave only while relays call the roster current.
func (m *Monitor) MayUpload() bool { return m.env.Keeper.Gate().Upload && !m.AwaitsTime() }

// AwaitsTime reports whether uploads wait for relays to say that the roster has not expired unseen.
func (m *Monitor) AwaitsTime() bool {
	return m.env.Keeper.Gate().Rebooted && m.env.Now() >= m.currentUntil
}

// doubtsClock reports whether the device needs a proof that calls the roster current. It then hears
// all three relays of a cell, since one may have a wrong clock.
func (m *Monitor) doubtsClock() bool {
	gate := m.env.Keeper.Gate()
	return gate.Cause == trust.TimeUnknown || gate.Cause == trust.Expired && gate.ClockWrong
}

// judgeExpiry acts on what the relays of one cell have said of the time. Two that call the roster
// current are believed. Otherwise the home cell is asked, and only two of its relays can call it
// expired. So a wrong clock in each cell blocks nothing, and nor does a whole other cell that lies.
func (m *Monitor) judgeExpiry(q *question) {
	gate := m.env.Keeper.Gate()
	atHome, callsExpired := q.Cell == m.env.Home().Name, bits.OnesCount8(q.expired) >= 2
	switch {
	case q.callsCurrent() && (m.proved() || m.mirrorStandsIn()):
		m.env.Keeper.Heard(m.env.Now()-q.at, atHome)
		m.takeCurrent(q)
		if !atHome && !q.referred && !m.env.Keeper.Gate().Accept {
			q.referred = true
			m.askHomeTheTime(q.path)
		}
	case q.callsCurrent():
		m.env.Keeper.HeardOfExpiry(false)
		m.takeCurrent(q)
	case atHome && callsExpired:
		m.deciding.Stop()
		m.currentUntil = 0
		m.env.Keeper.HeardOfExpiry(true)
	case q.onlyTime && q.current != 0 && q.expired != 0:
		// If the third relay does not speak, the device's own clock decides between these two.
		m.deciding.NoLater(m.env.Host, m.env.Now()+max(m.proofTimeout(), timers.SlowProof), func() { m.takeCurrent(q) })
	case q.onlyTime || q.referred || q.expired == 0 && !gate.Rebooted:
	case gate.Cause == trust.Expired && callsExpired && !gate.ClockWrong:
	default:
		if callsExpired {
			m.env.Keeper.HeardRumourOfExpiry()
		}
		q.referred = true
		m.askHomeTheTime(q.path)
	}
}

func (m *Monitor) takeCurrent(q *question) {
	m.deciding.Stop()
	m.currentUntil = max(m.currentUntil, q.at+timers.ProofLife)
	m.search.step()
	m.hooks.MayResume()
	m.hooks.Changed()
}

func (m *Monitor) askHomeTheTime(p *links.Path) {
	m.send(&question{path: p, onlyTime: true}, m.env.Home().Name, true)
}

// askTheTimeAgain follows a new roster. Relays can call it current only once they hold it, and the device may have had it first.
func (m *Monitor) askTheTimeAgain(wait time.Duration) {
	if !m.AwaitsTime() || wait > timers.KeepAlive/2 {
		return
	}
	m.env.After(&m.askingAgain, wait+m.links.Budget().RetryTimeout(), func() {
		if m.AwaitsTime() && m.links.Connected() {
			m.askHomeTheTime(m.links.Lead())
		}
		m.askTheTimeAgain(2 * wait)
	})
}

// mirrorStandsIn reports whether, with two cells, a mirror has lately had nothing newer. The home cell's word on the
// time is then believed though the other cell is silent. Receipts still don't count: the home cell may be seized,
// and the mirror may have missed its burn. Only HTTPS will do, since anyone on the way could answer for another mirror.
func (m *Monitor) mirrorStandsIn() bool {
	return len(m.env.Roster().Cells) == 2 && slices.ContainsFunc(m.env.Roster().Mirrors, func(url string) bool {
		asked, answered := m.env.Keeper.NothingNewerAt(url)
		return answered && strings.HasPrefix(url, "https:") && m.env.Now() < asked+timers.ProofLife
	})
}
