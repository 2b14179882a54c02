package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Relays offer a letter again and again until its ack comes. On a link that has slowed that takes seconds, and an ack for
// each offer would fill the link. So a path does not repeat one that may still be in the link's queue.

type queuedAck struct {
	sig   wire.Signature
	until time.Duration
}

// mostQueuedAcks is as many as a thin link's longest queue holds.
const mostQueuedAcks = 32

func (p *Path) repeatsQueuedAck(frame wire.Frame) bool {
	f, isAck := frame.(*wire.Acknowledge)
	if !isAck {
		return false
	}
	now, free := p.set.env.Now(), p.set.budget.FreeAt()
	p.acks = slices.DeleteFunc(p.acks, func(a queuedAck) bool { return min(a.until, free) <= now })
	if slices.ContainsFunc(p.acks, func(a queuedAck) bool { return a.sig == f.Answer.Sig }) {
		return true
	}
	if len(p.acks) < mostQueuedAcks {
		p.acks = append(p.acks, queuedAck{f.Answer.Sig, max(free, now) + timers.LongestTrip})
	}
	return false
}
