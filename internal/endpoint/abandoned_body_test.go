package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

// No message shows such a part, so its user cannot delete it.
func TestPartOfABodyWhoseSenderIsGoneIsErased(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		stored := func() (bytes int) {
			for key, value := range to.Disk.Table() {
				if key[0] == rows.PageTable {
					bytes += len(value)
				}
			}
			return bytes
		}
		sim.Thin(from)
		from.Send(to, 900_000)
		n.Await("part of the body to be stored", 30*minute, func() bool { return stored() > 0 })
		from.Destroy()
		n.PublishCards(from.Revoke())
		n.Run(minute)

		for day := 1; day <= 6; day++ {
			n.Skip(24 * time.Hour)
			if restarts {
				to.Kill()
				to.Start()
			}
			n.Run(15 * minute)
			if kept := stored() > 0; kept != (day <= 3) {
				t.Fatalf("restarts %v: after %d days the recipient has %d bytes of the body", restarts, day, stored())
			}
		}
	}
}
