package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A transmitter gets the outbox's letters to their owners, and hears of their delivery.
//
// Each stream is in one phase, which gives it a deadline. Events only move deadlines, and a stream
// whose deadline has passed joins a line. Then flush sends whatever the link's budget allows.
type transmitter struct {
	env    *env.Env
	links  *links.Set
	fresh  Freshness
	outbox *Outbox

	window       pace.Window
	rotas        [priorities]rota // of the streams that have letters to upload
	cells        map[string]*cell
	parked       int                     // bytes, for all cells
	lines        [lines]pace.Line[*cell] // those that have streams in each
	firstRetries pace.Ration
	nextFlush    host.Alarm
	polling      polling
	alarms       alarms
	bundling     bundling
	copies       [2]copyQueue // for the second way and the third
	halted       bool         // the gate, the links or the want of the time stopped something

	repeatBytes uint64
	looks       int // at streams in their turns, by which tests count the work
}

// A line holds the streams whose deadline has passed. The earlier lines go first.
type line uint8

const (
	noLine       line = iota
	urgent            // hurried, or known to be lost
	firstRetries      // late for the first time
	laterRetries
	polls
	lines
)

// mayUpload is checked before anything is sealed, uploaded or offered.
func (x *transmitter) mayUpload() bool {
	may := x.links.Connected() && x.fresh.MayUpload() && !x.outbox.parts.Cards.Revoked() && !x.outbox.stopped
	x.halted = x.halted || !may
	return may
}

// proceed does whatever a change to the stream calls for.
func (x *transmitter) proceed(s *stream) {
	if s.confirm() { // a letter that lacked its receipts has left the queue
		x.forgetFlights(s, 0, s.confirmed)
		x.countReceipts(s)
	}
	x.outbox.sealNext(s)
	x.outbox.parts.Moved(s.to)
	x.review(s)
	x.flush()
}

// review gives the stream a turn if it has letters to upload, and sets its alarm.
func (x *transmitter) review(s *stream) {
	if len(s.alarms) > 0 {
		x.reviewAlarms(s)
	}
	x.giveTurn(s)
	if deadline, waits := x.deadline(s); waits {
		s.alarm.NoLater(x.env.Host, x.nextLook(s, deadline), func() { x.expire(s) })
	} else {
		s.alarm.Stop()
	}
}

// deadline is when the stream's phase ends in a retry or a poll. An overloaded relay or a handshake on a thin link puts it off.
func (x *transmitter) deadline(s *stream) (at time.Duration, waits bool) {
	phase, link := s.phase(), x.links.Budget()
	if phase == idle {
		return 0, false
	}
	at = x.phaseEnd(s, phase)
	if phase == sending && s.flights[0].backlog && !s.wait.hurried {
		at += wire.BacklogGap + wire.BacklogAnswers
	}
	if s.wait.latest.heardAt != 0 {
		return at, true
	}
	sentAt := s.wait.latest.at
	if phase == sending {
		sentAt = s.flights[0].At
	}
	if link.Thin() && !s.wait.hurried {
		at = max(at, link.HandshakeEnd()+link.RetryTimeout())
	}
	return max(at, x.links.Overload().Postponed(s.via, sentAt, s.wait.tries)), true
}

func (x *transmitter) phaseEnd(s *stream, phase phase) time.Duration {
	w, timeout := &s.wait, x.links.Budget().RetryTimeout()
	waited := w.latest.at - w.since
	if phase != awaitingAck && s.durable > w.latest.upTo {
		waited = 0 // new mail does not inherit a long wait
	}
	doublings := (w.tries+1)/2 + max(w.tries-4, 0) // slowly at first, so that each relay is soon tried
	patience := timers.Silence.Wait(timeout, doublings, waited)
	switch {
	case w.hurried, phase == blocked && s.roomMade:
		return 0
	case phase == sending && w.latest.heardAt != 0: // it needs no more time for its bytes
		return min(x.window.Due(s.flights[0].Flight, patience), w.latest.heardAt+patience)
	case phase == sending && len(s.flights[0].copies) > 0:
		return x.window.Due(s.flights[0].Flight, timeout) + s.flights[0].copiedAt - s.flights[0].At
	case phase == sending && s.isStreaming(len(s.flights)):
		// Its letters share TLS records, as their receipts do with mail, and none of a record is read before all has come.
		first := s.flights[0].Flight
		first.Size = max(first.Size, wire.MaxPart)
		return x.window.Due(first, patience)
	case phase == sending:
		return x.window.Due(s.flights[0].Flight, patience)
	case phase == probing && s.awaitsDisks():
		return s.syncing.patienceEnd()
	case phase == probing:
		return x.window.Due(pace.Flight{At: w.latest.at, Ahead: x.window.Flying()}, patience)
	case phase == blocked && w.latest.outcome == overQuota:
		return w.latest.at + timers.Refusal.Wait(max(timeout, timers.FirstAfterRefusal), doublings, waited)
	case phase == blocked:
		return w.latest.at + patience
	}
	return w.latest.at + timers.Poll.Wait(max(timers.FirstPoll, 4*timeout), w.polls, waited)
}

// isLate reports whether the stream's deadline has passed, and otherwise sets its alarm again.
func (x *transmitter) isLate(s *stream) bool {
	deadline, waits := x.deadline(s)
	if waits && deadline <= x.env.Now() {
		return true
	}
	s.leaveLine()
	x.review(s)
	return false
}

// expire puts a stream in line when its alarm has gone off.
func (x *transmitter) expire(s *stream) {
	if !x.isLate(s) {
		if x.isOvertaken(s) {
			x.park(s)
			x.flush()
		}
		return
	}
	if !s.wait.hurried { // which says nothing of its cell
		x.park(s)
	}
	var l line
	switch phase := s.phase(); {
	case phase == awaitingAck:
		l = polls
	case s.wait.hurried:
		l = urgent
	case phase != sending || s.wait.tries > 0:
		l = laterRetries
	case s.line == noLine && x.window.MayRetry(s.flights[0].Flight):
		l = urgent
	default:
		l = firstRetries
	}
	x.joinLine(s, l)
	if len(s.flights) > 0 && s.queue[len(s.queue)-1].inCrowd { // the rest of its bundle is late too, and can go with it
		x.nextFlush.NoLater(x.env.Host, x.env.Now(), x.flush)
	} else {
		x.flush()
	}
}

// flush is the one place from which retries, polls and uploads leave.
func (x *transmitter) flush() {
	waiting := x.inTurn(ordinary) > 0 || slices.ContainsFunc(x.lines[:], func(l pace.Line[*cell]) bool { return l.Len() > 0 })
	if !waiting || !x.mayUpload() {
		return
	}
	x.window.LinkTrip = x.links.ConnectTime() // a relay's kernel accepts promptly under any load
	x.window.Fit(x.links.Budget().Rate(), x.links.Budget().RetryTimeout())
	for l := urgent; l < polls; l++ {
		x.serve(l)
	}
	x.servePolls()
	x.serveRotas()
	x.outbox.sharer.resume()
}

// hasRoom lets a lone letter pass those that were given up. If it is urgent it passes the search too, since it may be a call for help.
func (x *transmitter) hasRoom(p priority) bool {
	if x.outstanding()*x.bundling.gain > mostUnpacked && x.window.Flying() > 0 {
		return false
	}
	return x.outstanding() == 0 && (p < ordinary || !x.links.Yielding()) || x.links.HasRoom(budget.Letters, &x.nextFlush, x.flush)
}

// serve retries the streams of a line, for as long as the line's budget lasts.
func (x *transmitter) serve(l line) {
	for passed := 0; passed < x.lines[l].Len(); {
		s := x.firstDue(l)
		if s == nil || l != urgent && !x.mayRetry(s) {
			return
		}
		if wait := x.budget(l); wait > 0 {
			x.nextFlush.NoLater(x.env.Host, x.env.Now()+wait, x.flush)
			return
		}
		if l == laterRetries && !x.mayTry(x.lines[l].First()) {
			x.lines[l].Rotate()
			passed++
			continue
		}
		x.serveFirst(l)
	}
}

func (s *stream) leaveLine() {
	s.line = noLine
	s.inLine.Leave()
}

// joinLine puts a stream behind those of its own cell. The cells take turns.
func (x *transmitter) joinLine(s *stream, l line) {
	c := x.cellOf(s)
	s.line = l
	c.lines[l].Join(&s.inLine, s)
	x.lines[l].Join(&c.inLines[l], c)
}

// firstDue drops the streams at a line's head that have since moved on. It returns nil if none is left.
func (x *transmitter) firstDue(l line) *stream {
	for x.lines[l].Len() > 0 {
		c := x.lines[l].First()
		if s := c.lines[l].First(); s == nil {
			c.inLines[l].Leave()
		} else if x.isLate(s) {
			return s
		}
	}
	return nil
}

func (x *transmitter) serveFirst(l line) {
	s := x.lines[l].First().lines[l].First()
	s.leaveLine()
	x.lines[l].Rotate()
	if s.phase() == awaitingAck {
		x.poll(s)
	} else {
		x.retry(s)
	}
	x.outbox.askedAbout(s)
	s.alarm.Stop()
	x.review(s)
}

// budget returns zero if a line may send now, and otherwise how long it must wait.
func (x *transmitter) budget(l line) time.Duration {
	if wait := x.links.Budget().Wait(budget.Retries); wait > 0 {
		return wait
	}
	// If a relay has failed, one first retry shows it, and the rest are hurried. If all relays are
	// overloaded, the rest would only make that worse.
	const inEachTimeout = 4
	gap := x.links.Budget().RetryTimeout() / inEachTimeout
	if l == firstRetries && !x.firstRetries.Take(x.env.Now(), gap, inEachTimeout) {
		return gap
	}
	return 0
}

// repeat sends a frame that a calm network would not need, and returns its cost.
func (x *transmitter) repeat(p *links.Path, frame wire.Frame) int {
	p.Send(frame)
	cost := links.Cost(frame)
	x.repeatBytes += uint64(cost)
	return cost
}

// clear tells the link's budget of a flight that has landed. Its copies get no answer, and if it was prompt they have passed too.
func (x *transmitter) clear(f flight) {
	x.links.MailCleared(f.At, f.Size)
	if len(f.copies) > 0 && x.env.Now()-f.At <= x.links.Budget().RetryTimeout() {
		x.links.Cleared(f.copiedAt, f.Size)
	}
}

// ways lists the paths that the stream's letters may take, the best first.
func (x *transmitter) ways(s *stream) []*links.Path { return x.links.Ways(x.env.CellOf(s.to).Name) }

// rest forgets all that a stream has sent, once nothing of that waits any more.
func (x *transmitter) rest(s *stream) {
	x.abandonFlights(s, 0)
	s.alarm.Stop()
	s.endChase()
	s.leaveLine()
	s.turn.Leave()
	s.transfer = transfer{}
}
