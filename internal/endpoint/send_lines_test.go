package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// dispatcher starts a network in which one device, at 256 kbit/s, has the cards of all the others. Those are switched off.
func dispatcher(t *testing.T, cells, people int) (n *sim.Network, from *sim.Device, to []*sim.Device) {
	n = sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed, Cells: cells, Devices: 1 + people, LeastCrowd: 1000})) // letters go singly, as with photos
	from, to = n.Devices[0], slices.Clone(n.Devices[1:])
	awaitEachDelivered(n, from.SendToAll(to, 20))
	for _, d := range to {
		d.Kill()
	}
	from.Kill()
	sim.Radio(from, 256, 300*time.Millisecond)
	from.Start()
	n.Run(2 * minute)
	return n, from, to
}

func TestACellThatIsDownHoldsUpNoMailToTheOthers(t *testing.T) {
	n, from, to := dispatcher(t, 2, 400)
	down := to[slices.IndexFunc(to, func(d *sim.Device) bool { return d.Home()[0] != from.Home()[0] })].Home()
	for _, r := range down {
		n.Confine(r)
	}
	var healthy, others []*sim.Message
	for _, d := range to {
		if m := from.Send(d, 1200); d.Home()[0] == down[0] {
			others = append(others, m)
		} else {
			healthy = append(healthy, m)
		}
	}
	n.AwaitSaved(20*second, healthy...) // they need the link for 10 s
	n.Heal()
	n.AwaitSaved(2*minute, others...)
}

func TestATextDoesNotWaitForAPostToMany(t *testing.T) {
	n, from, to := dispatcher(t, 1, 200)
	post := from.SendToAll(to[1:], 1500)
	n.Await("the post to be entered", minute, func() bool { return from.Status().Undelivered >= len(post) })
	n.Run(second)
	n.AwaitSaved(3*second, from.Send(to[0], 100), from.Send(to[len(to)-1], 100))
	if unsaved := slices.DeleteFunc(slices.Clone(post), func(m *sim.Message) bool { return m.Saved }); len(unsaved) < len(post)/2 {
		t.Error("most of the post was through already")
	}
	n.AwaitSaved(3*minute, post...)
}

// Such a text needs four round trips, and shares the link with the photos.
func TestALongTextDoesNotWaitForTheClaimsOfAPost(t *testing.T) {
	n, from, to := dispatcher(t, 1, 400)
	post := from.SendToAll(to[1:], 100, 150_000, 150_001, 150_002)
	var waits []time.Duration
	for !post[len(post)-1].Saved && len(waits) < 100 {
		began := n.Elapsed()
		n.AwaitSaved(minute, from.Send(to[0], 5000))
		waits = append(waits, n.Elapsed()-began)
		n.Run(2 * second)
	}
	if slices.Max(waits) > 8*second || !post[len(post)-1].Saved {
		t.Errorf("the texts waited for %v", waits)
	}
}
