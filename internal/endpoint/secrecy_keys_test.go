package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAGrantThatRanAheadIsUsedUntilTheNextComes(t *testing.T) {
	n, from, to := granted(t)
	writeInTheFuture(n, from, to, 100*day)
	n.Await("the sender to plan an ask", minute, func() bool { return secrecyAt(from, to).Asked })
	awaitProtected(n, true, from.Send(to, 100))
}

func TestAnEmptiedStoreOpensItsSavedMailAndGoesOnGranting(t *testing.T) {
	n, from, to := granted(t)
	to.Kill()
	saved := sim.SaveAndVanish(n, from, to, 3)
	to.Empty()
	awaitProtected(n, true, saved...)
	if wait := secrecyAt(to, from).NotBefore; !wait.IsZero() {
		t.Errorf("it gives no grant before %v", wait)
	}
}
