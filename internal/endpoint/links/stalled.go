package links

import "time"

// A direct path takes the place of its relay's tunnel as soon as it opens. A way that lets each handshake through, and nothing after it,
// would thus end every tunnel within seconds. So after such a stall, a tunnel that works is left alone for a while.

const afterStall = 2 * time.Minute

// noteStall follows the failure of a path to a home relay.
func (s *seat) noteStall(p *Path, now time.Duration) {
	if p.direct() && p.Opened() {
		s.stallEnds = 0
		if !p.Welcomed() && !p.refused {
			s.stallEnds = now + afterStall
		}
	}
}

// spareTunnel returns the time before which the relay is not dialled directly, and gives up a dial that is under way.
func (l *Set) spareTunnel(s *seat) (until time.Duration) {
	if l.env.Now() >= s.stallEnds || !s.tunnel.isWelcomed() {
		return 0
	}
	l.Close(s.direct.path) // it has not opened, or the tunnel would be gone
	return s.stallEnds
}
