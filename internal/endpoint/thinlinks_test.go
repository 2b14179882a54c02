package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3: the roster waits in the link's queue, on paths that seem dead by the time that it comes out.
func TestARosterBehindALongQueueIsNotThrownAway(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.from.NoDatagrams = true
		s.put(satellite, s.from)
		s.Confine(s.from, sim.Parties(s.from.Home())...)
		s.from.Delay = 42 * second
		s.Run(3 * second)
		s.Renew()
		s.Publish()
		s.from.Send(s.to, 100)
		s.Await("the roster", 70*second, s.from.Current)
	})
}

// P3: the other relays give good proofs all along, so only the sweep knows that this one is missed.
func TestADeviceWithoutDatagramsInsistsOnAHomeRelayThatPutsItOff(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		d, honest := s.from, s.from.Home()[1]
		d.NoDatagrams, honest.PutsOff = true, time.Hour
		for range 20 { // one of the three dials never waits
			s.start(lte, d)
			s.Run(5 * second)
			if !slices.Contains(d.Status().Connected, honest.Name) {
				break
			}
		}
		s.hideAtOneRelay(d, honest)
		s.Await("the roster", minute, d.Current)
	})
}

// P3: slow answers make a good link seem thin, and a thin link dials slowly.
func TestHomeRelaysThatAnswerSlowlyOnPurposeHideNoRoster(t *testing.T) {
	for _, delay := range []time.Duration{second, 3 * second, 8 * second} {
		for _, noDatagrams := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, noDatagrams), func(t *testing.T) {
				play(t, sim.Config{Cells: 20}, func(s *stage) {
					s.from.NoDatagrams = noDatagrams
					s.put(lte, s.from)
					for _, r := range s.from.Home() {
						s.taps[r].Speak = func(l host.Link, f wire.Frame) {
							switch f.(type) {
							case *wire.Roll:
							case *wire.Welcome, *wire.FreshnessProofs, *wire.Ping:
								if l.Peer() == s.from.Key {
									s.After(delay, func() { r.Do(func() { l.Send(f) }) })
									return
								}
								l.Send(f)
							default:
								l.Send(f)
							}
						}
					}
					s.Run(3 * minute)
					s.hideAtOneRelay(s.from, s.foreign(s.from)[4])
					s.Await("the roster", minute, s.from.Current)
				})
			})
		}
	}
}
