package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestMailThatHasLongWaitedForACardGoesSoonAfterItsRelaysAreReplaced(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	late := n.NewDevice("late", 1)
	m := from.Send(late, 100)
	n.Run(3 * time.Hour)
	for range 2 { // the first has it ask again, so that the denial is fresh at the second
		n.ReplaceCell(from.Home()[0].Cell)
		n.Publish()
		sim.AwaitSettled(n)
		n.Run(minute)
	}
	n.PublishCards(late.Card)
	late.Start()
	n.Await("the message", minute, func() bool { return len(late.Endpoint.Inbox(0, 1)) == 1 })
	sim.AwaitDelivered(n, m)
}
