package fresh

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// A target is a relay, as the sweep knows it. A new roster keeps all of this, or liars could put off an
// honest relay's turn with each roster that they dole out.
type target struct {
	relay *roster.Relay
	place int    // in the roster, by cell and seat
	lot   uint32 // orders targets that are due together, differently on each device
	home  bool

	clearAt  time.Duration // as of then it had nothing newer, or was not yet listed
	rolledAt time.Duration // the same, by the roll alone
	spoke    bool          // in this run
	unheard  bool          // since the search began, so both are only that beginning

	asks, dials        int // since it was last clear
	askedAt, dialledAt time.Duration
	silentAt           time.Duration // when its first datagram should have been answered
	owedUntil          time.Duration // a dial that it does not answer lasts until then at least
	answered           bool          // its last datagram
	guest              *links.Path   // of its last dial, until that is judged
	rushed             bool          // that dial left at a quick link's pace

	falseClaims         int // of a newer roster, in a row
	askAfter, dialAfter time.Duration
}

// clear notes that the relay had nothing newer at some time.
func (t *target) clear(asOf time.Duration) {
	if asOf > t.clearAt {
		t.clearAt, t.spoke, t.unheard, t.asks, t.dials = asOf, true, false, 0, 0
		t.forgive()
	}
}

func (t *target) forgive() { t.falseClaims, t.askAfter, t.dialAfter = 0, 0, 0 }

// blame notes a claim that brought no roster. Refuting one is dear, so it is done ever more seldom.
func (t *target) blame(now time.Duration) {
	t.askAfter = now + pace.Backoff(timers.LaterPass, 2*t.falseClaims, timers.SlowestReprobe)
	t.falseClaims++
}

// A visit is a datagram or a dial that must leave by some time.
type visit struct {
	*target
	by time.Duration
}

// firstOf returns the most urgent of some visits, and when it must leave for all to be in time with a
// gap between each two. It returns a nil target if there is none.
func firstOf(visits []visit, gap time.Duration) visit {
	if len(visits) == 0 {
		return visit{}
	}
	first := visits[0]
	for _, v := range visits {
		if v.by < first.by || v.by == first.by && v.lot < first.lot {
			first = v
		}
	}
	if gap > 0 {
		slices.SortFunc(visits, func(a, b visit) int { return cmp.Compare(a.by, b.by) })
		for i, v := range visits {
			first.by = min(first.by, v.by-time.Duration(i)*gap)
		}
	}
	return first
}
