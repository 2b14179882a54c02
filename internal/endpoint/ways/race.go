package ways

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
)

const (
	// A bridge adds two round trips to a connection, for its TLS and for the request to its gate, and its certificates.
	AddedTrips, AddedBytes = 2, 5000
	// These are the round trips that a step of a dial, and a whole poll, are allowed.
	linkTrips, pollTrips = 4, 8
)

// A stage is how far a try has come.
type stage uint8

const (
	calling      stage = iota // nothing has answered
	reached                   // a bridge or a lender has accepted the connection
	connected                 // so has the relay, and the handshake waits for its turn
	shakingHands              // with the relay
	fetching                  // the only stage of a poll
	failed
)

// A try is one dial or one poll, by one way.
type try struct {
	way     *way
	stage   stage
	stageAt time.Duration
	beganAt time.Duration
	repeat  bool // an earlier try by this way has failed
	err     error

	link    host.Link
	trip    time.Duration // until something answered
	proceed func()
}

// A race tries the ways that are in use, each when those before it have failed or have had their time.
type race struct {
	set     *Set
	ways    func() []*way
	begin   func(*try)
	failed  func(error) // with nil if there was no way to try
	canWait bool        // see line
	beganAt time.Duration
	tries   []*try // the latest by each way
	held    bool   // no other way is tried for now
	over    bool
	alarm   host.Alarm
}

func (r *race) start(s *Set, ways func() []*way, begin func(*try)) {
	r.set, r.ways, r.begin, r.beganAt = s, ways, begin, s.Now()
	s.races = append(s.races, r)
	r.advance()
}

func (r *race) move(t *try, next stage) {
	if t.stage == calling {
		t.trip = r.set.Now() - t.stageAt
	}
	t.stage, t.stageAt = next, r.set.Now()
}

// advance begins the next try if it is due, and otherwise waits for that. With none left, it ends a race whose tries have all failed.
func (r *race) advance() {
	s := r.set
	r.alarm.Stop()
	if r.over {
		return
	}
	w, at := r.next()
	if w == nil {
		s.leaveLine(r)
		r.endIfFailed()
		return
	}
	for _, t := range r.tries {
		at = max(at, s.aloneUntil(t))
	}
	if at > s.Now() {
		s.leaveLine(r)
		r.alarm.Set(s.Host, at, r.advance)
		return
	}
	if !s.admit(r, w) {
		return
	}
	r.try(w)
	r.advance()
}

func (r *race) try(w *way) *try {
	t := &try{way: w, beganAt: r.set.Now(), stageAt: r.set.Now(), repeat: r.tryBy(w) != nil}
	r.tries = append(slices.DeleteFunc(r.tries, func(old *try) bool { return old.way == w }), t)
	r.begin(t)
	return t
}

func (r *race) tryBy(w *way) *try {
	return lists.Find(r.tries, func(t *try) bool { return t.way == w })
}

// next returns the way to try next, or nil, and the earliest time for it. A try by a blocked way takes a minute to
// fail, in which the caller would not dial again. So until then the race repeats those that have failed.
func (r *race) next() (next *way, at time.Duration) {
	if r.held && len(r.tries) > 0 {
		return nil, 0
	}
	hanging := slices.ContainsFunc(r.tries, func(t *try) bool { return t.stage != failed && !t.repeat })
	for _, w := range r.ways() {
		t := r.tryBy(w)
		if t == nil {
			return w, 0
		}
		again := t.stageAt + max(timers.WayGap, (t.stageAt-r.beganAt)/3)
		if hanging && t.stage == failed && (next == nil || again < at) {
			next, at = w, again
		}
	}
	return next, at
}

func (r *race) fail(t *try, err error) {
	t.err = err
	if t.stage < connected {
		t.way.fault, t.way.silent = err, t.stage == calling && t.way.reachedAt < t.beganAt
	}
	if t.way != r.set.direct {
		t.err = fmt.Errorf("%v: %w", r.set.describe(t.way), err)
	}
	r.move(t, failed)
	if errors.Is(err, host.ErrUnlisted) {
		r.set.askForRoster(t.way)
	} else if errors.Is(err, host.ErrGateBusy) {
		r.set.After(0, r.set.hooks.Changed)
	}
	r.advance()
}

func (r *race) endIfFailed() {
	var errs []error
	for _, t := range r.tries {
		if t.stage != failed {
			return
		}
		errs = append(errs, t.err)
	}
	r.end()
	r.failed(errors.Join(errs...))
}

func (r *race) end() {
	r.over = true
	r.alarm.Stop()
	r.set.leaveLine(r)
	r.set.races = lists.Without(r.set.races, r)
}

// aloneUntil is how long a try keeps the next one waiting.
func (s *Set) aloneUntil(t *try) time.Duration {
	w := t.way
	switch {
	case s.state != searching || t.stage == failed:
	case (t.stage == calling || t.stage == fetching) && (w == s.direct || w == s.last) && max(w.listedAt+timers.WayGap, w.reachedAt) < s.stateAt:
		return 0 // the search has begun because this way has had its time
	case s.linked && t.stage != shakingHands:
		// Somebody is being hidden, much of P3's minute is gone, and the next gate may hide her too.
		return t.beganAt + s.gap(0)
	}
	return t.stageAt + s.patience(t.stage)
}

// patience is how long a try may stay at a stage before another begins beside it.
func (s *Set) patience(at stage) time.Duration {
	switch at {
	case failed:
		return 0
	case calling:
		return max(timers.WayGap, s.roundTrip()*3/2)
	case fetching:
		if s.roundTrip() == 0 && s.state < searching { // the link may be a slow one
			return pollTrips * timers.LongestTrip
		}
		return s.gap(pollTrips)
	}
	return s.gap(linkTrips)
}

func (s *Set) gap(trips time.Duration) time.Duration {
	gap := timers.WayGap + trips*s.roundTrip()
	if s.hooks.RoundTrip() > 0 {
		gap += s.hooks.LinkTime(AddedBytes)
	}
	return gap
}

// roundTrip goes by the bridges until a relay has been timed. A slow link would otherwise be filled with tries.
func (s *Set) roundTrip() time.Duration {
	if measured := s.hooks.RoundTrip(); measured > 0 {
		return measured
	}
	return min(s.trip, timers.LongestTrip)
}

// Spread is how much longer than usual a dial may take, if only the last of the ways in use works.
func (s *Set) Spread() time.Duration { return time.Duration(len(s.inUse())-1) * s.gap(linkTrips) }
