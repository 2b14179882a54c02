package fresh

import (
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// In a network of two cells, a device may get no proof from the other cell. That cell may be down, or the
// device's own may be seized and hiding its burn. A mirror can tell the two apart. So a proof from the home
// cell, together with a mirror that has nothing newer, lets mail count as saved. The device still goes on
// looking for the other cell, which may be up and hold a newer roster.
type homeProof struct {
	mirrorAt time.Duration // when the poll began that the last such proof rests on
	until    time.Duration
	lapse    host.Alarm
}

// Vouched reports whether receipts may count: the device holds a good proof, or what stands in for one, and
// will not stop before it has searched.
func (m *Monitor) Vouched() bool {
	return m.hasProof() && (!m.opening.brief || m.opening.over)
}

func (m *Monitor) hasProof() bool { return m.proved() || m.env.Now() < m.homeProof.until }

// mirrorVouchedAt counts only HTTPS, since anyone on the way could answer for another mirror.
func (m *Monitor) mirrorVouchedAt() (at time.Duration, lately bool) {
	for _, url := range m.env.Roster().Mirrors {
		if asked, answered := m.env.Keeper.NothingNewerAt(url); answered && strings.HasPrefix(url, "https:") {
			at, lately = max(at, asked), lately || m.env.Now() < asked+timers.ProofLife
		}
	}
	return at, lately
}

// askHome follows a failed pick, or a mirror's answer.
func (m *Monitor) askHome(p *links.Path) {
	if len(m.env.Roster().Cells) != 2 || m.failures == 0 {
		return
	}
	if at, lately := m.mirrorVouchedAt(); lately && (at > m.homeProof.mirrorAt || m.homeProof.until == 0) {
		m.send(&question{path: p, besideMirror: true}, m.env.Home().Name, m.doubtsClock())
	}
}

func (m *Monitor) polled() {
	if m.links.Connected() {
		m.askHome(m.links.Lead())
	}
	m.reviewSearch()
	m.hooks.Changed()
}

func (m *Monitor) takeHomeAnswer(q *question) {
	mirrorAt, lately := m.mirrorVouchedAt()
	until := min(q.at, mirrorAt) + timers.ProofLife
	if !lately || until <= m.homeProof.until {
		return
	}
	had := m.Vouched()
	m.homeProof.mirrorAt, m.homeProof.until = min(q.at, mirrorAt), until
	m.homeProof.lapse.Set(m.env.Host, until, m.hooks.Changed)
	if !had && m.Vouched() {
		m.hooks.Regained()
		m.hooks.Changed()
	}
}
