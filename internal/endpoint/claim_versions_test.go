package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// Rule 7 holds for each part: the letter is saved under the sender's roster, and its file under the next.
func TestAFilesReceiptFromTheFutureWaitsForItsRoster(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(to)
	sim.Radio(from, 100, 100*milli)
	from.Hold.Set(true)
	m := from.SendFile(to, 200_000)
	n.Run(5 * second)
	for _, r := range to.Home() {
		if !r.Holds(m) || m.Saved {
			t.Fatalf("%s lacks the letter, or the file is there already", r)
		}
	}
	n.Renew()
	n.Publish()
	n.Never("a receipt for another roster counted", 2*minute, func() bool { return m.Saved })
	from.Hold.Set(false)
	n.AwaitSaved(minute, m)
}
