package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestTextsThatWereGivenUpHoldUpNoLaterMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Rate = 20_000
	for range 10 {
		long := from.Send(to, 1<<20)
		n.Await("its letter to go up the link", minute, func() bool { return to.Home()[0].Holds(long) })
		long.GiveUp()
	}
	from.Rate = 0
	mail := []*sim.Message{from.Send(to, 600_000), from.Send(to, 100)}
	n.AwaitSaved(2*minute, mail...)
	n.AwaitReceived(2*minute, mail...)
}
