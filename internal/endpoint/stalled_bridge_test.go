package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// One of its three bridges stalls every call but those to a home relay that withholds acks.
func TestASenderBehindASeizedBridgeSoonLearnsOfItsDeliveries(t *testing.T) {
	for pair := range 9 {
		n, from, to := sim.Script(t, sim.Config{Cells: 3})
		bridges, liar := n.AddBridges(3), from.Home()[pair%3]
		sim.Meddle(liar, func(l host.Link, f wire.Frame) {
			if _, isAck := f.(*wire.Delivered); !isAck {
				l.Send(f)
			}
		})
		n.Deal(from, true, bridges...)
		n.Run(20 * second)
		to.Kill()
		mail := sim.SendSome(from, to, 3, 8000)
		n.AwaitSaved(minute, mail...)
		n.Seize(bridges[pair/3], world.Stalls, liar)
		from.CutPower()
		to.Start()
		from.Start()
		n.Await("word of the deliveries", minute, func() bool {
			return !slices.ContainsFunc(mail, func(m *sim.Message) bool { return !m.Delivered })
		})
	}
}
