package owner

import (
	"maps"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// An entry relay that has most of a cell's senders is overloaded before the owners are, and reads every repeat of an
// answer. So it gets none while it says that it has a line. A false word costs only what the liar could withhold anyway.

// busyEntries says until when each such report counts.
type busyEntries map[host.Link]time.Duration

// TakeSlowDown takes an entry relay's report that requests wait there.
func (o *Owner) TakeSlowDown(entry host.Link) {
	now := o.node.Host.Now()
	if o.busyEntries == nil {
		o.busyEntries = make(busyEntries)
	}
	if _, known := o.busyEntries[entry]; !known {
		maps.DeleteFunc(o.busyEntries, func(_ host.Link, until time.Duration) bool { return until <= now })
	}
	o.busyEntries[entry] = now + timers.ReportedOverload
}

// sparesRepeats reports whether a way back is too busy for an answer that another owner sends too.
func (o *Owner) sparesRepeats(to node.Origin) bool {
	return o.node.Overloaded() || o.node.Host.Now() < o.busyEntries[to.Entry]
}
