package budget

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A handshake takes a thin link for many seconds, and several at once overflow its buffer, so that
// none finishes. So connections open at once, which is cheap and times the link, and their
// handshakes take turns. On a fast link a turn lasts a few milliseconds.

const (
	// HandshakeBytes is about what a link costs in each direction, up to the relay's Welcome.
	HandshakeBytes = 1200
	// The first round trip of a handshake carries the two hellos and the relay's certificate. The
	// second carries the device's certificate and card.
	firstTripBytes, secondTripBytes = 950, 700
)

// A turn is a handshake that has begun.
type turn struct {
	at                  time.Duration
	taken, atHome, over bool
}

// BeginTurn notes that a handshake begins, with a home relay or with a guest.
func (b *Budget) BeginTurn(atHome bool) {
	b.latest = turn{at: b.now(), taken: true, atHome: atHome}
	b.Owe(HandshakeBytes)
	if b.measureDue == 0 {
		b.measureDue = b.now() + 4*pace.Transfer(HandshakeBytes, pace.LeastRate)
	}
}

// filtered reports whether connections open, but no handshake has been answered in the time that any link would need.
// The rate is then only a floor that nothing will raise, so it must not make the link count as thin.
func (b *Budget) filtered() bool {
	return b.measureDue != 0 && b.now() >= b.measureDue
}

// EndTurn notes that the latest handshake has ended, in a Welcome or a failure.
func (b *Budget) EndTurn() { b.latest.over = true }

// CancelTurn notes that the latest handshake was refused at once, and so left the link free.
func (b *Budget) CancelTurn() { b.latest = turn{} }

// NoteJam takes the sign of a long queue. A throttled link answers as quickly as any once it has drained, and the device
// would fill it again. So for a while its handshakes and its sweep go as on the thinnest link. Mail keeps its measured pace.
func (b *Budget) NoteJam() { b.jammedUntil = b.now() + timers.JamMemory }

// ObserveFlow takes bytes that have crossed the link both ways in some time, and reports whether that is too quick for a thin one.
func (b *Budget) ObserveFlow(bytes int, took time.Duration) bool {
	if took*HandshakeBytes >= timers.ThinTurn*time.Duration(bytes) {
		return false
	}
	b.up.Raise(bytes, took+timers.QuietLink/2) // answers may have been held up together
	b.down.Raise(bytes, took+timers.QuietLink/2)
	b.jammedUntil = 0
	return true
}

// Jammed reports whether that is so now.
func (b *Budget) Jammed() bool { return b.now() < b.jammedUntil }

// TurnLength is how long a handshake's bytes take.
func (b *Budget) TurnLength() time.Duration {
	if b.Jammed() {
		return pace.Transfer(HandshakeBytes, pace.LeastRate)
	}
	return b.measuredTurn()
}

// measuredTurn is bounded, so that relays that answer slowly on purpose can't stretch it past a few round trips.
func (b *Budget) measuredTurn() time.Duration {
	return min(pace.Transfer(HandshakeBytes, min(b.Rate(), b.DownRate())), 4*b.roundTrip)
}

// MeasuredThin is Thin by the link's latest times alone.
func (b *Budget) MeasuredThin() bool { return b.measuredTurn() > b.thinTurn() && !b.filtered() }

// HurryGuests lets them shake hands until some time as on a link that is not thin. A liar's tunnel then keeps none waiting.
func (b *Budget) HurryGuests(until time.Duration) { b.hurriedUntil = max(b.hurriedUntil, until) }

// GuestTurn is when a guest's handshake may begin. A sweep may use all of the link.
func (b *Budget) GuestTurn() time.Duration {
	if b.now() < b.hurriedUntil {
		return min(b.after(1), b.latest.at+pace.Transfer(HandshakeBytes, GuessedRate))
	}
	if b.Thin() {
		return b.after(1)
	}
	return min(b.after(1), b.latest.at+pace.Transfer(HandshakeBytes, b.SweepRate()))
}

// SweepRate is the rate at which a sweep may send. To keep P3 it needs the whole of a 30 kbit/s link, whose
// rate may be underestimated by half. So it gets GuessedRate at least, unless the link is thin. If that
// overfills the link, the link will soon be measured as thin.
func (b *Budget) SweepRate() int {
	if b.Jammed() {
		return pace.LeastRate
	}
	if b.Thin() {
		return b.Rate()
	}
	return max(b.Rate(), GuessedRate)
}

// HomeTurn is the same for a home relay. One after another leaves most of the link to the mail, and
// to the roster that an open one may be about to send.
func (b *Budget) HomeTurn(connected, rosterComing bool) time.Duration {
	switch {
	case !b.latest.atHome:
		return b.after(1)
	case !connected:
		return b.after(2)
	case rosterComing:
		return b.after(8)
	}
	return b.after(4)
}

// after is some turns after the latest began. A thin link also waits for that to end, and for its queue.
func (b *Budget) after(turns time.Duration) time.Duration {
	if !b.latest.taken {
		return 0
	}
	at := b.latest.at + turns*b.TurnLength()
	if b.Thin() && !b.latest.over {
		at = max(at, b.latest.at+2*b.TurnLength()+2*b.roundTrip)
	}
	if b.Thin() {
		at = max(at, b.drainedAt)
	}
	return at
}

// HandshakeEnd is when the bytes of the latest handshake with a home relay will have passed. A sweep's
// do not count, since it may go on for good.
func (b *Budget) HandshakeEnd() time.Duration {
	if !b.latest.atHome {
		return 0
	}
	return b.latest.at + 3*b.TurnLength()
}

// ObserveHandshake takes the time of a direct handshake's first round trip.
func (b *Budget) ObserveHandshake(took time.Duration) {
	b.measureDue = math.MaxInt64
	b.observeBytes(&b.up, firstTripBytes, took, timers.RelaysWork)
	b.observeBytes(&b.down, firstTripBytes, took, timers.RelaysWork)
}

// Guess gives the retry timeout a first value, if it has none.
func (b *Budget) Guess(trip time.Duration) {
	if !b.estimate.Known() {
		b.estimate.Observe(min(trip, time.Second))
	}
}

// ObserveWelcome takes the time of a handshake's second round trip, and that of its first.
//
// The second sends at most twice as many bytes. If it is far slower than that explains, it has waited a round trip
// for a lost packet, or for a proxy that sends one small packet at a time. An idle device would never correct that rate.
// Jitter in the first can hide such a wait, so any second that is long enough to hold one is doubted too.
func (b *Budget) ObserveWelcome(took, first time.Duration) {
	flowed := took
	if took-b.roundTrip > min(2*max(first-b.roundTrip, 0)+b.roundTrip/2, b.roundTrip) {
		flowed = min(max(took-b.roundTrip, first), took)
	}
	b.observeBytes(&b.up, secondTripBytes, flowed, timers.RelaysWork)
	b.estimate.Observe(min(took, 2*b.RetryTimeout()))
}
