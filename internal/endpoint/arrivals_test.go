package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestOnlyAHomeRelayCanSayThatNoMailIsOnItsWay(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	to.CutPower()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	n.Sever(to, sim.Parties(to.Home())...)
	sim.Radio(to, 60, second)
	to.Start()
	n.Await("a relay of another cell", minute, func() bool { return len(to.Status().Connected) > 0 })
	var watch func() (known, arriving bool)
	n.On(to, func() { watch = to.Endpoint.WatchArrivals() })
	n.Await("the text", minute, func() bool {
		if known, arriving := watch(); known && !arriving {
			n.Failf("nothing is said to be on its way")
		}
		return m.Received
	})
}
