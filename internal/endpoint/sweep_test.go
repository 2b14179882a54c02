package endpoint_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func dials(visits []*visit) (count int) {
	for _, v := range visits {
		if v.dial {
			count++
		}
	}
	return count
}

// P3. After a long block, one relay comes within reach just after it was tried.
func TestTheOneRelayThatABlockLetsThroughIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		before, after link
		noDatagrams   bool
	}{
		"LTE without datagrams":       {lte, lte, true},
		"satellite without datagrams": {link{2 * second, 30}, link{2 * second, 30}, true},
		"2 kbit/s":                    {thinnest, thinnest, false},
		"a link that slowed unseen":   {lte, thinnest, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				d, only := s.from, s.to.Home()[0]
				d.NoDatagrams = c.noDatagrams
				visits := s.watch(c.before, d)
				block := s.Confine(d)
				s.Renew()
				s.Publish()
				s.Run(10 * minute)
				d.Delay, d.Radio.Rate, *visits = c.after.trip*2/5, c.after.kbit*125, nil
				s.Await("a try", minute, func() bool {
					return slices.ContainsFunc(*visits, func(v *visit) bool { return v.relay == only.Name && v.dial == c.noDatagrams })
				})
				s.Run(second / 10)
				block.Heal()
				s.Confine(d, only)
				s.Await("the roster", minute, d.Current)
			})
		})
	}
}

// A dial costs a packet for each second that it lasts.
func TestABlockedDeviceTriesEachRelayOnceAMinuteAndBriefly(t *testing.T) {
	play(t, sim.Config{Cells: 6}, func(s *stage) {
		visits := s.watch(lte, s.from)
		s.Confine(s.from)
		s.Run(5 * minute)
		*visits = nil
		s.Run(20 * minute)
		var longestRest, dialling time.Duration
		for i, v := range (*visits)[1:] {
			longestRest = max(longestRest, v.at-(*visits)[i].at)
			dialling += v.lasted
		}
		if datagrams := len(*visits) - dials(*visits); datagrams > 18*26 || dials(*visits) > 15*25+3*60 || dialling > 62*minute {
			t.Errorf("%d datagrams, and %d dials that lasted %v", datagrams, dials(*visits), dialling)
		}
		if longestRest > 4*second {
			t.Errorf("it could have missed the network's return for %v", longestRest)
		}
	})
}

func TestABlockedDeviceFindsAWayOutThatHasBecomeSlow(t *testing.T) {
	for name, c := range map[string]struct {
		trip   time.Duration
		relays func(*stage) []*sim.Relay
		limit  time.Duration
	}{
		"to its home, behind a long queue": {8 * second, func(s *stage) []*sim.Relay { return s.from.Home() }, 2 * minute},
		"to one other relay":               {2 * second, func(s *stage) []*sim.Relay { return s.to.Home()[:1] }, 16 * minute},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 6}, func(s *stage) {
				s.from.NoDatagrams = true
				s.put(lte, s.from)
				block := s.Confine(s.from)
				s.Run(10 * minute)
				s.from.Delay = c.trip * 2 / 5
				block.Heal()
				s.Confine(s.from, sim.Parties(c.relays(s))...)
				s.Await("a link", c.limit, func() bool { return len(s.from.Status().Connected) > 0 })
			})
		})
	}
}

func TestADeadRelayIsTriedOnlyWhileAKeepAliveHasTheRadioAwake(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		visits := s.watch(lte, s.from)
		s.Confine(s.to.Home()[0])
		s.Run(3 * minute)
		var awake []time.Duration
		count(s, s.from, func(*wire.RollRequest) bool { awake = append(awake, s.Elapsed()); return false })
		s.Run(minute)
		*visits = nil
		s.Run(10 * minute)
		for _, v := range *visits {
			if !slices.ContainsFunc(awake, func(at time.Duration) bool { return (v.at - at).Abs() < 4*second }) {
				t.Fatalf("it woke the radio for %+v", *v)
			}
		}
		if len(*visits) < 20 || len(*visits) > 50 {
			t.Errorf("%d visits", len(*visits))
		}
	})
}

func TestADeviceThatWakesOrMovesAsksTheRollBeforeItVisits(t *testing.T) {
	for name, happen := range map[string]func(*stage){
		"wakes": func(s *stage) {
			s.from.Pause()
			s.Run(2 * minute)
			s.from.Resume()
		},
		"moves": func(s *stage) {
			block := s.Confine(s.from)
			s.Run(3 * minute)
			block.Heal()
			s.from.NetworkChanged()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 4}, func(s *stage) {
				visits := s.watch(lte, s.from)
				happen(s)
				*visits = nil
				s.Run(minute)
				if len(*visits) > 4 {
					t.Errorf("%d visits", len(*visits))
				}
			})
		})
	}
}

func TestFalseClaimsAreFollowedUpEverMoreSeldom(t *testing.T) {
	for _, noDatagrams := range []bool{false, true} {
		t.Run(fmt.Sprint("no datagrams ", noDatagrams), func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				s.from.NoDatagrams = noDatagrams
				visits := s.watch(lte, s.from)
				if noDatagrams {
					s.from.Hold.Set(true)
					s.Renew()
					s.Publish()
				} else { // a roster that just does not come by datagram is the next test's
					for _, r := range s.Seated() {
						r.Turn("freeze", "forge")
					}
				}
				s.Run(20 * minute)
				*visits = nil
				s.Run(30 * minute)
				*visits = slices.DeleteFunc(*visits, func(v *visit) bool { return strings.HasPrefix(v.relay, s.from.Home()[0].Cell) })
				if dials(*visits) > 4 || len(*visits) > 20 {
					t.Errorf("%d visits, of which %d were dials", len(*visits), dials(*visits))
				}
			})
		})
	}
}

// The relays may be honest, so each is asked again by datagram in each minute. Only their dials grow rare.
func TestClaimsThatBringNothingAreFollowedUpWithinAShareOfTheLink(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		visits, bytes := s.watch(lte, s.from), 0
		s.from.Hold.Set(true)
		s.Renew()
		s.Publish()
		s.Run(20 * minute)
		*visits = nil
		s.WatchDatagram = func(from, _ *world.Node, datagram []byte) {
			if from == s.from.Node {
				bytes += 28 + len(datagram)
			}
		}
		const seconds = 30 * 60
		s.Run(seconds * second)
		*visits = slices.DeleteFunc(*visits, func(v *visit) bool { return strings.HasPrefix(v.relay, s.from.Home()[0].Cell) })
		if dials(*visits) > 4 || bytes > 60*seconds {
			t.Errorf("%d dials, and datagrams of %d bytes a second", dials(*visits), bytes/seconds)
		}
	})
}

// The relay answers datagrams, so the sweep has no cause to dial it, and is busy dialling the others.
func TestTheOneRelayInReachBecomesTheWayIn(t *testing.T) {
	play(t, sim.Config{Cells: 8}, func(s *stage) {
		s.put(lte, s.from)
		s.Confine(s.from, s.foreign(s.from)[11])
		s.AwaitReceived(55*second, s.from.Send(s.to, 100))
	})
}
