package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// After a turn to another entry, chunks land that came by the old one. Whether they seem quick depends on the moment.
func TestATurnToAnotherEntryDoesNotHalveAThinUpload(t *testing.T) {
	for i := range 16 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			sim.Thin(from)
			n.Run(minute)
			large := from.Send(to, 600_000)
			n.Run(minute + time.Duration(i)*130*milli)
			from.CutPower()
			from.Start()
			n.AwaitReceived(150*second, large)
		})
	}
}
