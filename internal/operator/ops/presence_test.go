package ops

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestADeviceThatHasMissedItsKeepAliveIsNotConnected(t *testing.T) {
	relayClock := time.Now().Add(-time.Hour)
	for silence, want := range map[time.Duration]bool{0: true, 30 * time.Second: true, 45 * time.Second: false} {
		if got := (wire.Sighting{Seen: relayClock.Add(-silence), Connected: true}).IsConnected(relayClock); got != want {
			t.Errorf("after %v of silence, connected is %v", silence, got)
		}
	}
}
