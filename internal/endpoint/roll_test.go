package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func (s *stage) foreign(d *sim.Device) []*sim.Relay {
	home := d.Home()
	return slices.DeleteFunc(s.Seated(), func(r *sim.Relay) bool { return slices.Contains(home, r) })
}

// change has relays alter their frames of one type, or drop those for which alter is false.
func change[F wire.Frame](s *stage, relays []*sim.Relay, alter func(F) bool) {
	for _, r := range relays {
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			if typed, ok := f.(F); !ok || alter(typed) {
				l.Send(f)
			}
		}
	}
}

// publishToOne gives a new roster to one relay, just after the device has heard from them all.
func (s *stage) publishToOne(d *sim.Device, honest *sim.Relay) {
	rolls := count[*wire.Roll](s, d, nil)
	s.Await("a roll", minute, func() bool { return *rolls > 0 })
	s.hideAtOneRelay(d, honest)
}

// P3. The device has its home relays and good proofs all along, and the mirror is stale too.
func TestTheOneHonestRelayIsFoundThoughAllOthersVouchForAStaleRoster(t *testing.T) {
	conducts := map[string]func(*wire.Roll) bool{
		"pass the roll on": func(*wire.Roll) bool { return true },
		"drop it":          func(*wire.Roll) bool { return false },
		"hide the absence": func(f *wire.Roll) bool { f.Absent = nil; return true },
	}
	for _, c := range []struct {
		name, conduct string
		cells         int
		link          link
		noDatagrams   bool
	}{
		{"LTE", "pass the roll on", 4, lte, false},
		{"LTE", "hide the absence", 4, lte, false},
		{"LTE without datagrams", "drop it", 4, lte, true},
		{"30 kbit/s without datagrams", "drop it", 20, link{2 * second, 30}, true},
		{"2 kbit/s", "drop it", 20, thinnest, false},
	} {
		t.Run(c.name+", they "+c.conduct, func(t *testing.T) {
			play(t, sim.Config{Cells: c.cells}, func(s *stage) {
				d := s.from
				d.NoDatagrams = c.noDatagrams
				s.put(c.link, d)
				honest := s.foreign(d)[4]
				s.publishToOne(d, honest)
				change(s, d.Home(), conducts[c.conduct])
				s.Await("the roster", minute-3*second, d.Current)
			})
		})
	}
}

func TestNoRelayIsVisitedWhileTheRollHearsFromIt(t *testing.T) {
	for name, fault := range map[string]func(*stage){
		"calm":                         func(*stage) {},
		"a home relay drops the roll":  func(s *stage) { change(s, s.from.Home()[:1], func(*wire.Roll) bool { return false }) },
		"a home relay spoils the roll": func(s *stage) { change(s, s.from.Home()[:1], func(f *wire.Roll) bool { f.Tags = nil; return true }) },
		"a home relay is cut from a cell": func(s *stage) {
			s.Sever(s.from.Home()[0], sim.Parties(s.to.Home())...)
		},
		"a relay takes 9 s to answer": func(s *stage) {
			s.taps[s.to.Home()[0]].Speak = func(l host.Link, f wire.Frame) {
				if _, ok := f.(*wire.RollAnswer); ok {
					s.After(9*second, func() { l.Send(f) })
				} else {
					l.Send(f)
				}
			}
		},
		"rosters keep coming": func(s *stage) {
			for i := range time.Duration(12) {
				s.After(i*23*second, func() { s.Renew(); s.Publish() })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				visits := s.watch(lte, s.from)
				fault(s)
				s.Never("it visited a relay", 5*minute, func() bool { return len(*visits) > 0 })
			})
		})
	}
}

func TestARelayThatSpoilsTheRollIsTheOnlyOneVisited(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		visits, liar := s.watch(lte, s.from), s.to.Home()[0]
		change(s, []*sim.Relay{liar}, func(f *wire.RollAnswer) bool { clear(f.Tags); return true })
		s.Run(25 * minute)
		if len(*visits) < 25 || slices.ContainsFunc(*visits, func(v *visit) bool { return v.dial || v.relay != liar.Name }) {
			t.Errorf("%d visits, of which some were dials or went to others", len(*visits))
		}
	})
}

// A slow link has no time to try a second home relay before it must sweep.
func TestAHomeRelayThatDroppedTheRollIsNotAskedAgainSoon(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		s.put(lte, s.from)
		dropped := 0
		change(s, s.from.Home()[:1], func(f *wire.Roll) bool { return false })
		sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.RollRequest); ok && from == s.from.Node && to == s.from.Home()[0].Node {
				dropped++
			}
			return 0
		})
		s.Run(9 * minute)
		if dropped != 1 {
			t.Errorf("it was asked %d times", dropped)
		}
	})
}

func TestARollSharesItsPacketsWithTheKeepAlive(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		askAsRelease4(s.from)
		s.put(lte, s.from)
		var askedAt, rolledAt time.Duration
		rolls, sharedUp, sharedDown := 0, 0, 0
		count(s, s.from, func(f wire.Frame) bool {
			switch f.(type) {
			case *wire.RollRequest:
				rolls, askedAt = rolls+1, s.Elapsed()
			case *wire.Roll:
				rolledAt = s.Elapsed()
			case *wire.FreshnessRequest:
				if askedAt == s.Elapsed() {
					sharedUp++
				}
			case *wire.FreshnessProofs:
				if rolledAt == s.Elapsed() {
					sharedDown++
				}
			}
			return false
		})
		s.Run(10 * minute)
		if rolls > 25 || sharedUp < rolls || sharedDown < rolls*2/3 {
			t.Errorf("of %d rolls, %d went up with a keep-alive and %d came down with one", rolls, sharedUp, sharedDown)
		}
	})
}

// growLarge adds cells until the roster has 99 relays.
func (s *stage) growLarge() {
	for i := range 32 {
		s.AddCell(fmt.Sprint("more", i))
	}
	s.Publish()
	s.Await("the roster", minute, s.from.Current)
	s.Run(100 * second)
}

// hideAtOneRelay leaves a new roster with one relay of another cell.
func (s *stage) hideAtOneRelay(d *sim.Device, honest *sim.Relay) {
	for _, r := range s.Seated() {
		r.Hold.Set(r != honest)
	}
	for _, other := range s.Devices {
		other.Hold.Set(other != d)
	}
	s.Renew()
	s.Publish(honest)
}

// P3.
func TestInALargeRosterDatagramsFindTheOneHonestRelay(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		visits := s.watch(lte, s.from)
		s.growLarge()
		*visits = nil
		s.Never("it dialled a relay", 30*second, func() bool { return dials(*visits) > 0 })
		s.hideAtOneRelay(s.from, s.foreign(s.from)[40])
		s.Await("the roster", minute, s.from.Current)
	})
}

// P3: five seized relays used to be enough to hide a roster here.
func TestInALargeRosterADeviceWithoutDatagramsFindsTheOneHonestRelay(t *testing.T) {
	for name, withheld := range map[string]bool{"by the roll": false, "though the roll is withheld": true} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 1}, func(s *stage) {
				s.from.NoDatagrams = true
				visits := s.watch(lte, s.from)
				s.growLarge()
				*visits = nil
				s.Never("it dialled a relay", minute, func() bool { return dials(*visits) > 0 })
				if withheld {
					for _, r := range s.from.Home() {
						s.taps[r] = r.Tap()
					}
					change(s, s.from.Home(), func(*wire.Roll) bool { return false })
				}
				s.hideAtOneRelay(s.from, s.foreign(s.from)[40])
				s.Await("the roster", minute, s.from.Current)
			})
		})
	}
}

func TestInALargeRosterADeviceThatStartsVisitsNoRelay(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		visits := s.watch(lte, s.from)
		s.growLarge()
		*visits = nil
		s.start(lte, s.from)
		s.Never("it did more than dial its home, and try one datagram there", 2*minute, func() bool {
			away := func(v *visit) bool {
				return !slices.ContainsFunc(s.from.Home(), func(r *sim.Relay) bool { return r.Name == v.relay })
			}
			return dials(*visits) > 3 || len(*visits) > 4 || slices.ContainsFunc(*visits, away)
		})
	})
}

// A million devices once tripled the roll's load because a few relays were slow, and so made others slow.
func TestInALargeRosterARelayThatIsOftenAbsentCostsFewFurtherCalls(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		s.put(lte, s.from)
		s.growLarge()
		slow := s.foreign(s.from)[40]
		s.taps[slow] = slow.Tap()
		change(s, []*sim.Relay{slow}, func(*wire.RollAnswer) bool { return s.Elapsed()/(40*second)%2 == 0 })
		calls := count[*wire.RollRequest](s, s.from, nil)
		s.Run(8 * minute)
		if routine := int(8 * minute / timers.KeepAlive); *calls > routine+3 {
			t.Errorf("%d calls, of which %d are routine", *calls, routine)
		}
	})
}
