package links

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Until a relay has answered, a long link looks like a blocked one. All that a device tries for a block would fill a thin link for
// half a minute, since the kernel sends each dial's packet three times. So a start expects the round trip that the last run had.

// longTrip is the round trip from which on the kernel repeats the first packet of every dial.
const longTrip = time.Second

// narrowRate, in bytes a second, is too little for two handshakes that begin in the same moment.
const narrowRate = 750

// lastLinkRow is missing if no run has had a long or narrow link.
const lastLinkRow rows.Rewind = 'l'

// lastLink is what a start expects.
type lastLink struct {
	trip   time.Duration // zero unless it was long
	narrow bool
}

func (k *lastLink) Code(c *wire.Coder) {
	wire.Int(c, &k.trip, timers.LongestTrip)
	c.Flags(&k.narrow)
}

// mayBeNarrow reports whether a link with that round trip has yet to show that it is not.
func (k *lastLink) mayBeNarrow(trip time.Duration) bool {
	return k.narrow || trip >= longTrip && k.trip == 0
}

// Start makes the first dials of a run.
func (l *Set) Start() {
	record.Get(l.env.Store, lastLinkRow.Key(), &l.last)
	l.FollowRoster()
	defer l.Tend()
	l.turns.mayPair = !l.expectsLongRoster()
	l.third = l.seats[len(l.seats)-1]
	l.third.heldUntil = l.env.Now() + timers.DialGrace + l.ExpectedTrip()
}

// expectsLongRoster is true of a device that has never run, or has slept past its roster, if a whole one takes more than a packet.
// A second handshake would only delay it, and a relay of release 5.0.0 would send it again.
func (l *Set) expectsLongRoster() bool {
	const relaysInAPacket = 26
	keeper, held := l.env.Keeper, l.env.Roster()
	isLong := len(held.Cells)*len(l.seats)+len(held.Removed) > relaysInAPacket
	return isLong && (keeper.Told().IsZero() || !keeper.Now().Before(held.Expires))
}

// ExpectedTrip is the last run's round trip if that was long, until a relay has answered. Otherwise it is zero.
func (l *Set) ExpectedTrip() time.Duration {
	if l.answered {
		return 0
	}
	return l.last.trip
}

// Narrow reports whether the link, as it was last seen, has no room for more than a start's handshakes.
func (l *Set) Narrow() bool { return l.last.narrow }

// rememberLink follows a relay's first Welcome.
func (l *Set) rememberLink() {
	now, store := lastLink{l.budget.RoundTrip(), l.budget.BestRate() < narrowRate}, l.env.Store
	if now.trip < longTrip {
		now.trip = 0
	}
	if changed := now.narrow != l.last.narrow || (now.trip-l.last.trip).Abs() > longTrip/2; changed && store.Take(64) {
		l.last = now
		record.Put(store, lastLinkRow.Key(), &l.last)
	}
}

// sparesInnerDoor reports whether a dial to a home relay calls only its outer door. On a long link both doors would be called
// before either could answer. The third dial of a start that has no link yet calls both, as does every dial after a failure.
func (l *Set) sparesInnerDoor(s *seat) bool {
	if s.dialled {
		return false
	}
	if s == l.third {
		return l.Connected() && l.budget.RoundTrip() >= longTrip
	}
	return l.ExpectedTrip() > 0
}
