package links

import (
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
)

// turns is the queue of connections that wait for the budget to let their handshakes begin.
type turns struct {
	env     *env.Env
	budget  *budget.Budget
	ranked  *ranking
	last    *lastLink
	claimed func() (until time.Duration, claimed bool) // see Set.claimHeededUntil

	waiting   []*Path // that are connected, the oldest first
	latest    *Path   // to have had its turn
	mayPair   bool    // see pairedAt
	nextTurn  host.Alarm
	heldUntil time.Duration // for a roster that is on its way

	openedAt [8]time.Duration // when the latest handshakes ended, the oldest first
}

// at is when the next handshake with a home relay, or with a guest, may begin.
func (t *turns) at(atHome bool) time.Duration {
	if !atHome {
		return max(t.heldUntil, t.budget.GuestTurn())
	}
	until, claimed := t.claimed()
	at := t.budget.HomeTurn(t.ranked.connected(), claimed)
	if claimed { // if the roster has not come by then, the device needs another relay as if it had none
		at = min(at, max(until, t.budget.HomeTurn(false, false)))
	}
	return max(t.heldUntil, at)
}

func (t *turns) holdUntil(at time.Duration) { t.heldUntil = max(t.heldUntil, at) }

func (t *turns) guestWait() time.Duration {
	return max(t.at(false)-t.env.Now(), 0) + time.Duration(len(t.waiting))*t.budget.TurnLength()
}

func (t *turns) join(p *Path) { t.waiting = append(t.waiting, p) }

// give lets home relays and guests take turns about, so each kind gets half the handshakes.
func (t *turns) give() {
	for len(t.waiting) > 0 {
		atHome := t.latest == nil || !t.latest.AtHome()
		at := max(slices.IndexFunc(t.waiting, func(p *Path) bool { return p.AtHome() == atHome }), 0)
		p, now := t.waiting[at], t.env.Now()
		usual := t.at(p.AtHome())
		if turn := min(usual, t.pairedAt(p)); turn > now {
			t.nextTurn.Set(t.env.Host, turn, t.give)
			return
		}
		if usual > now {
			p.beside, t.latest.beside, t.mayPair = t.latest, p, false
		}
		t.waiting = slices.Delete(t.waiting, at, at+1)
		t.latest = p
		t.budget.BeginTurn(p.AtHome())
		p.silence.Stop()
		p.state, p.since = shakingHands, now
		p.proceed()
	}
}

// pairedAt is when the second home relay of a start may shake hands beside the first, since waiting mail is shown only once two
// have answered the greeting. A handshake uses one direction at a time, so two fit even a thin link if the second follows by the
// time of the relay's hello. The gap between the two connections shows that time, or more.
func (t *turns) pairedAt(p *Path) time.Duration {
	const helloBytes = 660
	first := t.latest
	if !t.mayPair || first == nil || !first.AtHome() || !p.AtHome() || first.state != shakingHands || first.closed || t.budget.Jammed() {
		return math.MaxInt64
	}
	if !t.last.mayBeNarrow(first.trip) {
		return t.heldUntil
	}
	gap := min(p.timedAt-first.timedAt, pace.Transfer(connectBytes, pace.LeastRate))
	return max(first.since+gap*(helloBytes/connectBytes), t.heldUntil)
}

func (t *turns) noteOpened() {
	t.mayPair = false
	copy(t.openedAt[:], t.openedAt[1:])
	t.openedAt[len(t.openedAt)-1] = t.env.Now()
}

// brisk reports whether handshakes are ending twice as fast as a thin link could carry them.
func (t *turns) brisk() bool {
	oldest := t.openedAt[0]
	return oldest != 0 && t.env.Now()-oldest < time.Duration(len(t.openedAt))*timers.ThinTurn/2
}

// end frees the link for the next handshake, if it was this path's turn.
func (t *turns) end(p *Path) {
	if p == t.latest {
		t.budget.EndTurn()
	}
}

// refused lets the next handshake begin at once, if the device still lacks its first link.
func (t *turns) refused(p *Path) {
	if p == t.latest && !t.ranked.connected() {
		t.budget.CancelTurn()
		t.latest = nil
	}
}

// startAfresh gives the next two turns to home relays.
func (t *turns) startAfresh() { t.latest, t.mayPair = nil, true }

func (t *turns) dropClosed() { t.waiting = slices.DeleteFunc(t.waiting, (*Path).Closed) }
