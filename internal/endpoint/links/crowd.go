package links

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
)

// A crowd is the devices of the home cell. They all meet a fault in one moment, so each waits for a
// random time that grows with their number.
type crowd struct {
	env  *env.Env
	size int
}

// span is the time over which the whole cell acts, if each device needs so long.
func (c *crowd) span(perDevice time.Duration) time.Duration {
	return min(time.Duration(c.size), timers.LongestSpan/perDevice) * perDevice
}

// CrowdTime is how long a home relay takes over a request from each of its devices.
func (l *Set) CrowdTime() time.Duration { return l.crowd.span(timers.RequestPerDevice) }

// draw picks this device's moment in a span.
func (c *crowd) draw(span time.Duration) time.Duration {
	return time.Duration(c.env.Chance.Float64() * float64(span))
}

// spread draws a wait that spreads the dials of the whole home cell.
func (c *crowd) spread(least time.Duration) time.Duration {
	return c.draw(max(least, c.span(timers.SpanPerDevice)))
}

// count believes the home relay that claims the most devices. A liar gains at most timers.LongestSpan.
func (c *crowd) count(paths []*Path) {
	most := 0
	for _, p := range paths {
		if p.seat != nil {
			most = max(most, c.env.Keeper.Crowd(p.link))
		}
	}
	c.size = max(most, c.size-c.size/8) // an overloaded relay loses its links, and then says few
}
