package receive

import (
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A write that the disk refuses holds up every later one. So a letter is taken only if all of its
// message will fit, and otherwise waits at the relays, while other senders' mail goes on.

// room keeps the segments that wait for room, and watches the disk for them.
type room struct {
	env     *env.Env
	links   *links.Set
	changed func() // mail has begun or ceased to wait

	needs map[wire.SegmentID]int64 // in bytes
	alarm host.Alarm
}

// Large messages leave room for texts, and texts for the user's own.
const forTexts, forSending = 512 << 10, 64 << 10

// roomFor allows for the parts to come, for the whole that they make, and for writing over them.
// Fetched says how much of a large body is here already.
func roomFor(l *label.OldLabel, fetched func(wire.Blob) int64) int64 {
	if body, large := l.Fields.LargeBody(); large {
		// The blob is still there while its message is written.
		return (2*body.Blob.Size-fetched(body.Blob))*9/8 + forTexts
	}
	if l.Parts <= 1 {
		return int64(len(l.Data)) + forSending
	}
	return int64(l.Parts-l.Part)*wire.MaxPart*5/4 + int64(l.Parts)*wire.MaxPart*9/4 + forTexts
}

// fits reports whether a segment has the room that it needs, and otherwise looks for some from now on.
func (r *room) fits(id wire.SegmentID, need int64) bool {
	if r.env.Store.Take(need) {
		return true
	}
	r.needs[id] = need
	if !r.alarm.IsSet() {
		r.env.After(&r.alarm, timers.RoomLook, r.look)
		r.changed()
	}
	return false
}

// look starts afresh with the relays once something fits, since they have stopped offering it.
func (r *room) look() {
	for _, need := range r.needs {
		if r.env.Store.Take(need) {
			clear(r.needs)
			r.links.ReconnectHome()
			r.changed()
			return
		}
	}
	r.env.After(&r.alarm, timers.RoomLook, r.look)
}

// wanted is the most free space that a waiting message needs, or zero.
func (r *room) wanted() (most int64) {
	for _, need := range r.needs {
		most = max(most, need)
	}
	return most
}
