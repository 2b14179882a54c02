package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// These are links whose queue is many round trips long, as when one slows down under open connections.

func TestALinkThatSlowsDownKeepsItsPaths(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		d := s.from
		s.put(lte, d)
		timed, checked := false, false
		count(s, d, func(*wire.RollRequest) bool {
			if !timed {
				timed, d.Delay, d.Radio.Rate = true, 800*milli, 250
			}
			return false
		})
		// A slow keep-alive has every path checked. The kernel's repeats then take the link for 35 s.
		handshakes := count(s, d, func(f *wire.Hello) bool {
			if timed && !checked && len(f.Card) == 0 {
				checked, d.Radio.Rate = true, cost(f)/35
				s.After(0, func() { d.Radio.Rate = 250 })
			}
			return len(f.Card) > 0
		})
		s.Await("a check", 3*minute, func() bool { return checked })
		s.Never("it gave up a path", minute, func() bool { return len(d.Status().Connected) < 3 })
		if *handshakes > 2 {
			t.Errorf("it cost %d handshakes", *handshakes)
		}
	})
}

func TestANeighbourBehindALongQueueIsReached(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.Confine(s.from, s.to)
		s.Renew()
		s.Publish()
		s.Await("the neighbour's roster", minute, s.to.Current)
		s.to.Delay = 5 * second
		s.from.Meet(s.to)
		s.Await("the roster", minute, s.from.Current)
	})
}

// P3. The home relays fall silent just after a proof, and all the others but one claim a false roster.
func TestLiarsAreRefutedInTimeAtThirtyKilobits(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		d := s.from
		home := d.Home()
		foreign := slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return slices.Contains(home, r) })
		honest := foreign[len(foreign)/2]
		for _, r := range foreign {
			if r != honest {
				r.Turn("freeze", "forge")
			}
		}
		s.put(link{2 * second, 30}, d)
		proofs := count[*wire.Roll](s, d, nil)
		s.Await("a proof", minute, func() bool { return *proofs > 0 })
		for _, r := range home {
			r.Hold.Set(true)
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				if !isProof(f) {
					l.Send(f)
				}
			}
		}
		s.Renew()
		s.Publish(honest)
		s.Await("the roster", minute, d.Current)
	})
}
