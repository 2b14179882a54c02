package budget

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// GuessedRate, 30 kbit/s, stands in for the rate of a link that has not been measured.
const GuessedRate = 30_000 / 8

// textBytes is what a short text costs the link.
const textBytes = 500

// connectBytes is what a TCP connection takes to open. Its time puts a floor under the rate.
const connectBytes = 120

// RetryTimeout is how long a small exchange may take before another relay is tried.
func (b *Budget) RetryTimeout() time.Duration {
	return max(b.estimate.RetryTimeout(), b.roundTrip+b.roundTrip/8)
}

// Rate is the uplink's, in bytes a second. Until it is measured it is the least that it can be.
func (b *Budget) Rate() int { return b.atLeast(b.up) }

// Measured reports whether any relay has answered, so that the rates are more than a floor.
func (b *Budget) Measured() bool { return b.roundTrip > 0 }

// DownRate is Rate for the downlink.
func (b *Budget) DownRate() int { return b.atLeast(b.down) }

// BestRate is the higher of the two directions' rates.
func (b *Budget) BestRate() int { return max(b.Rate(), b.DownRate()) }

// atLeast keeps a slow relay from making the link seem thinner than its round trip allows.
func (b *Budget) atLeast(measured pace.Rate) int {
	rate := max(measured.BytesASecond(), pace.LeastRate)
	if b.roundTrip > 0 {
		rate = max(rate, int(min(connectBytes*time.Second/b.roundTrip, wire.MaxRate)))
	}
	return rate
}

// RoundTrip is that of the nearest relay, or zero until one has answered.
func (b *Budget) RoundTrip() time.Duration { return b.roundTrip }

// SetRoundTrip takes the time in which the quickest relay has answered by itself, with hardly any bytes.
func (b *Budget) SetRoundTrip(trip time.Duration) {
	before := b.roundTrip
	b.noteAnswer(trip)
	// A longer one has met a queue, or has sat out a break. So it holds things back only for a while.
	b.drainedAt = b.now() + min(max(trip-timers.LongestTrip, 0), timers.LongestTrip)
	if trip > 2*timers.LongestTrip {
		b.crampedUntil = b.now() + timers.JamMemory
	}
	b.roundTrip = min(trip, timers.LongestTrip)
	if before > 0 && isOtherLink(b.roundTrip, before) {
		b.up, b.down, b.trainsDue = pace.Rate{}, pace.Rate{}, 2
		b.shortUntil, b.trips = 0, [2]time.Duration{}
	}
}

func isOtherLink(slower, quicker time.Duration) bool { return slower > 4*quicker+timers.OtherLink }

// Doubt has the round trip timed again, if an answer's time suggests that the link has changed.
func (b *Budget) Doubt(took time.Duration) {
	// Beyond the longest round trip there is only a queue, and asking would add to it.
	changed := isOtherLink(took, b.roundTrip) && b.roundTrip < timers.LongestTrip || took < b.roundTrip/2
	if changed && b.retimings.Take(b.now(), timers.Retiming, 1) {
		b.retime()
	}
}

// ObserveTrain takes the time between the first and the last of some answers. That is at least the time of their
// bytes, and so a first measure of a link that has changed. It reports whether there was need of one. Answers that
// were not asked for together make the link seem thinner than it is, so they are asked for once more.
func (b *Budget) ObserveTrain(bytes int, spread time.Duration, together bool) (used bool) {
	if b.trainsDue == 0 {
		return false
	}
	b.up.Observe(bytes, spread, timers.RelaysWork)
	b.down.Observe(bytes, spread, timers.RelaysWork)
	b.trainsDue--
	if together {
		b.trainsDue = 0
	} else if b.trainsDue > 0 {
		b.retime()
	}
	return true
}

// observeBytes takes the time of an exchange. Work is how much of it relays may have needed.
func (b *Budget) observeBytes(rate *pace.Rate, bytes int, took, work time.Duration) {
	trip := b.roundTrip
	// No link is so thin and yet so quick to answer. Its round trip must have grown since it was timed.
	stale := took-trip-work > trip*time.Duration(bytes)/connectBytes
	if trip > 0 && !stale {
		rate.Observe(bytes, took-trip, trip/16+work)
	}
}

// ObserveUpload takes the time at which an upload was answered through the relay that it went to.
func (b *Budget) ObserveUpload(f pace.Flight, at time.Duration) {
	b.noteAnswer(at - f.At)
	// Late answers that come together waited behind one lost packet: a slow link would have spaced them out.
	// So only the first of them is counted.
	together := b.now()-b.answeredAt < timers.RelaysWork
	b.answeredAt = b.now()
	if together && b.answeredLate {
		return
	}
	b.answeredLate = at-f.At > b.RetryTimeout()
	// A timeout allows for the bytes' time separately, so the estimate is of a text alone.
	queued := pace.Transfer(max(f.Ahead+f.Size-textBytes, 0), b.Rate())
	b.Doubt(max(at-queued-f.At, b.roundTrip))
	b.estimate.ObserveFlight(f, max(at-queued, min(at, f.At+b.roundTrip)))
	b.observeBytes(&b.up, f.Ahead+f.Size, at-f.At, timers.OwnersWork)
}

// ObserveLookup is ObserveUpload for a look-up, whose bytes come down.
func (b *Budget) ObserveLookup(f pace.Flight, at time.Duration) {
	b.noteAnswer(at - f.At)
	b.estimate.Observe(min(at-f.At, b.RetryTimeout()))
	b.observeBytes(&b.down, f.Ahead+f.Size, at-f.At, timers.OwnersWork)
}

// ObserveKeepAlive takes the time in which a timed keep-alive was answered.
func (b *Budget) ObserveKeepAlive(trip time.Duration) {
	b.Doubt(trip)
	b.trips = [2]time.Duration{trip, cmp.Or(b.trips[0], trip)}
	// A keep-alive is answered sooner than an upload, which waits for the owners' disks. So it must not lower
	// the estimate while uploads are being timed.
	if b.answeredAt == 0 || b.now()-b.answeredAt > 2*b.RetryTimeout() {
		b.estimate.ObserveKeepAlives(b.trips[0], b.trips[1])
	}
}

// ObserveCommit takes the time that this device's disk took to store what was delivered.
func (b *Budget) ObserveCommit(took time.Duration) {
	b.commitTime += (min(took, time.Second) - b.commitTime) / 4
}

// AckTimeout is how long a relay should wait for this device's ack, which its disk delays. On a cramped link each
// standby that stepped in would only make the ack later.
func (b *Budget) AckTimeout() time.Duration {
	timeout := b.RetryTimeout() + 2*b.commitTime
	if b.Cramped() {
		return max(timeout, timers.PresumedQueue)
	}
	return timeout
}
