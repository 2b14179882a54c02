package send

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Transmitter gets the outbox's letters to their owners, and hears of their delivery.
//
// Each stream is in one phase, which gives it a deadline. Events only move deadlines, and a stream
// whose deadline has passed joins a queue. Then flush sends whatever the link's budget allows.
type Transmitter struct {
	env    *env.Env
	links  *links.Set
	cards  *directory.Directory
	outbox *Outbox
	chains *chains
	fresh  Freshness
	claims *Claimer

	window       pace.Window
	turns        pace.Turns[*stream] // that have letters to upload
	queues       [queues][]*stream
	firstRetries pace.Ration
	nextFlush    host.Alarm
	nextPoll     host.Alarm
	pollPlace    budget.Place
	polledClaim  bool // the latest poll was a claim's
	halted       bool // the gate or the links stopped an upload or an offer

	copies [2]copyQueue // for the second way and the third

	silentCells map[string]bool // that have lately answered through no path
	repeatBytes uint64
}

// A queue holds the streams whose deadline has passed. The earlier ones go first.
type queue uint8

const (
	noQueue      queue = iota
	urgent             // hurried, or known to be lost
	firstRetries       // late for the first time
	laterRetries
	polls
	queues
)

// RepeatBytes is what copies, offers and repeated uploads have cost the link.
func (x *Transmitter) RepeatBytes() uint64 { return x.repeatBytes }

// mayUpload is checked before every upload and offer (P4).
func (x *Transmitter) mayUpload() bool {
	may := x.links.Connected() && x.fresh.MayUpload() && !x.cards.Revoked()
	x.halted = x.halted || !may
	return may
}

// Claims is the part that sends blobs.
func (x *Transmitter) Claims() *Claimer { return x.claims }

func (x *Transmitter) hasUpload(s *stream) bool {
	return s.hasUpload() && !x.outbox.blobs.holdsBack(s, s.next)
}

// proceed does whatever a change to the stream calls for.
func (x *Transmitter) proceed(s *stream) {
	x.review(s)
	x.flush()
}

// review gives the stream a turn if it has letters to upload, and sets its alarm.
func (x *Transmitter) review(s *stream) {
	if x.hasUpload(s) && !s.inTurn {
		s.inTurn = true
		x.turns.Add(s)
	}
	if deadline, waits := x.deadline(s); waits {
		s.alarm.NoLater(x.env.Host, deadline, func() { x.expire(s) })
	} else {
		s.alarm.Stop()
	}
}

// deadline is when the stream's phase ends in a retry or a poll.
func (x *Transmitter) deadline(s *stream) (at time.Duration, waits bool) {
	at, waits = x.phaseEnd(s)
	if s.leftLine {
		return at, waits
	}
	sentAt := s.triedAt
	if len(s.flights) > 0 {
		sentAt = s.flights[0].At
	}
	if x.links.Budget().Thin() && !s.hurried {
		at = max(at, x.links.Budget().HandshakeEnd()+x.links.Budget().RetryTimeout())
	}
	return max(at, x.links.Overload().Postponed(s.via, sentAt)), waits
}

func (x *Transmitter) phaseEnd(s *stream) (at time.Duration, waits bool) {
	phase, timeout, waited := s.phase(), x.links.Budget().RetryTimeout(), s.triedAt-s.since
	doublings := (s.tries+1)/2 + max(s.tries-4, 0) // slowly at first, so that each relay is soon tried
	if phase != awaitingAck && s.durable > s.triedWith {
		waited = 0 // new mail does not inherit a long wait
	}
	patience := timers.Silence.Wait(timeout, doublings, waited)
	switch {
	case phase == idle:
		return 0, false
	case s.hurried, phase == blocked && s.delivered > s.launchedAt: // a delivery makes room
		return 0, true
	case phase == sending && s.leftLine: // it has crossed the link, so it needs no time for its bytes
		return min(x.window.Due(s.flights[0].Flight, patience), s.leftLineAt+patience), true
	case phase == sending && len(s.flights[0].copies) > 0:
		return x.window.Due(s.flights[0].Flight, timeout) + s.flights[0].copiedAt - s.flights[0].At, true
	case phase == sending:
		return x.window.Due(s.flights[0].Flight, patience), true
	case phase == probing:
		return x.window.Due(pace.Flight{At: s.triedAt, Ahead: x.window.Flying()}, patience), true
	case phase == blocked && s.overQuota:
		return s.triedAt + timers.Refusal.Wait(timeout, doublings, waited), true
	case phase == blocked:
		return s.triedAt + patience, true
	}
	return s.triedAt + timers.Poll.Wait(max(timers.FirstPoll, 4*timeout), s.polls, waited), true
}

// isLate reports whether the stream's deadline has passed, and otherwise sets its alarm again.
func (x *Transmitter) isLate(s *stream) bool {
	deadline, waits := x.deadline(s)
	if waits && deadline <= x.env.Now() {
		return true
	}
	s.queue = noQueue
	x.review(s)
	return false
}

// expire queues a stream whose alarm has gone off.
func (x *Transmitter) expire(s *stream) {
	if !x.isLate(s) {
		return
	}
	var q queue
	switch phase := s.phase(); {
	case phase == awaitingAck:
		q = polls
	case s.hurried:
		q = urgent
	case phase != sending || s.tries > 0:
		q = laterRetries
	case s.queue == noQueue && x.window.MayRetry(s.flights[0].Flight):
		q = urgent
	default:
		q = firstRetries
	}
	if s.queue != q {
		s.queue, x.queues[q] = q, append(x.queues[q], s)
	}
	x.flush()
}

// flush is the one place from which retries, polls and uploads leave.
func (x *Transmitter) flush() {
	waiting := x.turns.Len() > 0 || slices.ContainsFunc(x.queues[:], func(q []*stream) bool { return len(q) > 0 })
	if !waiting || !x.mayUpload() {
		return
	}
	x.window.Fit(x.links.Budget().Rate(), x.links.Budget().RetryTimeout())
	for q := urgent; q < polls; q++ {
		x.serve(q)
	}
	x.servePolls()
	x.turns.Serve(&x.window, func(s *stream) (has, small bool) {
		s.inTurn = x.hasUpload(s)
		return s.inTurn, s.inTurn && len(s.flights) < pace.SmallAtOnce && s.messageOf(s.next).TextSize() <= pace.Small
	}, x.upload)
}

// serve retries the streams of a queue, for as long as the queue's budget lasts.
func (x *Transmitter) serve(q queue) {
	for x.firstDue(q) != nil {
		if wait := x.budget(q); wait > 0 {
			x.nextFlush.NoLater(x.env.Host, x.env.Now()+wait, x.flush)
			return
		}
		x.serveFirst(q)
	}
}

// firstDue drops the streams at a queue's head that have since moved on. It returns nil if none is left.
func (x *Transmitter) firstDue(q queue) *stream {
	for ; len(x.queues[q]) > 0; x.queues[q] = pace.Shift(x.queues[q]) {
		if s := x.queues[q][0]; s.queue == q && x.isLate(s) {
			return s
		}
	}
	return nil
}

func (x *Transmitter) serveFirst(q queue) {
	s := x.queues[q][0]
	s.queue, x.queues[q] = noQueue, pace.Shift(x.queues[q])
	if s.phase() == awaitingAck {
		x.poll(s)
	} else {
		x.retry(s)
	}
	x.outbox.askedAbout(s)
	s.alarm.Stop()
	x.review(s)
}

// budget returns zero if a queue may send now, and otherwise how long it must wait.
func (x *Transmitter) budget(q queue) time.Duration {
	if wait := x.links.Budget().Wait(budget.Retries); wait > 0 {
		return wait
	}
	// If a relay has failed, one first retry shows it, and the rest are hurried. If all relays are
	// overloaded, the rest would only make that worse.
	const inEachTimeout = 4
	if gap := x.links.Budget().RetryTimeout() / inEachTimeout; q == firstRetries && !x.firstRetries.Take(x.env.Now(), gap, inEachTimeout) {
		return gap
	}
	return 0
}

// repeat sends a frame that a calm network would not need, and returns its cost.
func (x *Transmitter) repeat(p *links.Path, frame wire.Frame) int {
	p.Send(frame)
	cost := links.Cost(frame)
	x.repeatBytes += uint64(cost)
	return cost
}

// ways lists the paths that the stream's letters may take, the best first.
func (x *Transmitter) ways(s *stream) []*links.Path { return x.links.Ways(x.env.CellOf(s.to).Name) }
