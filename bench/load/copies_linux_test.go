package load

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// On a long link a real device sends a copy of each text through its second relay, and asks its standbys to push
// copies (rule 17). That costs a relay half as much again, which loopback alone would hide. These links lose nothing, so
// the last copy would leave only once an answer is overdue.

// A plannedCopy waits for its turn, and leaves unless its letter is saved by then.
type plannedCopy struct {
	due    time.Duration
	stream *stream
	number int
	upload *wire.Upload
}

func (c *crowd) takesTwoWays() bool { return c.roundTrip >= timers.ShortLink }

// retryTimeout is that of a real device whose waits are near the benchmarks' limit.
func (c *crowd) retryTimeout() time.Duration { return c.roundTrip + 100*time.Millisecond }

func (c *crowd) copyDelayAt(rank int) time.Duration {
	if !c.takesTwoWays() {
		return 0
	}
	return [...]time.Duration{0, wire.CopyDelay, c.retryTimeout() + wire.CopyDelay/2}[rank]
}

func (d *device) planCopy(st *stream, f *wire.Upload) {
	if d.crowd.takesTwoWays() {
		d.worker.copies = append(d.worker.copies, plannedCopy{now() + wire.CopyDelay, st, st.sent, f})
	}
}

// sendCopies keeps to a real device's share, and lets no copy overtake an earlier letter that is unsaved and has none.
func (w *worker) sendCopies() {
	for at := now(); len(w.copies) > 0 && w.copies[0].due <= at; w.copies = pace.Shift(w.copies) {
		c := w.copies[0]
		st, d := c.stream, c.stream.from
		if c.number < st.saved || c.number > max(st.saved, st.copied) || d.copies.Wait(pace.Copies, at) > 0 {
			continue
		}
		f := *c.upload
		f.Copy, st.copied = true, c.number+1
		d.copies.Spend(pace.Copies, at, len(wire.Append(nil, &f))+budget.PacketOverhead, wire.MaxRate)
		d.links[1].Send(&f)
		d.crowd.copied.Add(1)
	}
}
