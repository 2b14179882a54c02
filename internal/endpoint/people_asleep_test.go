package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Her phone takes a message while its sender is off, or after its backup. A device that joins later has no claim to it.
func TestANewDeviceGetsNoMailWhoseAckWaitsAtTheRelays(t *testing.T) {
	for name, restores := range map[string]bool{"asleep": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.a.Kill()
			w.awaitState(w.outsider, w.write(w.outsider, w.a, "old secret", report.Terms{}).Pos, report.Saved)
			backup := sim.BackUpAndRestart(w.outsider)
			if !restores {
				w.outsider.Kill()
			}
			w.a.Start()
			w.awaitPost("old secret", w.a)
			w.Run(10 * minute)
			laptop := w.another(w.a)
			if restores {
				w.outsider.Restore(backup)
			}
			w.outsider.Start()
			w.write(w.outsider, w.a, "new", report.Terms{})
			w.Run(minute)
			w.expectConversation(laptop, w.outsider, "new")
		})
	}
}
