package blobstore

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Receipts, and the answers of rounds, share a link with the chunks that one relay sends another. Grants bound those for each
// blob, but not for all together, and the two kernels would hold megabytes of them: many seconds' worth for a busy relay.
// So each such link has a window. Some frames carry a mark, which the other relay returns. The window shrinks while marks
// take longer than they can, and otherwise grows.

// These are bytes.
const (
	leastFlow = 64 << 10
	firstFlow = 256 << 10
	mostFlow  = 32 << 20
)

// A flow is that window. Its zero value is for a fetcher that returns no marks, and bounds nothing.
type flow struct {
	size     int
	flying   int
	unmarked int // of those, how many no mark follows yet
	marks    []mark
	lastMark uint64
	quickest time.Duration
	blocked  bool // the link's turn waits for room
}

type mark struct {
	number uint64
	bytes  int
	at     time.Duration
}

func (w *flow) begin() { w.size = cmp.Or(w.size, firstFlow) }

func (w *flow) full() bool { return w.size > 0 && w.flying >= w.size && len(w.marks) > 0 }

// chunks is the most that one read may bring.
func (w *flow) chunks() int {
	if w.size == 0 {
		return readChunks
	}
	return min(max((w.size-w.flying)/wire.ChunkSize/sourceRun, 1)*sourceRun, readChunks)
}

// count comes before a frame is sent, and may mark it.
func (w *flow) count(f *wire.Chunks, now time.Duration) {
	if w.size == 0 {
		return
	}
	w.flying += len(f.Data)
	if w.unmarked += len(f.Data); w.unmarked >= max(w.size/4, leastFlow/2) {
		w.lastMark++
		w.marks, w.unmarked, f.Mark = append(w.marks, mark{w.lastMark, w.unmarked, now}), 0, w.lastMark
	}
}

func (w *flow) land(number uint64, now time.Duration) {
	for ; len(w.marks) > 0 && w.marks[0].number <= number; w.marks = pace.Shift(w.marks) {
		m := w.marks[0]
		took := max(now-m.at, 1)
		if w.quickest == 0 || took < w.quickest {
			w.quickest = took
		}
		if took > w.quickest+timers.ChunkQueue {
			w.size = max(w.size-m.bytes/2, leastFlow)
		} else if w.flying >= w.size/2 {
			w.size = min(w.size+m.bytes, mostFlow)
		}
		w.flying -= m.bytes
	}
}

func (s *Store) takeMark(l *link, number uint64) {
	l.flow.land(number, s.node.Host.Now())
	if l.flow.blocked && !l.flow.full() {
		l.flow.blocked = false
		s.awaitTurn(l)
	}
}

// repeatMark is for a relay that was behind on the roster, and dropped this one's frames without a word.
func (l *link) repeatMark() {
	l.contact.Send(&wire.Chunks{Mark: l.flow.lastMark})
}
