package endpoint_test

import (
	"math"
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// replaceAcrossADisowning loses a phone with the given serial, and checks where the next one's inbox starts.
func replaceAcrossADisowning(t *testing.T, serial uint64, meanwhile func(*sim.Network, *sim.Device)) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Unwatched = true
	replace := func(old *sim.Device, serial uint64) (next *sim.Device, position uint64) {
		next = n.NewDevice(old.Identity.Name, serial)
		old.Revoked, next.Unwatched = true, true
		n.PublishCards(next.Card)
		next.Start()
		n.Run(minute)
		from.Send(next, 100)
		n.Await("its first message", minute, func() bool { return len(next.Endpoint.Inbox(0, math.MaxInt)) > 0 })
		return next, next.Endpoint.Inbox(0, 1)[0].Pos
	}
	to.Destroy()
	lost, used := replace(to, serial)
	n.Run(minute)
	lost.Destroy()
	meanwhile(n, lost)
	disownAndAdopt(n, from, lost)
	if _, first := replace(lost, 2); first <= used {
		t.Errorf("the new phone starts at %d, and the lost one had come to %d", first, used)
	}
}

func TestAReplacementAfterADisowningGoesOnAboveTheLostPhone(t *testing.T) {
	const afterTheFirstRelease = 1 << 33
	for _, serial := range []uint64{2, afterTheFirstRelease} {
		replaceAcrossADisowning(t, serial, func(*sim.Network, *sim.Device) {})
	}
}

func TestKnownAReplacementAfterADisowningNeedsNoStamp(t *testing.T) {
	known.Bug(t, "A replacement's positions can be lower after a disowning", "the lost one had come to")
	replaceAcrossADisowning(t, 3, func(n *sim.Network, lost *sim.Device) {
		sim.DestroyAll(lost.Home())
		n.WriteOffLosses()
		sim.ReplaceHome(n, lost)
	})
}
