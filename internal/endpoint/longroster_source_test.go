package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// atEachMoment publishes a long roster for a device that reaches only its home relays, and has run before. It is then
// running, or starts, or changes its network. The check is called as the minute begins, with a count of the copies sent to it.
func atEachMoment(t *testing.T, l link, prepare func(*stage), check func(s *stage, copies *int)) {
	for _, moment := range []string{"running", "starting", "roaming"} {
		t.Run(fmt.Sprint(l.kbit, " kbit, ", moment), func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				prepare(s)
				s.put(l, s.from)
				s.Confine(s.from, sim.Parties(s.from.Home())...)
				copies := sim.Tally(s.Network, func(_, to *world.Node, f wire.Frame) int {
					if _, ok := f.(*wire.Roster); ok && to == s.from.Node {
						return 1
					}
					return 0
				})
				switch moment {
				case "running":
					s.publishLongRoster()
				case "starting":
					s.from.Kill()
					s.publishLongRoster()
					s.Run(10 * second)
					s.start(l, s.from)
				case "roaming":
					away := s.Confine(s.from)
					s.publishLongRoster()
					s.Run(10 * second)
					s.from.NetworkChanged()
					away.Heal()
					*copies = 0
				}
				check(s, copies)
			})
		})
	}
}

func awaitRosterAndLog(s *stage) {
	began := s.Elapsed()
	s.Await("the roster", minute, s.from.Current)
	s.t.Logf("the roster came in %v", s.Elapsed()-began)
}

func TestALongRosterComesFromOneRelay(t *testing.T) {
	for _, kbit := range []int{5, 10, 30} {
		atEachMoment(t, link{700 * milli, kbit}, func(*stage) {}, func(s *stage, copies *int) {
			awaitRosterAndLog(s)
			if *copies != 1 {
				s.t.Errorf("it was sent %d times", *copies)
			}
		})
	}
}

// P3. Two home relays tell each lie, so that the source is usually a liar.
func TestASourceThatLiesDoesNotKeepALongRosterFromADevice(t *testing.T) {
	lies := map[string]func(*stage, host.Link, *wire.Roster){
		"sends nothing": func(*stage, host.Link, *wire.Roster) {},
		"trickles": func(s *stage, l host.Link, _ *wire.Roster) {
			for i := range 120 {
				s.After(second*time.Duration(i), func() { l.Send(&wire.Roster{Data: make([]byte, 100)}) })
			}
		},
		"claims ever more": func(s *stage, l host.Link, _ *wire.Roster) {
			for i := range 40 {
				s.After(3*second*time.Duration(i), func() { l.Send(&wire.Version{Version: uint64(10 + i), Offer: 60_000}) })
			}
		},
		"sends junk": func(_ *stage, l host.Link, f *wire.Roster) { l.Send(&wire.Roster{Data: make([]byte, len(f.Data))}) },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			for _, l := range []link{{700 * milli, 10}, lte} {
				turn := func(s *stage) {
					for _, r := range s.from.Home()[:2] {
						sim.Meddle(r, func(l host.Link, f wire.Frame) {
							if update, ok := f.(*wire.Roster); ok && l.Peer() == s.from.Key {
								lie(s, l, update)
							} else {
								l.Send(f)
							}
						})
					}
					s.Run(10 * second)
				}
				atEachMoment(t, l, turn, func(s *stage, _ *int) { awaitRosterAndLog(s) })
			}
		})
	}
}
