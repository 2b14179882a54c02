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
	t.Run("from the cover", func(t *testing.T) { loseABodysAck(t, false) })
	t.Run("though a repeat could erase the cover's key", func(t *testing.T) { loseABodysAck(t, true) })
}

func loseABodysAck(t *testing.T, isRepeated bool) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	if isRepeated {
		sim.AwaitDelivered(n, from.Send(to, 20))
		sim.AwaitDelivered(n, from.Send(to, 20))
		n.Await("a grant", minute, func() bool { return from.Protects(to) })
	}
	before := len(to.Inbox)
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
	m := from.Send(to, 3*wire.MaxPart)
	n.Await("the text", 5*minute, func() bool { return len(twin.Endpoint.Inbox(0, 9)) > before })
	n.Run(second)
	twin.Destroy()
	to.Start()
	if isRepeated {
		n.Await("the gap", minute, func() bool { return len(to.Endpoint.Gaps()) > 0 })
		n.On(to, func() { to.Endpoint.BringByOne(&wire.Deliver{Letter: m.Letters[0].Sent, Card: from.Card.Bytes()}) })
	}
	n.Await("its sender to show it as delivered", 200*second, func() bool { return from.Status().Undelivered == 0 })
}
