package endpoint_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestADevicesOwnCellAndAnyOtherMakeAProof(t *testing.T) {
	for _, cells := range []int{4, 12} {
		t.Run(fmt.Sprint(cells), func(t *testing.T) {
			play(t, sim.Config{Cells: cells}, func(s *stage) {
				alive := slices.Concat(s.from.Home(), s.to.Home())
				s.to.Kill()
				for _, r := range s.Relays {
					if !slices.Contains(alive, r) {
						r.CutPower()
					}
				}
				s.Run(5 * minute)
				s.AwaitSaved(minute, s.from.Send(s.to, 100))
				s.from.CutPower()
				s.from.Start()
				s.AwaitSaved(90*second, s.from.Send(s.to, 100))

				for _, r := range s.to.Home() {
					r.CutPower()
				}
				s.Run(minute)
				s.Never("its own cell was enough", 5*minute, func() bool { return !s.from.Status().CutOff })
			})
		})
	}
}

func TestRostersInARowDoNotProlongTheWaitForASilentMirror(t *testing.T) {
	for name, sign := range map[string]func(*stage){
		"renewals": func(s *stage) { s.Renew() },
		"burns": func(s *stage) {
			s.Burn(slices.DeleteFunc(s.foreign(s.from), func(r *sim.Relay) bool { return slices.Contains(s.to.Home(), r) })[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				s.to.Kill()
				s.Sever(s.from, s.Mirror)
				s.start(lte, s.from)
				m := s.from.Send(s.to, 100)
				for range 3 {
					s.Run(20 * second)
					sign(s)
					s.Publish()
				}
				s.AwaitSaved(10*second, m)
			})
		})
	}
}

// A helloFilter lets every connection open, and only one relay's handshake through.
type helloFilter struct {
	host.Host
	passes string
}

func (h helloFilter) Dial(route host.Route) host.Link {
	if connected := route.Connected; connected != nil && !strings.HasPrefix(route.Addresses[0], h.passes+".") {
		route.Connected = func(func()) { connected(func() {}) }
	}
	return h.Host.Dial(route)
}

func TestAFilterThatDropsHellosDoesNotMakeALinkSeemThin(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		for i, d := range s.Devices {
			d.Kill()
			open := s.foreign(d)[4+9*i]
			d.NoDatagrams = true
			d.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
				return start(helloFilter{h, open.Name})
			}
			s.Confine(d, sim.Parties(s.Seated())...)
		}
		s.Renew()
		s.Publish()
		s.Run(sim.Soon)
		s.start(link{600 * milli, 1000}, s.Devices...)
		began := s.Elapsed()
		sim.AwaitRoster(s.Network, sim.RosterBound, s.Devices...)
		t.Log("it took", s.Elapsed()-began)
	})
}

func TestADeviceWithoutDatagramsThatKeepsRestartingStillFindsTheRoster(t *testing.T) {
	playRestarts(t, lte, true, 38*second, 30*second, 12*second, 5*second)
}

func TestADeviceThatRestartsTwiceAMinuteOnAThinLinkFindsTheRoster(t *testing.T) {
	playRestarts(t, thinnest, false, 38*second, 30*second)
}

func playRestarts(t *testing.T, l link, noDatagrams bool, runs ...time.Duration) {
	for _, every := range runs {
		play(t, sim.Config{Cells: 5}, func(s *stage) {
			d := s.from
			d.NoDatagrams = noDatagrams
			s.put(l, d)
			s.hideAtOneRelay(d, s.foreign(d)[4])
			for at := 14 * second; at < minute; at += every {
				s.After(at, func() { d.Kill(); d.Start() })
			}
			s.Await("the roster", minute, d.Current)
		})
	}
}

// The device starts by the seized bridge, so its links to its home relays open and are never welcomed.
func TestABridgeThatStallsLosesItsLinksWithItsTrial(t *testing.T) {
	playBridged(t, 3, lte, func(s *stage) {
		s.Censor(s.from, true)
		s.Seize(s.Bridges[0], vices["stalls"])
		s.start(lte, s.from)
		s.AwaitReceived(timers.ShortGrace+timers.WayTrial+2*timers.WayGap, s.to.Send(s.from, 100))
	})
}

// Each wake is just long enough to fetch mail, so the search must take no more of it because the last one was cut short.
func TestAWakeThatWasTooShortDoesNotSpoilTheNextOnAThinLink(t *testing.T) {
	for l, length := range map[link]time.Duration{{2 * second, 4}: 14 * second, thinnest: 28 * second} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			d := s.from
			d.NoDatagrams = true
			s.put(l, d)
			wake := func(length time.Duration) {
				d.Kill()
				s.Run(20 * second)
				d.Start()
				s.Run(length)
			}
			wake(5 * second)
			d.Kill()
			m := s.to.Send(d, 100)
			s.AwaitSaved(2*minute, m)
			for wakes := 0; !m.Received; wakes++ {
				if wakes == 6 {
					t.Fatalf("at %d kbit/s the text has not come in %d wakes", l.kbit, wakes)
				}
				wake(length)
			}
		})
	}
}

// The link counts as thin, but has the time for four passes.
func TestASlowLinkThatLosesThreeDatagramsGetsTheRosterInAMinute(t *testing.T) {
	for run := range uint64(4) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { plight{lost: 3, blocked: true}.playOn(s, 20, link{2 * second, 12}) })
	}
}

// Jitter makes about three of these links in 100 seem thin.
func TestALongLinkThatLosesThreeDatagramsGetsTheRosterInAMinute(t *testing.T) {
	for run := range uint64(16) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) { plight{lost: 3, blocked: true}.playOn(s, 20, longAndSlow) })
	}
}
