package trust

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// Anyone may send a roster, and a false one takes as long to check as a true one. So those that do
// not come from a key in the roster wait in one line, and are checked one at a time, off the loop.
const (
	maxClaimBytes = 4 << 20
	claimOverhead = 1 << 10 // so that the line's length is bounded too
	// After a useless roster the line rests, so that such checks take a fifth of one core at most.
	restFactor  = 4
	longestRest = time.Second // a longer check was held up
)

var errNoRoom = errors.New("too many rosters are waiting to be checked")

// A claim is a roster that waits to be checked.
type claim struct {
	from *peer
	data []byte
	done func(error) // gets what Keeper.take would return, or errNoRoom
}

type claims struct {
	line     []*claim
	bytes    int
	checking bool
	restEnds time.Duration
	next     host.Alarm
}

// check puts a claim in line. A peer that has several there, or that must pause, gets no further
// place: its newest roster replaces the one before.
func (k *Keeper) check(c *claim) {
	q, p := &k.claims, c.from
	if last := p.lastClaim; last != nil && (p.claims >= wasteBurst || p.pausedUntil() > k.host.Now()) {
		q.bytes += len(c.data) - len(last.data)
		*last = *c
	} else {
		q.line, q.bytes = append(q.line, c), q.bytes+len(c.data)+claimOverhead
		p.claims, p.lastClaim = p.claims+1, c
		k.checkNext()
	}
	for q.bytes > maxClaimBytes {
		// True rosters are small, and the first of the largest has had the longest to be checked.
		largest := slices.MaxFunc(q.line, func(a, b *claim) int { return len(a.data) - len(b.data) })
		q.remove(largest)
		largest.done(errNoRoom)
	}
}

func (q *claims) remove(c *claim) {
	at := slices.Index(q.line, c)
	q.line, q.bytes = slices.Delete(q.line, at, at+1), q.bytes-len(c.data)-claimOverhead
	c.from.claims--
	if c.from.lastClaim == c {
		c.from.lastClaim = nil
	}
}

// checkNext starts on the first claim whose peer need not pause.
func (k *Keeper) checkNext() {
	q, now := &k.claims, k.host.Now()
	if q.checking || len(q.line) == 0 || k.stopped {
		return
	}
	at := slices.IndexFunc(q.line, func(c *claim) bool { return c.from.pausedUntil() <= now })
	due := q.restEnds
	if at < 0 {
		first := slices.MinFunc(q.line, func(a, b *claim) int { return cmp.Compare(a.from.pausedUntil(), b.from.pausedUntil()) })
		due = max(due, first.from.pausedUntil())
	}
	if due > now {
		q.next.NoLater(k.host, due, k.checkNext)
		return
	}
	c := q.line[at]
	q.remove(c)
	k.verify(c)
}

func (k *Keeper) verify(c *claim) {
	q, began, base, verifier := &k.claims, k.host.Now(), k.newest, k.Verifier
	q.checking = true
	var next *roster.Bundle
	var err error
	k.host.InLane(host.TrustLane, func() { next, err = verifier(base, c.data) }, func() {
		if k.newest != base && !k.stopped {
			k.verify(c) // the answer is about a roster that has been replaced meanwhile
			return
		}
		q.checking = false
		err = k.accept(next, err)
		if err != nil {
			q.restEnds = k.host.Now() + min(restFactor*(k.host.Now()-began), longestRest)
		}
		c.done(err)
		k.checkNext()
	})
}
