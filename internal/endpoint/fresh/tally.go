package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A phone's wakes may all end before a silent server has had its time. So the store keeps a tally of the time that
// searches have taken, and a message notes the tally once it has its receipts. Its wait then goes on from wake to wake.
// Silence from before the receipts counts for nothing, since the server may have come back slow, with a burn.
type tally struct {
	total          time.Duration
	latest, before time.Duration // the lengths of the last two searches that it has counted
	countedAt      time.Duration // in this run
	recounting     host.Alarm
}

var tallyKey = []byte{rows.SearchTable}

// rowBytes is room for any row of the search.
const rowBytes = 256

func (t *tally) Code(c *wire.Coder) {
	c.Count((*int64)(&t.total))
	c.Count((*int64)(&t.latest))
}

// linkWorked reports whether a proof has shown that the link worked during the first tries. Only then do they count.
func (s *search) linkWorked() bool {
	return s.phase == secondTry || (s.phase == checkingLink && s.monitor.askedAt >= s.phaseAt)
}

// reviewTally has the messages that wait looked at, as soon as the present tries count.
func (s *search) reviewTally() {
	if t := &s.tally; s.linkWorked() && t.countedAt < s.triedAt {
		t.countedAt, t.before = s.triedAt, t.latest
		s.env.After(&t.recounting, 0, s.monitor.hooks.Regained)
	}
}

func (s *search) waitedOut(w *rows.SearchWait, letter wire.Ref) bool {
	if !s.linkWorked() {
		return false
	}
	s.reviewTally()
	t, now := &s.tally, s.env.Now()
	t.total, t.latest, t.countedAt = t.total+now-t.countedAt, now-s.triedAt, now
	if !t.recounting.IsSet() {
		s.env.After(&t.recounting, timers.Recount, s.monitor.hooks.Regained)
		if s.env.Store.Take(rowBytes) {
			record.Put(s.env.Store, tallyKey, t)
		}
	}
	if version := s.env.Roster().Version; w.Version != version || w.Letter != letter.Digest || w.Tally > t.total {
		*w = rows.SearchWait{Version: version, Letter: letter.Digest, Tally: t.total}
	}
	// Each wake waits nearly as long as the last could, so only a server that is too slow for these wakes goes unheard.
	return t.total >= w.Tally+timers.LongestSilence && t.latest >= t.before-timers.SearchPatience && s.heardThePrompt()
}

// heardThePrompt reports whether the present tries have had time for every server that is not slow, by every way.
func (s *search) heardThePrompt() bool {
	now, ways := s.env.Now(), s.links.Dialer()
	switch {
	case now < s.triedAt+min(timers.SearchPatience+s.linkDelay(searchBytes), timers.SecondPatience):
		return false
	case s.env.Keeper.Storing() || s.sweep.probes.Fetching() || s.sweep.lacksOneListedSince(s.triedAt):
		return false
	case s.phase != secondTry:
		answering := func(t *target) bool { return t.home || (t.guest != nil && !t.guest.Dialling()) }
		return !ways.HasChoice() && !slices.ContainsFunc(slices.Collect(s.sweep.unheard), answering)
	}
	_, begun := s.triesEnd()
	return !ways.HasChoice() || (begun && !ways.Undecided() && now >= s.phaseAt+min(ways.Spread(), timers.SecondPatience))
}
