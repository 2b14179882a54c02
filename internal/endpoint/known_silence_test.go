package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownBridgesAreNotCalledAfterABreakThatIsNotReported(t *testing.T) {
	known.Bug(t, "A break or an overload can show a phone's bridges", "a bridge was called")
	playBridged(t, 3, lte, func(s *stage) {
		for range 32 {
			cut := s.Confine(s.from)
			s.Run(s.Between(minute, 3*minute))
			cut.Heal()
			calls := s.calls(s.from, sim.Parties(s.Bridges)...)
			s.Never("a bridge was called", 2*minute, func() bool { return *calls > 0 })
		}
	})
}

func TestKnownBridgesAreNotCalledWhileTheRelaysStall(t *testing.T) {
	known.Bug(t, "A break or an overload can show a phone's bridges", "a bridge was called")
	playBridged(t, 3, lte, func(s *stage) {
		calls := s.calls(s.from, sim.Parties(s.Bridges)...)
		for _, r := range s.Relays {
			r.Pause()
		}
		s.Never("a bridge was called", minute, func() bool { return *calls > 0 })
	})
}

// Each device's dials to relays that are only slow are what keeps a large network overloaded.
func TestKnownDialsToStalledRelaysFallWhileTheStallLasts(t *testing.T) {
	known.Bug(t, "An overload can feed itself", "do not fall")
	play(t, sim.Config{Cells: 5}, func(s *stage) {
		visits := s.watch(lte, s.from)
		for _, r := range s.foreign(s.from)[:6] {
			r.Pause()
		}
		var counts []int
		for range 4 {
			*visits = nil
			s.Run(5 * minute)
			counts = append(counts, dials(*visits))
		}
		if 2*counts[3] > counts[0] {
			t.Errorf("the dials in each five minutes do not fall: %v", counts)
		}
	})
}

func TestKnownEveryDeviceHasALinkAMinuteAfterAMassStart(t *testing.T) {
	known.Bug(t, "An overload can feed itself", "in vain for every device")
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

// A roster waits its turn among the other frames on a link, and a relay that is short of CPU falls far behind with those.
func TestKnownARosterPassesTheBacklogBetweenRelays(t *testing.T) {
	known.Bug(t, "An overload can feed itself", "in vain for every relay")
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		for _, tap := range s.taps {
			tap.Speak = func(l host.Link, f wire.Frame) { s.After(90*second, func() { l.Send(f) }) }
		}
		for _, d := range s.Devices {
			d.Kill()
		}
		s.Renew()
		s.Confine(s.Mirror)
		s.Confine(s.Recovery)
		s.Publish(s.Relays[0])
		s.Await("the first relay to have the roster", sim.Soon, func() bool { return s.Relays[0].Machine.Bundle().Rank() == s.Bundle.Rank() })
		s.Await("every relay to have it", minute, func() bool {
			return !slices.ContainsFunc(s.Relays, func(r *sim.Relay) bool { return r.Machine.Bundle().Rank() < s.Bundle.Rank() })
		})
	})
}
