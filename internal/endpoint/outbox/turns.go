package outbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A phone may never run for long enough to ask about all its waiting mail. So each stream, and each message with
// claims, stores the last run that asked about it, and a start begins with those that have waited longest.

// With less room than this, nothing is noted: the last of it is for deleting.
const turnRoom = 64 << 10

// noteTurn moves a stored turn to this run, and reports whether its row should be written.
func (o *Outbox) noteTurn(turn *uint64) (changed bool) {
	changed, *turn = *turn != o.run, o.run
	return changed && o.env.Store.Room() > turnRoom
}

func (o *Outbox) askedAbout(s *stream) {
	if o.noteTurn(&s.askedIn) {
		s.save(o.env.Store)
	}
}

func (o *Outbox) askedAboutClaims(m *message) {
	if o.noteTurn(&m.askedIn) {
		m.save(o.env.Store)
	}
}

// takeTurns follows the loading of all that waits. Among equals the newest goes first, since old mail is
// mostly for people who are away.
func (o *Outbox) takeTurns() {
	for _, s := range o.active {
		o.run = max(o.run, s.askedIn)
		for _, m := range s.enclosed {
			o.run = max(o.run, m.askedIn)
		}
	}
	o.run++
	slices.SortFunc(o.active, func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.askedIn, b.askedIn), cmp.Compare(b.nextOfAll(0).pos, a.nextOfAll(0).pos))
	})
	for i, s := range o.active {
		s.place = i
	}
}

// takeTurns is the same for the claims that are due. Those that are not saved keep the order of sending.
func (x *claimer) takeTurns() {
	longestWaiting := func(a, b *claim) int { return cmp.Compare(a.message.askedIn, b.message.askedIn) }
	slices.SortStableFunc(x.retries, func(a, b *claim) int {
		return cmp.Or(longestWaiting(a, b), cmp.Compare(a.message.pos, b.message.pos))
	})
	slices.SortStableFunc(x.polls, func(a, b *claim) int {
		return cmp.Or(longestWaiting(a, b), cmp.Compare(b.message.pos, a.message.pos))
	})
}

// polling is the outbox's place among the users of the link's background share.
type polling struct {
	place    budget.Place
	alarm    host.Alarm
	hadClaim bool // the latest poll was a claim's
}

// servePolls gives the polls' share to streams and to claims in turn, so that neither waits for all of the other.
func (x *transmitter) servePolls() {
	claims, turn := x.outbox.claimer, &x.polling
	for {
		s, c := x.firstDue(polls), firstDue(&claims.polls, polls)
		if (s == nil && c == nil) || !x.mayUpload() {
			return
		}
		if wait := x.links.Budget().WaitInLine(&turn.place); wait > 0 {
			turn.alarm.NoLater(x.env.Host, x.env.Now()+wait, x.servePolls)
			return
		}
		turn.place.Leave()
		turn.hadClaim = c != nil && (s == nil || !turn.hadClaim)
		if turn.hadClaim {
			claims.polls = pace.Shift(claims.polls)
			claims.offerAgain(c, budget.Background)
		} else {
			x.serveFirst(polls)
		}
	}
}
