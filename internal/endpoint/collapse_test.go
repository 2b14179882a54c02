package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The relays need one or two minutes for the handshakes alone, and each refusal costs them a quarter of one.
func TestAStormOfCallsEndsByItself(t *testing.T) {
	for perCell, limit := range map[int]time.Duration{25_000: 8 * minute, 50_000: 20 * minute} {
		n, _, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 400})
		slowDoors(n, perCell)
		for _, d := range n.Devices {
			d.Kill()
		}
		for _, d := range n.Devices {
			d.Start()
			n.Run(16 * second / time.Duration(len(n.Devices)))
		}
		n.Await("every device to have all three links", limit, allHave(n, 3))
	}
}

// The largest of these cells needs 44 s for its first handshakes, and 11 s for one refusal of each device.
func TestEveryDeviceHasALinkAMinuteAfterAMassStart(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 400})
	slowDoors(n, 50_000)
	for _, d := range n.Devices {
		d.Kill()
	}
	for _, d := range n.Devices {
		d.Start()
		n.Run(40 * milli)
	}
	n.Await("every device to have a link", minute, allHave(n, 1))
}

func TestNoDeviceOfACellOf25000WaitsHalfAMinuteForALink(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 400})
	slowDoors(n, 25_000)
	for _, d := range n.Devices {
		d.Kill()
	}
	const gap, allowed = 40 * milli, int(30 * second / (40 * milli))
	for i := range len(n.Devices) + allowed {
		if i < len(n.Devices) {
			n.Devices[i].Start()
		}
		if i >= allowed && homeLinks(n.Devices[i-allowed]) == 0 {
			t.Fatalf("device %d has no link 30 s after its start", i-allowed)
		}
		n.Run(gap)
	}
}

// P3: one liar says that it is busy, and the other keeps the device's first dial waiting. No datagram passes.
func TestLiarsThatFeignAFullCellHideNoRoster(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 3, Devices: 24})
	home := n.Devices[0].Home()
	stalls, busy, honest := home[0], home[1], home[2]
	busy.PutsOff, stalls.Stalls = time.Hour, true
	victims := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d.Home()[0] != stalls })
	for _, d := range victims {
		n.Confine(d, stalls, busy, honest)
		d.NoDatagrams = true
		d.Kill()
	}
	busy.Turn("freeze")
	n.Burn(stalls)
	n.Publish()
	for _, d := range victims {
		d.Start()
	}
	sim.AwaitRoster(n, minute, victims...)
}
