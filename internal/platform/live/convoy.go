package live

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// When a whole network returns at once, its relays' machines are limited by packets. Even then each link between two of
// many relays carries so little that most frames have a packet to themselves, and draw an acknowledgement. So a relay that
// has that much to write lets each busy link's frames leave together, a few rounds apart. That goes for its devices'
// links too, whose answers come in from several owners.
const (
	// Links to relays that are sent something within mostPatience, on average. A fleet's usual peak has three or four.
	convoyLinks = 10
	// convoyTicks are the wait for each tick that the devices can spare beyond the first. The most stays under
	// the kernel's wait for an answer, so that the acknowledgements go along.
	convoyTicks = 10
	fullPacket  = 1400
)

// A convoyPlace is what one link remembers for that.
type convoyPlace struct {
	wantedAt time.Duration // when it last counted among those links
	leftAt   time.Duration // its last write
}

func (h *Host) convoyGap() time.Duration {
	return convoyTicks * (h.distances.patience() - leastPatience)
}

// joinsConvoy reports whether a frame should wait. So many bytes are queued with it.
func (l *link) joinsConvoy(f wire.Frame, queued int, now time.Duration) bool {
	h := l.host
	if h.poller == nil {
		return false
	}
	wanted := &h.writes.toRelays
	if l.isRelay() && now-l.convoy.wantedAt >= mostPatience {
		l.convoy.wantedAt = now
		wanted.count++
	}
	_, isTimed := f.(*wire.Echo) // a wait would pass for a queue at the peer
	return wanted.within(mostPatience, now) >= convoyLinks && now-l.convoy.leftAt < h.convoyGap() && queued < fullPacket && !isTimed
}
