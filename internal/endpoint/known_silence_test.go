package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// This is a limit, and no bug: a censor can drop all that follows a handshake, and promise 3 then needs the bridges.
func TestAStallOfAllRelaysIsTakenForABlock(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		calls := s.calls(s.from, sim.Parties(s.Bridges)...)
		for _, r := range s.Relays {
			r.Pause()
		}
		s.Await("a call to a bridge", minute, func() bool { return *calls > 0 })
	})
}

func TestKnownEveryDeviceHasALinkAMinuteAfterAMassStart(t *testing.T) {
	known.Bug(t, "A very large cell that starts all at once is slow to connect", "in vain for every device")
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
