package endpoint_test

import "testing"

func TestAGrantThatRanAheadIsUsedUntilTheNextComes(t *testing.T) {
	n, from, to := granted(t)
	writeInTheFuture(n, from, to, 100*day)
	n.Await("the sender to plan an ask", minute, func() bool { return secrecyAt(from, to).Asked })
	awaitProtected(n, true, from.Send(to, 100))
}
