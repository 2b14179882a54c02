package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAnAskThatIsLostAsItsDeviceStopsLeavesAgainAtTheNextRun(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	lost := false
	from.Kill()
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if _, isUpload := f.(*wire.Upload); isUpload && sim.OfKeyLetter(f) && !lost {
			lost = true
		} else {
			l.Send(f)
		}
	}}).Layer
	from.Start()
	n.AwaitReceived(minute, sim.SendSome(from, to, 2, 100)...)
	n.Await("the ask", minute, func() bool { return lost })
	n.On(from, func() { from.Endpoint.Stop(func() {}) })
	n.Run(5 * second) // closing the store writes what is left
	from.Kill()
	from.Start()
	n.Await("the grant", minute, func() bool { return from.Protects(to) })
}
