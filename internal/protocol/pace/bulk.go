package pace

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Bulk is the window for blobs in one direction of a device's link. It is just large enough to fill the
// link, so that a text, which bypasses it, finds a short queue. These words recur below:
//
//   - A frame lands when its arrival is confirmed.
//   - The base is the time that a frame takes when it has the link to itself.
//   - The slack is the queue that is tolerated, and a round is the base plus the slack.
//   - The rate is the best at which frames have lately landed. The window is the rate times a round.
//   - The link is rough while frames have lately been held up, as by a lost packet.
type Bulk struct {
	size int
	trip time.Duration // of a small exchange, before the transfer began

	base        time.Duration
	baseSize    int    // of the frame that took that long
	rates       [2]int // the best of this spell and of the last
	bestRate    int    // ever
	spellAt     time.Duration
	draining    bool // it waits for an empty link, to measure the base again
	drainedAt   time.Duration
	doubtedAt   time.Duration // since when every frame has put the base in doubt, or zero
	queuedUntil time.Duration // when the link will have sent what it was given, a little above its best rate

	// At first the window triples each round, up to what the first frames' times say that the link can carry.
	starting  bool
	firstRate int
	grownRate int           // the rate when it last rose by a quarter
	grownAt   time.Duration // and when that was

	landed     int64 // bytes, ever
	landedAt   time.Duration
	leftAt     time.Duration // of the frame that landed last
	gap        time.Duration // the longest recent wait from one landing to the next
	crawled    int           // frames in a row that came at less than twice the least rate
	late       bool          // the last frame took longer than the window explains
	roughUntil time.Duration // frames have lately been held up, as by a lost packet
}

// A BulkFlight is one frame that has been sent, or granted.
type BulkFlight struct {
	At   time.Duration
	Size int

	ahead    int
	landed   int64
	landedAt time.Duration
	leftAt   time.Duration
}

const (
	leastBulk = 2 * wire.ChunkSize
	firstBulk = 4 * wire.ChunkSize
	mostBulk  = 2 << 20
	mostRun   = 32 // chunks
	// crowdedBulk is enough packets for TCP to notice a loss without a timeout, and so to keep its share.
	crowdedBulk = 12 * wire.ChunkSize
	// longBase is a time that a text must wait in any case, and to which a crowded window adds little.
	longBase = 750 * time.Millisecond
	// staleBulk is the rest after which the link may be another.
	staleBulk = 30 * time.Second
	// longQueue is what a full buffer commonly adds to a round trip.
	longQueue = 1500 * time.Millisecond
)

// Begin readies the window for a transfer, on a link with that round trip and at least that rate.
func (w *Bulk) Begin(now, trip time.Duration, rate int) {
	if w.size > 0 && now-w.landedAt < staleBulk {
		return
	}
	*w = Bulk{trip: trip, starting: true, landedAt: now, rates: [2]int{0, rate}, bestRate: LeastRate, spellAt: now}
	w.size = min(max(int(min(trip.Seconds()*1.5, 1)*float64(rate)), min(firstBulk, rate/2), leastBulk), 16*firstBulk)
}

// StartWithin keeps a window that has just begun to some bytes, until the link has shown that it still has its rate.
func (w *Bulk) StartWithin(bytes int) {
	if w.base == 0 {
		w.size = min(w.size, bytes)
	}
}

// Room is how many more bytes may be on their way. The window is rounded to the nearest frame.
func (w *Bulk) Room(flying int, now time.Duration) int {
	if flying > 0 && (w.draining || w.HeldUntil() > now) {
		return 0
	}
	return w.size - flying - min(w.frame()/2, flying)
}

// HeldUntil is when there may be room again, though nothing has landed. A window can be larger than the link's
// buffer, so only a fraction of a second's worth leaves at once.
func (w *Bulk) HeldUntil() time.Duration { return w.queuedUntil - 500*time.Millisecond }

// Run is how many chunks go in a frame. Two or four fill packets well, and share one set of headers and
// answers. But a text may have to wait behind a frame, so one of four must take the link at most 0.4 s, and
// one of two 0.7 s unless the link is crowded. A quick link gets fewer frames, of up to 50 ms.
func (w *Bulk) Run() int {
	run := min(w.size/8/wire.ChunkSize, 16)
	switch {
	case w.base == 0:
	case w.quick():
		return max(run, 4, min(w.size/4, w.rate()/20, mostRun*wire.ChunkSize)/wire.ChunkSize)
	case Transfer(4*wire.ChunkSize, min(w.rate(), w.bestRate)) <= 400*time.Millisecond:
		return max(run, 4)
	case Transfer(2*wire.ChunkSize, max(w.rate(), w.firstRate)) <= 700*time.Millisecond, w.Crowded():
		return max(run, 2)
	}
	return max(run, 1)
}

// Launch notes a frame that follows so many bytes on their way.
func (w *Bulk) Launch(size, flying int, now time.Duration) BulkFlight {
	if flying == 0 {
		w.landedAt, w.leftAt = now, now
	}
	// Until there is a base the rate is a guess. On a shared link TCP's own window does the pacing.
	if w.base > 0 && !w.shared() {
		w.queuedUntil = max(w.queuedUntil, now) + Transfer(size, max(w.FullRate(), int(float64(w.size)/w.round().Seconds()))*9/8)
	}
	return BulkFlight{At: now, Size: size, ahead: flying, landed: w.landed, landedAt: w.landedAt, leftAt: w.leftAt}
}

func (w *Bulk) rate() int { return max(w.rates[0], w.rates[1]) }

// quick reports whether frames have landed at 800 kbit/s or more.
func (w *Bulk) quick() bool { return min(w.rate(), w.bestRate) >= 100_000 }

// FullRate is the best guess at the link's own.
func (w *Bulk) FullRate() int { return max(w.bestRate, w.firstRate, w.rate()) }

func (w *Bulk) frame() int { return w.Run() * wire.ChunkSize }

// baseFor is the base for frames of another size.
func (w *Bulk) baseFor(size int) time.Duration {
	return max(w.base+Transfer(size-w.baseSize, w.FullRate()), w.base/2)
}

func (w *Bulk) rough() bool { return w.landedAt < w.roughUntil }

// shared reports whether another program keeps a long queue on the link. The window must not shrink for
// that queue: the transfer would starve, and a text would wait almost as long.
func (w *Bulk) shared() bool {
	const ownFirst = 2 * wire.ChunkSize // the letter and the claim, which the first frame waits for
	return w.slowButWide() && w.queueInBase(w.baseSize, w.rate()) && w.queueInBase(w.baseSize+ownFirst, w.bestRate)
}

// slowButWide reports whether frames take long on a link that is not one of the thinnest. On those, a
// larger window would hold up rosters.
func (w *Bulk) slowButWide() bool { return w.base > longBase && w.rate() > 2*LeastRate }

// Crowded is true of a link that is shared, or that loses packets over a long trip, which may hide such a queue.
func (w *Bulk) Crowded() bool {
	return w.shared() || w.slowButWide() && w.rough() && w.base > Transfer(wire.ChunkSize*3/2, w.bestRate)
}

// round is the time that the window is meant to take. All that is in it is lost with a relay that fails, so
// the slack is small while frames land evenly.
func (w *Bulk) round() time.Duration {
	base := w.baseFor(w.frame())
	slack := base / 4
	if w.rough() {
		slack = base / 2
	}
	return base + min(max(slack, 50*time.Millisecond), 500*time.Millisecond)
}

// Pass notes a frame that has landed, but whose delay says nothing about the link.
func (w *Bulk) Pass(f BulkFlight, now time.Duration) {
	if now > w.landedAt {
		w.gap = max(now-w.landedAt, w.gap*7/8)
	}
	w.landed, w.landedAt, w.leftAt = w.landed+int64(f.Size), now, f.At
	w.draining = w.draining && f.ahead > 0
}

// Land learns from a frame that has landed.
func (w *Bulk) Land(f BulkFlight, now time.Duration) {
	took := max(now-f.At, time.Microsecond)
	if w.base > 0 && now-w.landedAt > w.baseFor(f.Size)*5/4 && took > w.round()*5/4 {
		w.roughUntil = now + 20*w.base
	}
	if w.base == 0 || took < w.baseFor(f.Size) || w.draining && f.ahead == 0 {
		w.base, w.baseSize = took, f.Size
	}
	if w.crawled++; now-w.landedAt < Transfer(f.Size, 2*LeastRate) {
		w.crawled = 0
	}
	w.Pass(f, now)
	w.measureRate(f, took)
	w.late = w.isLate(f, took)
	if w.starting {
		w.start(f, took)
	}
	if w.starting {
		return
	}
	w.resize(f, took)
	// Late frames put the base in doubt, and the link is then drained to measure it again. One lost packet
	// makes a whole window late, so that waits until a frame sent after the doubt began is late too.
	switch {
	case !w.late && !w.queueInBase(w.baseSize, w.FullRate()):
		w.doubtedAt = 0
	case w.doubtedAt == 0:
		w.doubtedAt = now
	case w.Crowded() && w.rough() && w.drainedAt == 0:
		w.drainedAt = now // a lone frame is easily lost here, and TCP then waits for seconds
	case f.At >= w.doubtedAt && (w.drainedAt == 0 || now-w.drainedAt > 16*took):
		w.draining, w.drainedAt, w.doubtedAt = true, now, 0
	}
}

func (w *Bulk) measureRate(f BulkFlight, took time.Duration) {
	now, spell := w.landedAt, 2*w.round()
	if w.Crowded() {
		spell *= 4
	}
	if now-w.spellAt > spell {
		w.rates, w.spellAt = [2]int{0, w.rates[0]}, now
	}
	// Frames that waited behind a lost packet land at once, so the time over which they left counts too.
	w.rates[0] = max(w.rates[0], int(float64(w.landed-f.landed)/max(now-f.landedAt, took, f.At-f.leftAt).Seconds()))
	w.bestRate = max(w.bestRate, w.rates[0])
}

// start grows the window until the rate stops rising. Delay alone does not end that, since TCP holds frames
// back while it starts too.
func (w *Bulk) start(f BulkFlight, took time.Duration) {
	if took < w.trip {
		w.trip = took // it had met a queue
	} else if f.landed == 0 && f.ahead > 0 && took > w.trip {
		// The trip may be too long, and frames may land together, so the lower of two measures counts.
		rate := func(bytes int, spent time.Duration) int { return int(float64(bytes) / max(spent, took/16).Seconds()) }
		// A longer burst is a better measure, until TCP's own window splits it.
		if f.ahead < 2*firstBulk {
			w.firstRate = 0
		}
		byTrip, bySpacing := rate(f.ahead+f.Size, took-w.trip), rate(f.ahead, took-w.base)
		if w.queueInBase(w.baseSize, bySpacing) {
			byTrip *= 8 // most of that time was another program's
		}
		w.firstRate = max(w.firstRate, min(byTrip, bySpacing))
		w.rates[1] = min(w.rates[1], w.firstRate) // that was only a guess
	}
	if took > 2*w.trip+Transfer(f.ahead+f.Size, 2*LeastRate) {
		// The guess was of a link that has since become the thinnest, where the first window is a queue of 16 s (P3).
		w.rates[1], w.size = 0, leastBulk
	}
	if rate := w.rates[0]; rate > w.grownRate*5/4 {
		w.grownRate, w.grownAt = rate, w.landedAt
	}
	if f.At > w.grownAt+w.base/2 || f.landed > 0 && (took > 3*w.round() || w.rough()) {
		w.starting, w.firstRate = false, 0
		return
	}
	fitting := w.sizeFor(max(w.firstRate, w.rate()))
	// While frames meet no queue the rate is only the window's own. A quick link soon clears a round that was twice too large.
	if w.quick() && f.landed > 0 && f.ahead >= w.size/4 && took <= w.baseFor(f.Size)*9/8 {
		fitting *= 2
	}
	if fitting > w.size || took > w.round() {
		w.size = min(w.size+2*f.Size, fitting)
	}
}

// resize shrinks the window only for a queue, since a transfer with little to send has a low rate on any link.
func (w *Bulk) resize(f BulkFlight, took time.Duration) {
	base, fitting := w.baseFor(f.Size), w.sizeFor(w.rate())
	switch filled := f.ahead+f.Size >= w.size-w.frame()/2; {
	case took > base+base/8:
		w.size = fitting
	case filled:
		w.size = max(min(w.size+f.Size, 2*fitting), w.size, fitting)
	default:
		w.size = max(w.size, fitting)
	}
}

// isLate reports whether a frame took longer than the window explains. It assumes at least half of the best
// rate ever seen. Once another program has starved the transfer, the present rate is so low that it would
// explain any delay.
func (w *Bulk) isLate(f BulkFlight, took time.Duration) bool {
	return took > w.round()*5/4+Transfer(2*f.Size, max(w.rate(), w.bestRate/2))
}

// queueInBase reports whether the base is far longer than the trip and the time of some bytes.
func (w *Bulk) queueInBase(bytes, rate int) bool {
	return w.base-Transfer(bytes, rate) > 2*w.trip+50*time.Millisecond
}

// Crawls reports whether the last two frames each took as long as on the thinnest links, and when the last landed.
func (w *Bulk) Crawls() (crawls bool, landedAt time.Duration) { return w.crawled >= 2, w.landedAt }

// Gap is the longest recent wait from one frame to the next.
func (w *Bulk) Gap() time.Duration { return w.gap }

func (w *Bulk) sizeFor(rate int) int {
	size := int(w.round().Seconds() * float64(rate))
	if w.shared() {
		size += size / 2
	}
	if w.Crowded() {
		size = max(size, min(8*rate, crowdedBulk))
	}
	return min(max(size, 2*w.frame()), mostBulk)
}

// ClearAt is when a full window whose last frame left at some time is through.
func (w *Bulk) ClearAt(leftAt time.Duration) time.Duration {
	return leftAt + Transfer(w.size, max(w.rate(), LeastRate))
}

// Quiet is how long a transfer may bring nothing before the device asks another relay, to see whether the
// link works. Flown is how long the next frame has been on its way, and usual is the retry timeout.
func (w *Bulk) Quiet(usual, flown time.Duration) time.Duration {
	if w.base == 0 {
		return w.Timeout(usual)
	}
	gap := max(w.gap, Transfer(w.frame(), max(w.rate(), w.firstRate, LeastRate)))
	return max(gap, w.round()-flown) + gap/2 + w.trip/8 + 20*time.Millisecond
}

// BlamesRelay reports whether a transfer's silence is its relay's fault, given the time in which another relay
// has just answered. A prompt answer shows that the link is empty, but after late frames TCP may just be
// waiting to send one again.
func (w *Bulk) BlamesRelay(silence, answer time.Duration) bool {
	prompt := w.round()
	if w.base == 0 {
		prompt = 2*w.trip + 100*time.Millisecond
	}
	return answer <= prompt && !w.rough() && !w.late || silence > 5*max(prompt, min(answer, longQueue))
}

// Timeout is how long a frame may take, from when it is sent or granted.
func (w *Bulk) Timeout(usual time.Duration) time.Duration {
	frames := Transfer(2*w.frame(), max(w.rate(), LeastRate))
	if w.base == 0 {
		return 2*usual + frames + 100*time.Millisecond
	}
	return max(w.round(), usual) + frames + 50*time.Millisecond
}
