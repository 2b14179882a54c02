package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// A targetState says how far the visits to a relay have come since it last had nothing newer. Word of that, by the
// roll, a datagram or a link, takes it back to unvisited from any state.
type targetState uint8

const (
	unvisited targetState = iota // the roll should speak for it; if that is late, it is sent a datagram
	asked                        // the datagram is repeated, and then it is dialled, since many networks pass only TCP
	claiming                     // it has claimed a roster that did not come, and is dialled after those that are asked
	dialling                     // its first dial is under way
	silent                       // that brought nothing, so it gets a datagram and a dial in each of P3's minutes
)

// A target is a relay, as the search knows it. A new roster keeps all of this, or liars could put off an
// honest relay's turn with each roster that they dole out.
type target struct {
	relay     *roster.Relay
	lot       uint32 // orders targets that are due together, differently on each device
	cell      int    // its place in the roster
	home      bool
	short     bool          // it answers short questions
	doubtedBy roster.Key    // the first entry relay that has since brought an older release's word from it
	listedAt  time.Duration // when a roster last added it, moved it, or made it a home relay

	state   targetState
	heardAt time.Duration // as of then it had nothing newer; zero if it has not said so in this run
	clearAt time.Duration // its visits count from then: heardAt, or when it was listed or a search began

	asks               int // since it was unvisited
	askedAt, dialledAt time.Duration
	firstAskedAt       time.Duration
	strained           bool          // it has lost a datagram, and has not since answered a first one or the roll
	answered           bool          // its last datagram
	slowUntil          time.Duration // how long its last slow answer bears out a cellmate's
	guest              *links.Path   // of its last dial, until that is judged
	rushed             bool          // that dial left at a quick link's pace
	blind              bool          // or allowed for any link
	owedUntil          time.Duration // a dial that it does not answer lasts until then at least

	falseClaims         int  // of a newer roster, in a row
	refuted             bool // the last of them was shown to be false, and did not just fail to come
	askAfter, dialAfter time.Duration
}

// clear notes that the relay had nothing newer at some time.
func (t *target) clear(asOf time.Duration) {
	if asOf > t.heardAt && asOf >= t.clearAt {
		t.heardAt, t.clearAt = asOf, asOf
		t.restart()
		t.forgive()
	}
}

func (t *target) restart() { t.state, t.asks = unvisited, 0 }

// endDial lets go of the guest, and moves on to the next state if that was the first dial.
func (t *target) endDial(next targetState) {
	t.guest = nil
	if t.state == dialling {
		t.state = next
	}
}

func (t *target) forgive() { t.falseClaims, t.refuted, t.askAfter, t.dialAfter = 0, false, 0, 0 }

// blame notes a claim that brought no roster. Refuting one is dear, so it is done ever more seldom.
func (t *target) blame(now time.Duration) {
	t.askAfter = now + pace.Backoff(timers.LaterPass, 2*t.falseClaims, timers.SlowestReprobe)
	t.falseClaims++
	if t.state == asked {
		t.state = claiming
	}
}
