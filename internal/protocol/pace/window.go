package pace

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Flight is something sent and not yet confirmed.
type Flight struct {
	At    time.Duration
	Size  int
	Ahead int // bytes that were already on their way
}

func (f Flight) long() bool { return f.Size >= wire.MaxPart/2 }

// Due is DueAt for a link whose rate is unknown.
func (f Flight) Due(retryTimeout, progressAt time.Duration) time.Duration {
	return f.DueAt(retryTimeout, 0, progressAt)
}

// DueAt is when the flight is late, given when the link last confirmed anything. An honest relay
// moves one part in each retry timeout, or on a thinner link half the link's rate. So the flight is
// late if the link stands still for the time of a part, or has had time for twice what was ahead.
func (f Flight) DueAt(retryTimeout time.Duration, rate int, progressAt time.Duration) time.Duration {
	// A fast link's rate is only a lower bound, so the timeout's slack pays for the first bytes.
	allow := func(bytes int) time.Duration {
		return retryTimeout + max(retryTimeout/wire.MaxPart*time.Duration(bytes), Transfer(2*bytes, rate)-slack)
	}
	still := max(f.At, progressAt) + allow(min(f.Size+f.Ahead, wire.MaxPart))
	return min(still, f.At+allow(min(f.Size+2*f.Ahead, 1<<26)))
}

const (
	leastWindow  = 2 * wire.MaxPart
	mostWindow   = 2 << 20
	longestQueue = 300 * time.Millisecond // that the window grows into, and that one burst makes
	slowPart     = 4 * time.Second        // a link on which one part takes this long is thin, whatever its round trip
	// Small is the size up to which a letter may pass a full window.
	Small = 1024
	// SmallSealed is the most that such a letter comes to with its label and seal.
	SmallSealed = Small + 128
	// SmallAtOnce is how many of one stream's letters may, so that a backlog does not.
	SmallAtOnce = 4
)

// A Window keeps about one round trip of bytes in flight, so that the queue in front of a thin
// link stays short and rosters, receipts and other streams get through it.
type Window struct {
	extra      int // beyond the least size
	flying     int
	flyingLong int              // of those bytes, in letters that are not small
	quickest   [2]time.Duration // of short and of long letters, which a thin link carries slower
	ProgressAt time.Duration
	owed       int // bytes of small letters that have passed it while it was full; see Serve
	slowParts  int // that have landed late in a row, though the window is at its least

	rate         int // see Fit
	retryTimeout time.Duration

	// LinkTrip is the link's own round trip. Overloaded relays make answers slow on any link, and bursts would only slow them more.
	LinkTrip          time.Duration
	burstAt, burstEnd time.Duration // when the latest burst began, and when the link will have sent it

	newestAt, newestTook time.Duration // of the last to leave, among the flights that have landed
	earned               int           // landings that no retry has spent
}

const landingsARetry, mostRetries = 16, 32

// MayRetry allows an overtaken flight a retry, if enough others have landed to pay for it. So
// such retries add a sixteenth to an overload at most.
func (w *Window) MayRetry(f Flight) bool {
	may := w.Overtaken(f) && w.earned >= landingsARetry
	if may {
		w.earned -= landingsARetry
	}
	return may
}

// Overtaken reports whether a flight that left later has landed. Then f waits in no queue of
// this link, and is more likely lost than slow.
func (w *Window) Overtaken(f Flight) bool { return f.At < w.newestAt }

// Due is when one of this window's flights is late.
func (w *Window) Due(f Flight, retryTimeout time.Duration) time.Duration {
	due := f.DueAt(retryTimeout, w.rate, w.ProgressAt)
	if w.Overtaken(f) {
		due = min(due, Flight{At: f.At + w.newestTook, Size: f.Size}.DueAt(retryTimeout, w.rate, 0))
	}
	return due
}

// Fit tells the window what is known of its link: the rate in bytes a second, and the retry timeout.
func (w *Window) Fit(rate int, retryTimeout time.Duration) {
	w.rate, w.retryTimeout = rate, retryTimeout
}

// least is the size below which the window never shrinks. Thin is true if one part takes the link
// for several round trips. A second part would then gain little, and double the wait of all that follows.
func (w *Window) least() (bytes int, thin bool) {
	onePart := w.quickest[1]
	if onePart == 0 {
		onePart = Transfer(wire.MaxPart, w.rate)
	}
	if trip := w.trip(); trip == 0 || onePart < min(max(4*trip, longestQueue), slowPart) {
		return leastWindow, false
	}
	return max(int(wire.MaxPart*w.retryTimeout/onePart), Small), true
}

// trip is the time of a small exchange that meets no queue, or zero if that is unknown.
func (w *Window) trip() time.Duration {
	trip := w.retryTimeout * 3 / 4
	if w.quickest[0] > 0 {
		// A letter that another relay had already delivered lands at once, and long ones would never correct that.
		trip = min(trip, max(w.quickest[0], w.retryTimeout/4))
	}
	return trip
}

// HeldUntil is when the next burst may leave. A long link's buffer holds less than a round trip of bytes, so
// the window is spread over a round trip, unless the link is known to be faster.
func (w *Window) HeldUntil() time.Duration {
	if min(w.burstEnd-w.burstAt, w.trip(), w.LinkTrip) < longestQueue {
		return 0
	}
	return w.burstEnd
}

func (w *Window) addToBurst(size int, now time.Duration) {
	if now >= w.burstEnd {
		w.burstAt, w.burstEnd = now, now
	}
	least, _ := w.least()
	w.burstEnd += min(w.trip()*time.Duration(size)/time.Duration(least+w.extra), Transfer(size, w.rate))
}

// Open reports whether there is room for more.
func (w *Window) Open() bool {
	least, thin := w.least()
	return w.flying < least+w.extra && (!thin && !w.draining() || w.flyingLong == 0)
}

// draining is true while the window lets parts go one at a time, to time one with no queue ahead.
// Otherwise one landing that was too quick, such as that of a part which another relay had already
// delivered, would make all later ones seem slow, and keep the window at its least for good.
func (w *Window) draining() bool { return w.slowParts >= drainAfter }

const drainAfter = 8

func (w *Window) openToSmall() bool {
	least, thin := w.least()
	size := least + w.extra
	if thin {
		return w.flying-w.flyingLong < 2*size
	}
	return w.flying < 2*size
}

func (w *Window) count(f Flight, sign int) {
	w.flying += sign * f.Size
	if f.long() {
		w.flyingLong += sign * f.Size
	}
}

// Launch counts a letter as sent.
func (w *Window) Launch(size int, now time.Duration) Flight {
	f := Flight{At: now, Size: size, Ahead: w.flying}
	w.count(f, 1)
	w.addToBurst(size, now)
	return f
}

// Land counts a flight as confirmed, and learns from its delay.
func (w *Window) Land(f Flight, now time.Duration) {
	delay, quickest := now-f.At, &w.quickest[min(f.Size/(wire.MaxPart/2), 1)]
	if delay < *quickest || *quickest == 0 || f.long() && f.Ahead < wire.MaxPart && w.draining() {
		*quickest = delay
	} else if f.Ahead == 0 {
		*quickest = min(delay, 2**quickest) // it may have sat out a break
	}
	least, _ := w.least()
	// This many bytes in flight would have taken just as long as is tolerable.
	tolerable := max(*quickest+min(*quickest/2+30*time.Millisecond, longestQueue), 120*time.Millisecond)
	fitting := int(min(float64(f.Ahead+f.Size)*float64(tolerable)/float64(delay+1), mostWindow)) - least
	if f.long() && delay > tolerable && w.extra == 0 {
		w.slowParts++
	} else if f.long() {
		w.slowParts = 0
	}
	if delay > tolerable {
		w.extra = max(w.extra-f.Size, min(w.extra, fitting), 0)
	} else if fitting > w.extra && 2*(f.Ahead+f.Size) >= least+w.extra {
		w.extra = min(w.extra+f.Size, fitting)
	}
	w.count(f, -1)
	w.ProgressAt, w.earned = now, min(w.earned+1, landingsARetry*mostRetries)
	if !w.Overtaken(f) {
		w.newestAt, w.newestTook = f.At, delay
	}
}

// Abandon stops counting a flight that will not be confirmed.
func (w *Window) Abandon(f Flight) { w.count(f, -1) }

// Readmit undoes Abandon.
func (w *Window) Readmit(f Flight) { w.count(f, 1) }

// Size is how many bytes may be in flight.
func (w *Window) Size() int {
	least, _ := w.least()
	return least + w.extra
}

// Flying is the bytes in flight.
func (w *Window) Flying() int { return w.flying }

// Shift drops the head of a queue. A queue that empties keeps its memory only if that is
// small, which spares the usual case, one item at a time, any allocation.
func Shift[T any](queue []T) []T {
	clear(queue[:1])
	switch {
	case len(queue) > 1:
		return queue[1:]
	case cap(queue) > 8:
		return nil
	}
	return queue[:0]
}
