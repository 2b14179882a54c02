package daemon

import (
	"time"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A commit costs as much CPU as two messages. A letter is pushed to its recipient before it is synced,
// so its pace delays only receipts. They wait longer at a busy relay whose devices are too far away to notice.
func commitPace(h *live.Host) kv.Pace {
	const roundsACommit = 4
	return kv.Pace{Gap: 8 * time.Millisecond, Longer: func() time.Duration { return roundsACommit * h.Gathering() }}
}

// unhurried picks heartbeats, and the news that a letter has arrived. No letter waits for them. A socket write
// and the wake-up at its other end cost far more than handling such a frame.
func unhurried(frame wire.Frame) bool {
	switch f := frame.(type) {
	case *wire.Acknowledge, *wire.Delivered, *wire.Ping:
		return true
	case *wire.Return:
		return unhurried(f.Frame)
	}
	return false
}
