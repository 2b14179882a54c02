package endpoint_test

import (
	"math"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAReplacementAfterADisowningGoesOnAboveTheLostPhone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Unwatched = true
	replace := func(old *sim.Device) (next *sim.Device, position uint64) {
		next = n.NewDevice(old.Identity.Name, 2)
		old.Revoked, next.Unwatched = true, true
		n.PublishCards(next.Card)
		next.Start()
		n.Run(minute)
		from.Send(next, 100)
		n.Await("its first message", minute, func() bool { return len(next.Endpoint.Inbox(0, math.MaxInt)) > 0 })
		return next, next.Endpoint.Inbox(0, 1)[0].Pos
	}
	to.Destroy()
	lost, used := replace(to)
	n.Run(minute)
	lost.Destroy()
	disownAndAdopt(n, from, lost)
	if _, first := replace(lost); first <= used {
		t.Errorf("the new phone starts at %d, and the lost one had come to %d", first, used)
	}
}
