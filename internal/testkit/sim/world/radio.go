package world

import "time"

const (
	segmentBytes = 1400
	// headerBytes is what IP, TCP and a TLS record add to a segment.
	headerBytes = 74
	// radioWindow is what one connection may have waiting in a radio's buffer: about TCP's first window.
	radioWindow = 16 << 10
	// leastTimeout is what Linux adds to the round trip before it sends a segment again.
	leastTimeout = 200 * time.Millisecond
)

// A Radio is a node's one bottleneck in each direction. All the node's connections share it,
// first come, first served.
type Radio struct {
	Rate int     // bytes a second each way, headers included; 0 for no limit
	Loss float64 // the share of segments lost, below 1; each loss stalls its connection as TCP would
	// Buffer, if set, is the longest queue that a datagram may join. The packets of dials that nobody answers then take their time too.
	Buffer time.Duration
	// Burst is how many bytes a link that has been idle passes at once, as a carrier's token bucket does.
	Burst int

	upFree, downFree time.Duration // when each direction has sent all that it holds
}

// pass gives bytes to one direction at some time, and returns when they will have left it.
func (r *Radio) pass(free *time.Duration, at time.Duration, bytes int) time.Duration {
	*free = max(*free, at-transfer(r.Burst, r.Rate)) + transfer(bytes, r.Rate)
	return max(*free, at)
}

// A sendQueue holds a link's frames until they have crossed the radios.
type sendQueue struct {
	frames   [][]byte
	fed      int  // how much of the first frame the radios have taken
	bytes    int  // in frames, less fed
	buffered int  // in the radios' buffers, headers included
	broken   bool // nothing more may arrive
	last     time.Duration
}

func (q *sendQueue) busy() bool { return q.buffered > 0 }

func (q *sendQueue) add(frame []byte) {
	q.frames, q.bytes = append(q.frames, frame), q.bytes+len(frame)
}

// drop forgets what the radios have not taken. The rest arrives only after an orderly close.
func (q *sendQueue) drop(orderly bool) {
	q.frames, q.fed, q.bytes, q.broken = nil, 0, 0, q.broken || !orderly
}

// feedRadios hands segments to the radios for as long as the connection's window has room.
func (l *link) feedRadios() {
	w, q, from, to := l.process.world, &l.sending, l.process.node.Radio, l.far.process.node.Radio
	for len(q.frames) > 0 && q.buffered < radioWindow {
		frame := q.frames[0]
		n := min(segmentBytes, len(frame)-q.fed)
		q.fed, q.bytes = q.fed+n, q.bytes-n
		whole := q.fed == len(frame)
		if whole {
			q.frames, q.fed = q.frames[1:], 0
		}
		size, leaves := n+headerBytes, w.now
		if from != nil {
			leaves = from.pass(&from.upFree, leaves, size)
		}
		if to != nil {
			leaves = to.pass(&to.downFree, leaves, size)
		}
		// A scenario may swap a radio for a faster one, and frames must still keep their order.
		q.last = max(q.last, leaves)
		q.buffered += size
		w.After(q.last-w.now, func() {
			q.buffered -= size
			if !q.broken && !l.blocked() {
				l.far.arrived += int64(n)
			}
			if whole && !q.broken {
				l.launch(frame, w.now)
			}
			l.feedRadios()
		})
	}
}

// stall draws how long lost segments hold up a frame, and so the frames behind it.
func (l *link) stall(size int, roundTrip time.Duration) (longest time.Duration) {
	passes := 1.0
	for _, radio := range []*Radio{l.process.node.Radio, l.far.process.node.Radio} {
		if radio != nil {
			passes *= 1 - radio.Loss
		}
	}
	if passes == 1 {
		return 0 // with no draw, so that a seed without loss keeps its meaning
	}
	for range size/segmentBytes + 1 {
		var waited time.Duration
		for timeout := roundTrip + leastTimeout; waited < stallTimeout && l.process.world.Float64() >= passes; timeout *= 2 {
			waited += timeout
		}
		longest = max(longest, waited)
	}
	return longest
}
