package mesh

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// When relays are short of processor time, their links fall behind. Whatever a relay does about that must cost
// less than doing nothing, or the overload feeds itself.

// lag is how long the oldest unanswered Echo has waited, in either direction.
func (p *Peer) lag() time.Duration {
	if len(p.echoes) == 0 {
		return 0
	}
	return p.host.Now() - p.echoes[0].sentAt
}

// echoTimes are those of the link in use.
type echoTimes struct{ quickest, last time.Duration }

func (e *echoTimes) note(took time.Duration) {
	e.quickest, e.last = min(cmp.Or(e.quickest, took), took), took
}

// Queue is how much longer than the quickest the last Echo took, or one that is on its way has taken.
func (p *Peer) Queue() time.Duration { return max(p.lag(), p.echoTimes.last) - p.echoTimes.quickest }

// TimeQueue sends an Echo, unless one is on its way. The link must be open.
func (p *Peer) TimeQueue() {
	if len(p.echoes) == 0 {
		p.Echo(func() {})
	}
}

// timely reports whether the link to the peer is up, and not known to be behind.
func (p *Peer) timely() bool { return p.Open() && p.lag() <= timers.StalledOwner }

// Swamped reports whether a device would ask again before the peer came to its request. Such a peer is passed
// none, or it would spend all its time on requests that nobody awaits.
func (p *Peer) Swamped() bool { return p.lag() > timers.SwampedPeer }

// Slow reports whether the link is behind, and may yet catch up. A new link would cost both relays a handshake
// and a round, and be no quicker.
func (p *Peer) Slow() bool { return p.lag() > timers.StalledOwner && p.lag() < timers.SlowPeer }

// onlySlow reports whether, beyond that, the peer has shown since then that it runs.
func (p *Peer) onlySlow() bool { return p.Slow() && p.aliveAt > p.echoes[0].sentAt+timers.StalledOwner }

func (m *Mesh) noteAlive(key roster.Key) {
	if cell, seat, seated := m.node.Roster().Find(key); seated && m.cells[cell][seat] != nil {
		m.cells[cell][seat].aliveAt = m.node.Host.Now()
	}
}
