// Package pace decides how much to have in flight on a link, and when it is late (rule 15).
// A sender uses it for uploads and a relay for deliveries.
package pace

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// slack covers scheduling and disks, which a round trip on a fast link says nothing about.
const slack = 14 * time.Millisecond

// shortSlack is for a link so short that the slack is most of what a failing relay costs.
const shortSlack = 11 * time.Millisecond

// mostRetryTimeout is well above any link's round trip. Longer delays come from overload, and must
// not keep a device waiting once that has passed.
const mostRetryTimeout = 8 * time.Second

// An Estimate learns how long a small exchange takes. It believes good news at once, so that
// the slow first answers of a reconnection storm do not keep its retry timeout high for long.
type Estimate struct {
	typical, spread time.Duration
	inUse           bool // a flight has been observed since the last keep-alive

	worst, worstAt time.Duration // the slowest flight of the present spell
}

// A busy device learns only from the slowest flight of each spell. Otherwise it would forget a
// relay's hiccup within milliseconds, and at the next one send all that it has in flight again.
const spell = 250 * time.Millisecond

// Observe takes the time in which an exchange was answered.
func (e *Estimate) Observe(delay time.Duration) {
	delay = min(delay, mostRetryTimeout)
	switch excess := delay - e.typical; {
	case e.typical == 0:
		e.typical = max(delay, 1)
	case e.typical > 4*delay+slack:
		// Not the jitter of one link, but the end of a storm or of a slower link.
		e.typical, e.spread = max(2*delay, 1), min(e.spread, delay)
	case excess < 0:
		e.typical = max(e.typical+excess*3/4, 1)
		e.spread -= e.spread / 4
	default:
		e.typical += excess / 8
		e.spread += (excess - e.spread) / 4
	}
}

// ObserveKeepAlives takes the times of the last two, and believes the quicker. For a device that
// sends nothing they replace the estimate: answers come too seldom to average a bad one away.
func (e *Estimate) ObserveKeepAlives(a, b time.Duration) {
	quicker := min(a, b, mostRetryTimeout)
	if e.inUse {
		e.Observe(quicker)
	} else {
		e.typical, e.spread = max(quicker, 1), min(max(a, b)-quicker, quicker/8)
	}
	e.inUse = false
}

// ObserveFlight takes the time in which a flight arrived. A large one says only that the link
// is slower than we thought, never that it is faster.
func (e *Estimate) ObserveFlight(f Flight, now time.Duration) {
	delay := now - f.At
	e.inUse = true
	if bytes := f.Ahead + f.Size; bytes >= wire.MaxPart/2 {
		delay = delay * wire.MaxPart / time.Duration(wire.MaxPart+bytes)
		if delay < e.typical {
			return
		}
	}
	if delay > e.worst || now >= e.worstAt+spell {
		e.worst, e.worstAt = delay, now
		e.Observe(delay)
	}
}

// Known reports whether anything has been observed.
func (e *Estimate) Known() bool { return e.typical != 0 }

// RetryTimeout is how long a small exchange may take before another relay is tried.
func (e *Estimate) RetryTimeout() time.Duration {
	if e.typical == 0 {
		return time.Second
	}
	least := slack
	if e.typical < shortSlack {
		least = shortSlack
	}
	return min(e.typical+e.typical/8+max(4*e.spread+least/4, least), mostRetryTimeout)
}
