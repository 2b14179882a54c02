package live

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"tideline.example/driftwood/internal/protocol/wire"
)

var errFrameTooLarge = fmt.Errorf("%w: a frame is larger than %d bytes", wire.ErrMalformed, wire.MaxFrame)

// splitFrame finds the first frame in data. It takes nothing if that has not wholly arrived.
func splitFrame(data []byte) (body []byte, taken int, err error) {
	size, n := binary.Uvarint(data)
	switch {
	case size > wire.MaxFrame || n < 0 || n == 0 && len(data) >= binary.MaxVarintLen64:
		return nil, 0, errFrameTooLarge
	case n == 0 || len(data)-n < int(size):
		return nil, 0, nil
	}
	return data[n : n+int(size)], n + int(size), nil
}

// A decoder turns a stream into frames.
type decoder struct {
	shorthand wire.Shorthand // the writer uses it too

	// A frame's bytes count as read only when the machine is handed it. A busy device would otherwise hold against a
	// relay all the frames that it has yet to look at.
	read    atomic.Int64
	sizes   []int32 // of the frames of the last decode, each with what was skipped before it
	handed  int
	skipped int

	mu      sync.Mutex
	stopped bool
	partial []byte // grows only as bytes arrive, whatever length the peer announces
}

// decode appends the frames that data completes. Each gets memory of its own, so that one that
// is kept keeps nothing else.
func (d *decoder) decode(frames []wire.Frame, data []byte) ([]wire.Frame, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stopped {
		return frames, nil
	}
	d.sizes, d.handed = d.sizes[:0], 0
	if cap(d.sizes) > 64 { // an idle link must not keep what a burst needed
		d.sizes = nil
	}
	continued := len(d.partial) > 0
	if continued {
		d.partial = append(d.partial, data...)
		data = d.partial
	}
	for {
		body, taken, err := splitFrame(data)
		if err != nil {
			return frames, err
		}
		if taken == 0 {
			if !continued {
				d.partial = append([]byte(nil), data...)
			}
			return frames, nil
		}
		frame, err := d.shorthand.Decode(bytes.Clone(body))
		if err != nil {
			return frames, err
		}
		d.skipped = min(d.skipped+taken, math.MaxInt32/2)
		if frame != nil {
			frames, d.sizes, d.skipped = append(frames, frame), append(d.sizes, int32(d.skipped)), 0
		}
		data, continued = data[taken:], false
	}
}

// handOver counts the next frame as read.
func (d *decoder) handOver() {
	d.read.Add(int64(d.sizes[d.handed]))
	d.handed++
}

// held is the memory of the frame that has not wholly arrived.
func (d *decoder) held() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return cap(d.partial)
}

// stop frees that at once. A link that has ended is in no account, but timers may keep it for a while.
func (d *decoder) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stopped, d.partial = true, nil
}
