package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// Some mail was only on the lost store and one other relay, whose word is all that there is for it.
func TestAReplacedCellWithALostStoreIsNotSafeUntilThatIsWrittenOff(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	n.Run(sim.Soon)
	from.Destroy()
	lost := to.Home()[0]
	lost.Unmount()
	n.ReplaceCell(lost.Cell)
	n.Publish()
	n.Run(minute)
	lost.Start()
	n.Run(2 * minute)
	if survey := n.Survey(); survey.Settled() || survey.Relay(lost.Name).SafeToDestroy {
		t.Fatalf("the cell is safe to burn: %v. The relay is %s", survey.Settled(), survey.Relay(lost.Name).Fate())
	}
	n.WriteOff(lost)
	sim.AwaitSettled(n)
}
