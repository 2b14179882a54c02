package daemon

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A sync costs as much CPU as two messages. A letter is pushed to its recipient before it is synced,
// so this delays only receipts.
const commitGap = 8 * time.Millisecond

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
