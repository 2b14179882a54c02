package outbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A second way could save a text that has sat out a break only a small part of its wait. When a whole fleet returns, such copies
// would be half of the relays' work. So a backlog takes one way, and relays may hold its frames for a moment to share packets.

// isBacklog is never true of a call for help or a roll call, nor of a text that waits alone.
func (o *Outbox) isBacklog(m *message) bool {
	waited := o.env.Host.Clock().Wall.Sub(time.UnixMilli(m.row.SentMs))
	return o.unsaved > 1 && m.stream.priority() == ordinary && waited > timers.LongWait+4*o.parts.Links.Budget().RetryTimeout()
}

// HasOnlyBacklog reports whether mail waits for a name, and all of it is part of a backlog.
func (o *Outbox) HasOnlyBacklog(name string) bool {
	s := o.streams[name]
	return s != nil && len(s.queue) > 0 && o.isBacklog(s.queue[len(s.queue)-1])
}
