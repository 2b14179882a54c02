package outbox

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The window is for the link, which all cells share. A letter that is late has most likely left the link, so it is parked: it
// counts against its own cell instead. A cell is behind if it has a window's worth of those, or has answered nothing while so much was
// late. It is then sent nothing new but calls for help. Retries and polls wait in their own cell's lines. So a cell that is down or
// slow holds up only its own mail.

// A cell is the transmitter's account with one cell's owners.
type cell struct {
	name   string
	parked int              // bytes
	lost   int              // bytes that have been parked since it last answered
	trial  host.Alarm       // forgives those
	held   pace.Line[*send] // those that wait for it to catch up

	lines   [lines]pace.Line[*stream]
	inLines [lines]pace.Place[*cell]

	silent bool // it has lately answered through no path
	tries  pace.Ration
}

func (x *transmitter) cellOf(s *stream) *cell { return x.cell(x.env.CellOf(s.to).Name) }

func (x *transmitter) cell(name string) *cell {
	if x.cells[name] == nil {
		x.cells[name] = &cell{name: name}
	}
	return x.cells[name]
}

func (x *transmitter) isBehind(c *cell) bool {
	return max(c.parked, c.lost) >= max(x.window.Size(), 2*wire.MaxPart)
}

// heardFrom follows any answer of a cell's owners.
func (x *transmitter) heardFrom(c *cell) {
	c.lost = 0
	c.trial.Stop()
	x.releaseHeld(c)
	if c.held.Len() > 0 {
		x.hold(c.held.First())
	}
}

func (x *transmitter) releaseHeld(c *cell) {
	for c.held.Len() > 0 && !x.isBehind(c) {
		x.release(c.held.First())
		x.nextFlush.NoLater(x.env.Host, x.env.Now(), x.flush)
	}
}

// hold has a send wait for its cell. Retries mostly show when that is back, but none may be left, so in time it is tried anyway.
func (x *transmitter) hold(in *send) {
	const timeouts = 16
	c := in.cell
	c.held.Join(&in.held, in)
	c.trial.NoLater(x.env.Host, x.env.Now()+timeouts*x.links.Budget().RetryTimeout(), func() { x.heardFrom(c) })
}

// outstanding is the bytes of all flights, parked or not.
func (x *transmitter) outstanding() int { return x.window.Flying() + x.parked }

// nextLook is when a stream's alarm goes off. An overloaded relay can put off its deadline, but not the time at which its flights are overdue.
func (x *transmitter) nextLook(s *stream, deadline time.Duration) time.Duration {
	if at, flies := x.overdueAt(s); flies && at > x.env.Now() {
		return min(at, deadline)
	}
	return deadline
}

func (x *transmitter) overdueAt(s *stream) (at time.Duration, flies bool) {
	if len(s.flights) == 0 || s.flights[0].parkedAt != nil {
		return 0, false
	}
	return x.window.Due(s.flights[0].Flight, x.links.Budget().RetryTimeout()), true
}

// isOvertaken reports whether a stream's flights are overdue, though later ones have landed.
func (x *transmitter) isOvertaken(s *stream) bool {
	at, flies := x.overdueAt(s)
	return flies && at <= x.env.Now() && x.window.Overtaken(s.flights[0].Flight)
}

func (x *transmitter) park(s *stream) {
	for i := range s.flights {
		if f := &s.flights[i]; f.parkedAt == nil {
			x.window.Abandon(f.Flight)
			c := x.cellOf(s)
			f.parkedAt, c.parked, c.lost, x.parked = c, c.parked+f.Size, c.lost+f.Size, x.parked+f.Size
		}
	}
}

// unpark counts a flight in the window again, as it is about to end.
func (x *transmitter) unpark(f flight) {
	c := f.parkedAt
	if c == nil {
		return
	}
	x.window.Readmit(f.Flight)
	c.parked, x.parked = c.parked-f.Size, x.parked-f.Size
	x.releaseHeld(c)
}

func (x *transmitter) land(f flight) {
	x.unpark(f)
	x.window.Land(f.Flight, x.env.Now())
}

func (x *transmitter) abandon(f flight) {
	x.unpark(f)
	x.window.Abandon(f.Flight)
}

// mayTry lets a few streams ask for all whether a silent cell is back. The first answer hurries the rest.
func (x *transmitter) mayTry(c *cell) bool {
	const inEachTimeout, atOnce = 4, 16
	gap := x.links.Budget().RetryTimeout() / inEachTimeout
	may := !c.silent || c.tries.Take(x.env.Now(), gap, atOnce)
	if !may {
		x.nextFlush.NoLater(x.env.Host, x.env.Now()+gap, x.flush)
	}
	return may
}
