package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// These tests hold promise 3 on a steady link with no mirror, for a device whose home relays have all gone.

// loseHome puts the sender behind a link with a short buffer. The scenario may then call leave, which takes its cell off the roster and
// switches those relays off.
func loseHome(t *testing.T, l link, seed uint64, scenario func(s *stage, leave func(change func(cell string)))) {
	play(t, sim.Config{Cells: 20, Seed: seed}, func(s *stage) {
		s.Block(func(_, to *world.Node) bool { return to == s.Mirror || to == s.Recovery })
		s.put(l, s.from)
		s.from.Radio.Buffer = shortBuffer
		s.Run(s.Between(0, 26*second))
		scenario(s, func(change func(string)) {
			gone := s.from.Home()
			change(gone[0].Cell)
			s.Publish()
			s.After(17*second, func() {
				for _, r := range gone {
					r.Kill()
					if seed%2 == 0 { // their machines have gone too
						s.Confine(r)
					}
				}
			})
		})
	})
}

// All relays claim a roster, and no piece of it comes. They have another by the time that the pieces pass.
func TestADeviceThatWasKeptFromRostersWhileItsCellWentGetsThemInAMinute(t *testing.T) {
	for run, kept := range []time.Duration{24 * second, 25 * second, 26 * second, 27 * second, 50 * second, 10 * minute, 20 * second, 35 * second} {
		t.Run(fmt.Sprint(kept), func(t *testing.T) {
			t.Parallel()
			loseHome(t, thinnest, uint64(run), func(s *stage, leave func(func(string))) {
				s.from.Hold.Set(true)
				s.AddCell("")
				s.Publish()
				s.Run(50 * second)
				leave(s.RetireCell)
				s.Run(kept)
				s.from.Hold.Set(false)
				s.Await("the roster", 45*second, s.from.Current) // real packets need the rest of the minute
				s.Await("a link to its new home", minute, func() bool { return len(s.from.Status().Connected) > 0 })
			})
		})
	}
}

// Only datagrams pass, so no link is left with a roster on its way.
func TestARelayThatFailedToBringARosterIsAskedAgainWithinTheMinute(t *testing.T) {
	for run, l := range []link{thinnest, {700 * milli, 10}, lte} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			t.Parallel()
			play(t, sim.Config{Cells: 7, Seed: uint64(run)}, func(s *stage) {
				d := s.from
				s.Block(func(_, to *world.Node) bool { return to == s.Mirror || to == s.Recovery })
				d.Layer = filteredHost{
					blocksDial: func(relay string) bool {
						return !slices.ContainsFunc(d.Home(), func(r *sim.Relay) bool { return r.Name == relay })
					},
					answer: func(string) (time.Duration, bool) { return 0, false },
				}.layer
				s.put(l, d)
				d.Radio.Buffer = shortBuffer
				for _, r := range d.Home() {
					r.Hold.Set(true)
				}
				d.Hold.Set(true)
				s.Renew()
				s.Publish(s.foreign(d)...)
				s.Run(10 * minute)
				d.Hold.Set(false)
				awaitRosterAndLog(s)
			})
		})
	}
}

func TestADeviceWhoseCellGoesGetsAnyRosterThatFitsItsLinkInAMinute(t *testing.T) {
	restart := func(s *stage) {
		for _, r := range s.foreign(s.from) {
			r.Kill()
			r.Start()
		}
	}
	for name, c := range map[string]struct {
		on     link
		before func(*stage)
	}{
		"one roster": {thinnest, func(*stage) {}},
		"many rosters at once": {link{2 * second, 4}, func(s *stage) {
			for range 20 {
				s.Renew()
			}
		}},
		"restarted relays": {link{2 * second, 4}, func(s *stage) { s.After(5*second, func() { restart(s) }) }},
		"a long roster":    {link{700 * milli, 10}, func(s *stage) { s.publishLongRoster() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				loseHome(t, c.on, seed, func(s *stage, leave func(func(string))) {
					s.Sever(s.from, sim.Parties(s.from.Home())...)
					c.before(s)
					leave([]func(string){s.RetireCell, s.ReplaceCell}[seed])
					awaitRosterAndLog(s)
				})
			}
		})
	}
}

// The silence takes up to 27 s to show, the roster 28 s, and the questions to the other relays 5.
func TestKnownADeviceWhoseCellGoesGetsARosterThatNeedsHalfTheMinute(t *testing.T) {
	known.Bug(t, "A long roster can be late on a very slow link", "in vain for the roster")
	for seed := range uint64(12) {
		loseHome(t, link{2 * second, 4}, seed, func(s *stage, leave func(func(string))) {
			s.Sever(s.from, sim.Parties(s.from.Home())...)
			s.publishLongRoster()
			leave(s.RetireCell)
			awaitRosterAndLog(s)
		})
	}
}

// Every relay claims a roster on every link, and none comes. Each link that it keeps costs a relay.
func TestADeviceThatIsKeptFromARosterKeepsFewLinks(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		s.put(lte, s.from)
		s.from.Hold.Set(true)
		s.Renew()
		s.Publish()
		const seconds = 300
		links := 0
		for range seconds {
			s.Run(second)
			links += len(s.from.Status().Connected)
		}
		if t.Log(links); links > 6*seconds {
			t.Errorf("it had %d links on average", links/seconds)
		}
	})
}
