package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAMemberHeedsOwnersThatKnowOfALaterPhoneThanItDoes(t *testing.T) {
	n, from, first := sim.Script(t, sim.Config{Cells: 2})
	n.NewCamp(from, sim.Bystander(n, from, first))
	mute, asked := true, false
	from.Kill()
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if ask, ok := f.(*wire.Ask); ok && mute && ask.To == first.Identity.Name {
			asked = true
			return
		}
		l.Send(f)
	}}).Layer
	from.Start()
	first.Destroy()
	m := from.Send(first, 100)
	n.AwaitSaved(minute, m)
	next := first.Replace()
	next.Destroy()
	n.PublishCards(next.Card)
	n.Await("the sender to hear of the second phone", 5*minute, func() bool { return asked })
	backup := sim.BackUpAndRestart(from)

	n.PublishCards(next.Replace().Card)
	mute = false
	isDelivered := func() bool { return m.Outgoing().State == report.Delivered }
	n.Await("the third phone's ack", 5*minute, isDelivered)
	from.Restore(backup)
	n.Await("the restored sender to hear of it", 2*minute, isDelivered)
}
