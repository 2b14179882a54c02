package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A roster waits its turn among the other frames on a link, and a relay that is short of CPU falls far behind with those.
func TestARosterPassesTheBacklogBetweenRelays(t *testing.T) {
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

func TestRelaysThatAreFarBehindKeepTheirLinksAndArePassedNoRequests(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		newLinks, requests, began := 0, 0, s.Elapsed()
		for _, tap := range s.taps {
			tap.Speak = func(l host.Link, f wire.Frame) {
				if s.ByKey[l.Peer()] == nil {
					l.Send(f)
					return
				}
				switch f.(type) {
				case *wire.Incarnation:
					newLinks++
				case *wire.Forward, *wire.RollQuery:
					requests++
				}
				// The backlog is 50 s long for three minutes, and then drains in order.
				s.After(max(50*second-max(s.Elapsed()-began-3*minute, 0)/2, 0), func() { l.Send(f) })
			}
		}
		s.Run(minute)
		requests = 0
		m := s.from.Send(s.to, 100)
		s.Run(2 * minute)
		if newLinks > 0 || requests > 0 {
			t.Errorf("they greeted each other %d times, and passed on %d requests", newLinks, requests)
		}
		s.AwaitReceived(3*minute, m)
	})
}

// P3 sets the floor. A stalled relay may wake at any moment as the only one with the roster, on a network that passes no
// datagrams. So it must be dialled in each minute, and it is dialled little more than that.
func TestAStalledRelayIsDialledJustOftenEnough(t *testing.T) {
	play(t, sim.Config{Cells: 5}, func(s *stage) {
		visits, stalled := s.watch(lte, s.from), s.foreign(s.from)[:6]
		for _, r := range stalled {
			r.Pause()
		}
		s.Run(20 * minute)
		for _, r := range stalled {
			if count := dials(slices.DeleteFunc(slices.Clone(*visits), func(v *visit) bool { return v.relay != r.Name })); count > 30 {
				t.Errorf("%s was dialled %d times in 20 minutes", r, count)
			}
		}
		only := stalled[0]
		for r, tap := range s.taps {
			tap.Speak = func(l host.Link, f wire.Frame) {
				if _, isRoster := f.(*wire.Roster); !isRoster || r == only {
					l.Send(f)
				}
			}
		}
		s.from.NoDatagrams, *visits = true, nil
		s.Confine(s.Mirror)
		s.Confine(s.Recovery)
		s.Await("a dial to fail", 2*minute, func() bool {
			return slices.ContainsFunc(*visits, func(v *visit) bool { return v.relay == only.Name && v.dial && v.lasted > 0 })
		})
		only.Resume()
		s.Renew()
		s.Publish(only)
		s.Await("the roster", minute, s.from.Current)
	})
}

// P3 does not wait for a link, which the last of so many devices lack for minutes.
func TestARosterReachesEveryDeviceDuringAMassStart(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 4, Devices: 200})
	slowDoors(n, 50_000)
	for _, d := range n.Devices {
		d.Kill()
	}
	n.Confine(n.Mirror)
	n.Confine(n.Recovery)
	n.Renew()
	n.Publish()
	for _, d := range n.Devices {
		d.Start()
	}
	sim.AwaitRoster(n, minute, n.Devices...)
}
