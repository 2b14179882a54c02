package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestSafeToDestroyOutlivesItsWitnesses(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 2})
	retired := to.Home()
	n.RetireCell(retired[0].Cell)
	n.Publish()
	sim.AwaitSettled(n)
	n.Run(minute)
	sim.DestroyAll(retired)
	for _, witness := range n.Seated() {
		n.Burn(witness)
		n.Publish()
		sim.AwaitSettled(n)
		n.Run(minute)
	}
	// Another operator has no notes.
	if s := ops.Judge(n.Bundle, n.Statuses(), n.Time()); !s.Relay(retired[0].Name).SafeToDestroy || !s.Settled() {
		t.Errorf("the retired relay is %s", s.Relay(retired[0].Name).Fate())
	}
}
