package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// startBesideABusyWord starts a cell in which one relay says that it is busy, and so many others are frozen.
// Each device draws the two relays that it calls first, so some meet the busy one and a frozen one.
func startBesideABusyWord(t *testing.T, frozen int, limit time.Duration) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 3, Devices: 72})
	home := n.Devices[0].Home()
	victims := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d.Home()[0] != home[0] })
	for _, d := range victims {
		d.Kill()
	}
	home[0].PutsOff = host.LongestPutOff
	for _, r := range home[1 : 1+frozen] {
		r.Stalls = true
	}
	for _, d := range victims {
		d.Start()
	}
	n.Await("every device to have a link at home", limit, func() bool {
		return !slices.ContainsFunc(victims, func(d *sim.Device) bool { return homeLinks(d) == 0 })
	})
}

// A send gives up after a minute.
func TestABusyWordEndsWhenAHandshakeOutlastsAnyLine(t *testing.T) {
	t.Run("the third is idle", func(t *testing.T) { startBesideABusyWord(t, 1, 40*second) })
	t.Run("both mates are frozen", func(t *testing.T) { startBesideABusyWord(t, 2, 40*second) })
}

func TestKnownABusyWordDelaysNoCallToAnIdleRelay(t *testing.T) {
	known.Bug(t, "A busy relay and a frozen one delay a start", "in vain for every device")
	startBesideABusyWord(t, 1, 10*second)
}
