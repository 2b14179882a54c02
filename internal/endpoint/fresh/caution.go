package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/scale"
)

// mayHaveSlowed reports whether a quick link has fallen silent, so that nothing would show if it had become thin.
func (s *sweep) mayHaveSlowed() bool { return !s.slow() && !s.progress.hurried() && s.links.Silent() }

// cautiousAsk is the next datagram on such a link. They leave at the thinnest link's pace, from when the roll is due.
func (s *sweep) cautiousAsk() visit {
	if !s.mayHaveSlowed() {
		return visit{}
	}
	visits, tries, wait := make(agenda, 0, usualRelays), s.tries(), s.repeatWait()
	for _, t := range s.targets {
		if t.repeats(tries) && !s.probes.Pending(t.relay.Key) {
			visits = visits.with(visit{t, max(t.clearAt+timers.KeepAlive, t.askedAt+wait)})
		}
	}
	next := firstOf(visits, 0)
	next.by = max(next.by, s.askedAt+pace.Transfer(probeBytes, pace.LeastRate))
	return next
}

// rushDue is when a repeat can wait for that pace no longer, since a quick link needs the rest of the minute for the
// passes that are left and for the roster. On a thin one, whatever follows the rush is too late.
func (s *sweep) rushDue(t *target) time.Duration {
	pass := max(time.Duration(scale.Factor*len(s.targets))*s.askGap(), s.repeatWait())
	return t.clearAt + timers.DialDue - 2*s.answerWait() - time.Duration(quickAsks-t.asks)*pass
}
