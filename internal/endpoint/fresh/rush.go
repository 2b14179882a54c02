package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A link whose round trip grows seems thin until it is measured again, and one relay alone can keep it seeming so. The search then
// goes by datagram, and dials relays one by one. If datagrams have ceased to pass, that ends too late. So the dials that have not
// left by the last moment go in one rush, as a silent link's do. If the link is thin after all, they were too late anyway.

// silentRushGap is the least time between two visits of such a rush.
const silentRushGap = timers.ProbeGap / 4

// slowOnOneWord reports whether nothing bears out the one relay that has made the link seem slow.
func (s *sweep) slowOnOneWord() bool {
	return s.slow() && !s.spares() && !s.links.SecondedSince(s.slowAt)
}

// lastResort makes the dial of that rush that is due. A link on which datagrams have never passed has not waited for them.
func (s *sweep) lastResort() {
	now, budget := s.env.Now(), s.links.Budget()
	switch {
	case !s.slowOnOneWord() || s.answeredAt == 0 || s.probes.Fetching() || s.links.AwaitsRoster():
		return
	case s.progress.hurried() || s.links.Dialer().HasChoice() || s.vast(): // as in caution.go
		return
	}
	dials, until := s.lastDials()
	budget.HurryGuests(until)
	next := firstOf(dials, silentRushGap)
	switch next.by = max(next.by, s.dialledAt+silentRushGap); {
	case next.target == nil:
	case next.by > now:
		s.stepBy(next.by)
	case s.rushedAt <= next.clearAt && budget.FreeAt() > now+timers.LongestQueue/2: // the device's own bytes may explain it all
		s.stepBy(now + time.Second)
	default:
		s.rushedAt, next.state = now, asked
		s.dial(next.target)
		s.stepBy(now + silentRushGap)
	}
}

// lastDials lists the relays that were last heard while the link was quick, and that have yet to be dialled. It also says when the minute
// ends for those, and for any whose dial is under way.
func (s *sweep) lastDials() (visits agenda, until time.Duration) {
	for _, t := range s.targets {
		inTime := t.heardAt != 0 && s.quickAt > t.clearAt && s.env.Now() < t.clearAt+timers.Unbroken
		if t.home || !inTime || s.answeredSince(t.clearAt+timers.KeepAlive/2) {
			continue
		}
		until = max(until, t.clearAt+timers.Unbroken)
		if t.state <= asked && t.guest == nil {
			visits = visits.with(visit{t, t.clearAt + timers.LatestRush})
		}
	}
	return visits, until
}

// answeredSince reports whether datagrams have been passing.
func (s *sweep) answeredSince(since time.Duration) bool {
	const enough = 3
	return len(s.answers) >= enough && s.answers[len(s.answers)-enough] > since
}
