package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAPhoneThatDeletesItsMailHasRoomForMore(t *testing.T) {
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
			n.Run(10 * time.Second) // its script reads them first
			n.On(to, func() {
				for ; deleted < len(to.Places); deleted++ {
					to.Endpoint.Delete(to.Places[deleted], func(bool) {})
				}
			})
		}
	}
}
