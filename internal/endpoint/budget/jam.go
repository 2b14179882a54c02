package budget

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A throttled link may pass a burst at full speed. While it is idle it then answers as quickly as any, and the
// device would fill it again each time that it has drained. So a link that has been jammed counts as the thinnest
// for a while, however quick its answers are.
type jam struct {
	wasQuick bool          // a connection has opened sooner than any thin link's could
	slowAt   time.Duration // when the first slow one since then opened
	until    time.Duration
}

// NoteConnection takes the time in which a connection opened, which no busy relay can lengthen. One slow connection
// may have sat out a break. A second that was dialled after the first had opened shows a queue.
func (b *Budget) NoteConnection(took time.Duration) {
	j, now := &b.jam, b.now()
	switch {
	case took < timers.ThinTurn:
		j.wasQuick, j.slowAt = true, 0
	case took < timers.JamQueue || !j.wasQuick:
	case j.slowAt == 0:
		j.slowAt = now
	case now-took >= j.slowAt:
		j.until = now + timers.JamMemory
	}
}

func (b *Budget) jammed() bool { return b.now() < b.jam.until }
