package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A text goes up through a second relay too, so that a bad relay or a lost packet costs no
// round trip. The copy leaves a moment later: a fade of the radio then takes only one of the two, and on
// a fast link the receipt comes first and the copy is never sent. A last copy takes the third relay, if
// the receipt is overdue or the link may be losing packets.

// A copyQueue holds the texts that wait for one of their copies, the oldest first.
type copyQueue struct {
	waiting []pendingCopy
	alarm   host.Alarm
}

type pendingCopy struct {
	stream *stream
	pos    uint64
	sentAt time.Duration // the original
}

// seatsOfCopies names the home relays whose copies will leave before the first can have answered. That one shares its receipts with them.
func (x *transmitter) seatsOfCopies(s *stream, first *links.Path) (seats [3]bool) {
	link, rank := x.links.Budget(), 0
	for _, p := range x.ways(s) {
		if p == first || !p.Welcomed() {
			continue
		}
		rank++
		delay := link.CopyDelayAt(rank)
		if rank > len(x.copies) || !link.TwoWays() || delay == 0 || delay > link.RoundTrip()+wire.CopyDelay/2 {
			break
		}
		if _, seat, _ := x.env.Roster().Find(p.Relay().Key); first.AtHome() && p.AtHome() {
			seats[seat] = true
		}
	}
	return seats
}

func (x *transmitter) planCopies(s *stream, frame *wire.Upload) {
	if !x.links.Budget().TwoWays() {
		return
	}
	f := &s.flights[len(s.flights)-1]
	f.copy = new(*frame)
	f.copy.Copy, f.copy.Backlog, f.copy.CopiedVia = true, false, [3]bool{}
	if f.backlog { // it is copied only with a later text, which may not overtake it
		return
	}
	for i := range x.copies {
		q, rank := &x.copies[i], i+1
		if delay := x.links.Budget().CopyDelayAt(rank); delay > 0 {
			q.waiting = append(q.waiting, pendingCopy{s, f.pos, f.At})
			q.alarm.NoLater(x.env.Host, f.At+delay, func() { x.sendCopies(q, rank) })
		}
	}
}

func (x *transmitter) sendCopies(q *copyQueue, rank int) {
	for len(q.waiting) > 0 {
		next, delay := q.waiting[0], x.links.Budget().CopyDelayAt(rank)
		if due := next.sentAt + delay; due > x.env.Now() {
			q.alarm.Set(x.env.Host, due, func() { x.sendCopies(q, rank) })
			return
		}
		if p, flights := x.wayForCopy(next); delay > 0 && p != nil {
			// A first copy is part of the first try, which has had its room. If it waited for more, it would be a round trip late.
			if (rank > 1 || x.links.MailIsBehind()) && !x.mayRepeat(flights[len(flights)-1].Flight) {
				return
			}
			x.copyThrough(p, flights)
		}
		q.waiting = pace.Shift(q.waiting)
	}
}

// wayForCopy returns the copy's path, or nil if it is not worth sending, and its stream's flights up to its own.
func (x *transmitter) wayForCopy(c pendingCopy) (*links.Path, []flight) {
	if x.othersWait(c.stream) { // others wait for the link, as in a post to many, so it has no time to spare
		return nil, nil
	}
	s := c.stream
	at, flying := s.flightOf(c.pos)
	if !flying || s.flights[at].At != c.sentAt || !x.links.Budget().MayCopyAs(s.flights[at].copyClass(), x.window.Flying()-s.flights[at].Size) || !x.mayUpload() {
		return nil, nil
	}
	if f := &s.flights[at]; len(f.copies) > 0 && !x.links.Budget().Affords(budget.Copies, links.Cost(f.copy)+budget.PacketOverhead) {
		return nil, nil // the next text's first copy is worth more than this one's last
	}
	return lists.Find(x.ways(s), func(p *links.Path) bool { return p.Welcomed() && !s.flights[at].took(p) }), s.flights[:at+1]
}

// copyThrough sends copies of the flights that have not gone through p, since none may overtake an earlier
// one. It sends nothing if that takes more than two texts.
func (x *transmitter) copyThrough(p *links.Path, flights []flight) {
	var missing []*flight
	for i := len(flights) - 1; i >= 0 && !flights[i].took(p); i-- {
		if flights[i].copy == nil || len(missing) == 2 {
			return
		}
		missing = append(missing, &flights[i])
	}
	for _, f := range slices.Backward(missing) {
		cost := x.repeat(p, f.copy) + budget.PacketOverhead
		x.links.Budget().Charge(budget.Copies, cost)
		if f.copyClass() == budget.FirstCopies {
			x.links.Budget().Charge(budget.FirstCopies, cost)
		}
		f.copies, f.copiedAt = append(f.copies, p), x.env.Now()
	}
}

// copyClass is that of the flight's next copy.
func (f *flight) copyClass() budget.Class {
	if len(f.copies) == 0 {
		return budget.FirstCopies
	}
	return budget.Copies
}

// followCopies makes the copies of the stream's flights their originals, if each has one on a path
// that is open. Then nothing need be sent again when the first path fails.
func (s *stream) followCopies() bool {
	if slices.ContainsFunc(s.flights, func(f flight) bool { return len(f.copies) == 0 || f.copies[0].Closed() }) {
		return false
	}
	for i := range s.flights {
		f := &s.flights[i]
		f.path, f.copies, s.via = f.copies[0], f.copies[1:], f.copies[0]
		f.At += wire.CopyDelay
	}
	return true
}
