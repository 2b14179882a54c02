package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A copy of her folder takes a long text, and is destroyed between the letter's ack and the body's. The other copy
// answers for no attachment of its twin's for a day, and must learn from the letter that this is none.
func TestALongTextIsDeliveredOnceItsLetterIsAcknowledged(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	twin := to.Copy(sim.BackUpAndRestart(to))
	from.Unwatched = true
	n.Run(minute)
	to.Kill()
	sim.Tally(n, func(source, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is && source == twin.Node && ack.Answer.Kind == wire.FileCame {
			ack.Answer.To = "nobody"
		}
		return 0
	})
	from.Send(to, 3*wire.MaxPart)
	n.Await("the text", 5*minute, func() bool { return len(twin.Endpoint.Inbox(0, 1)) == 1 })
	n.Run(second)
	twin.Destroy()
	to.Start()
	n.Await("its sender to show it as delivered", 200*second, func() bool { return from.Status().Undelivered == 0 })
}
