package fresh

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A device with no path times its link by datagrams, and liars can hold their answers back. A thin link looks the
// same, and a rush of dials would drown it. So the device believes them, but also knocks at each silent relay, at a pace
// that leaves half of the thinnest link free. If the link is quick after all, that finds a relay which takes only TCP.

// knock makes the next knock, if it is due.
func (s *sweep) knock() {
	if s.timedAt == 0 || !s.links.MayBeQuick() || s.search.Fetching() {
		return
	}
	var visits []visit
	for _, t := range s.targets {
		if !t.home && t.asks > 0 && !t.answered && t.guest == nil {
			visits = append(visits, visit{t, t.knockDue})
		}
	}
	next := firstOf(visits, 0)
	if next.target == nil {
		return
	}
	now := s.env.Now()
	if next.by = max(next.by, s.knockDue, s.pausedUntil); next.by > now {
		s.wakeAt(next.by)
		return
	}
	s.knockDue = now + 2*pace.Transfer(links.KnockBytes, pace.LeastRate)
	if !s.links.Queued() && s.links.HandshakeWait() == 0 && !s.links.AwaitsRoster() {
		next.guest, next.rushed, next.knockDue = s.links.Knock(*next.relay), false, now+timers.KnockEvery
	}
	s.wakeAt(s.knockDue)
}
