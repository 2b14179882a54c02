package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownAPhoneThatDeletesItsMailHasRoomForMore(t *testing.T) {
	known.Bug(t, "Keys of deleted mail can fill a small disk", `with \d{4,} texts deleted, it takes no more mail`)
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 9})
	senders := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d == to })
	n.Acquaint(senders, []*sim.Device{to})
	to.Disk.Capacity = 4 << 20
	deleted := 0
	for range 8 {
		for _, from := range senders {
			due := len(to.Places) + len(sim.SendSome(from, to, 200, 16))
			if !n.Within(2*minute, func() bool { return len(to.Places) == due }) {
				t.Fatalf("with %d texts deleted, it takes no more mail", deleted)
			}
			n.On(to, func() {
				for ; deleted < len(to.Places); deleted++ {
					to.Endpoint.Delete(to.Places[deleted], func(bool) {})
				}
			})
		}
	}
}
