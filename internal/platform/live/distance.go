package live

import (
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Waking up costs a host more than handling a frame, so it pays to let work gather. How long it may gather depends on
// who waits for it: a millisecond shows on a local network, and four are lost in a mobile one's round trip.
const (
	mostTicks = 4
	tripShare = 15 // a device can spare so small a part of its round trip

	leastPatience, mostPatience = tick, mostTicks * tick
)

// distances counts a host's devices by the ticks that they can spare.
type distances struct {
	links [mostTicks + 1]int // the loop's; the first is unused
	ticks atomic.Int32       // that all but an eighth of them can spare
}

// patience is how long a busy host may let frames gather. It may be called anywhere.
func (d *distances) patience() time.Duration {
	return max(time.Duration(d.ticks.Load())*tick, leastPatience)
}

// Gathering is how long the host now lets frames gather before it handles them, which is not at all while it is quiet.
// Call it on the loop.
func (h *Host) Gathering() time.Duration {
	if !h.busy {
		return 0
	}
	return h.distances.patience()
}

// noteTrip takes the most that a device's round trip can be. Its handshake gives the first such bound.
func (l *link) noteTrip(trip time.Duration) {
	if spares := int(min(max(trip/tripShare/tick, 1), mostTicks)); l.spares == 0 || spares < l.spares {
		l.setSpares(spares)
	}
}

// notePreference corrects a handshake that took long only because many came at once.
func (l *link) notePreference(f wire.Frame) {
	if prefer, ok := f.(*wire.Prefer); ok && l.spares > 0 {
		l.noteTrip(prefer.RetryTimeout)
	}
}

// setSpares with zero takes the link out of the count.
func (l *link) setSpares(spares int) {
	d := &l.host.distances
	d.links[l.spares]--
	d.links[spares]++
	l.spares = spares
	all := 0
	for _, links := range d.links[1:] {
		all += links
	}
	ticks := 1
	for nearer := d.links[1]; 8*nearer < all; nearer += d.links[ticks] {
		ticks++
	}
	d.ticks.Store(int32(ticks))
}
