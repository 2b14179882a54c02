package mesh

import "tideline.example/driftwood/internal/relay/timers"

// IsDown reports whether two relays of a cell, or all three, have lately shown in no way that they run. It may be soon, if
// two are quiet and only owe their answers for too short a time. Rounds of housekeeping can be close together.
func (m *Mesh) IsDown(cell int) (down, soon bool) {
	quiet, silent := 0, 0
	for _, p := range m.cells[cell] {
		if p == nil || p.quiet < quietToDetour || (p.aliveAt != 0 && m.node.Host.Now() < p.aliveAt+timers.Housekeeping) {
			continue
		}
		quiet++
		if !p.Open() || p.lag() >= timers.Housekeeping {
			silent++
		}
	}
	return silent >= 2, quiet >= 2 && silent < 2
}

// IsCalledBy reports whether a peer has lately spoken over a link that it has dialled. It does so in every second round of its housekeeping.
func (m *Mesh) IsCalledBy(p *Peer) bool {
	c := m.callers[p.Key()]
	return c != nil && m.node.Host.Now() < c.calledAt+timers.SilentPeer
}
