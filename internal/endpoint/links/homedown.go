package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A device whose cell is down hears so from the relays of another, and hears from them too when it is back. Its link works, so it
// need not knock, and its own dials only make sure that they do not lie.

// NoteHomeDown takes the relay's word on whether the device's cell is down.
func (p *Path) NoteHomeDown(down bool) {
	l := p.set
	was := l.homeIsDown()
	p.saysHomeDown = down
	if was && !l.homeIsDown() {
		l.tending.NoLater(l.env.Host, l.env.Now()+l.crowd.spread(0), l.Tend)
	}
}

// homeIsDown takes the word of two relays that are being heard.
func (l *Set) homeIsDown() bool {
	witnesses := 0
	for _, p := range l.ranked {
		if p.saysHomeDown && !p.AtHome() && l.env.Now() < p.beatDue {
			witnesses++
		}
	}
	return witnesses >= 2
}

// leavesToSweep reports whether a home relay that is out of reach is dialled only when the search insists, once in P3's minute.
func (l *Set) leavesToSweep(s *seat) bool {
	return s.direct.failures > 0 && s.direct.unreachable && !s.direct.insisting && l.homeIsDown()
}

// dialPause is when such a relay is dialled even so.
func (l *Set) dialPause(s *seat) time.Duration {
	if !l.leavesToSweep(s) {
		return 0
	}
	return s.direct.retryAt + time.Minute
}

// tunnelPause is when a tunnel may next be tried, if all its carriers say that the cell is down. One relay of it may still run.
func (s *seat) tunnelPause(carriers []*Path) time.Duration {
	if s.tunnel.failures == 0 || slices.ContainsFunc(carriers, func(p *Path) bool { return !p.saysHomeDown }) {
		return 0
	}
	return s.tunnel.retryAt + timers.TunnelToDownCell
}
