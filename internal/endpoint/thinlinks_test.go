package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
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

// A crowdedHost has a link so full that no handshake passes, and at first no large datagram.
type crowdedHost struct {
	host.Host
	dropsDials, dropsPieces bool
	dropped                 int // pieces
}

func (h *crowdedHost) Dial(route host.Route) host.Link {
	if h.dropsDials {
		route.Addresses, route.Via = []string{"nowhere.test:7443"}, nil
	}
	return h.Host.Dial(route)
}

func (h *crowdedHost) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	if h.dropsPieces && len(datagram) > probe.BareAnswer {
		h.dropped, answered = h.dropped+1, func([]byte) {}
	}
	return h.Host.Probe(address, datagram, answered)
}

// P3: the first of three rosters comes by another way, while datagrams are fetching the last.
func TestARosterThatIsNotTheNewestDoesNotHoldUpTheSearch(t *testing.T) {
	play(t, sim.Config{Cells: 20}, func(s *stage) {
		d, crowded := s.from, new(crowdedHost)
		d.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
			crowded.Host = h
			return start(crowded)
		}
		s.put(thinnest, d)
		cut := s.Confine(d)
		crowded.dropsDials, crowded.dropsPieces = true, true
		s.Run(3 * minute) // so that no old link still listens
		var rosters []*roster.Bundle
		for cell := range 3 {
			s.ReplaceCell(s.Bundle.Roster.Cells[cell].Name)
			rosters = append(rosters, s.Bundle)
		}
		s.Publish(s.Seated()...)
		s.Run(second)
		cut.Heal()
		due := s.Elapsed() + minute
		s.Await("some lost pieces", minute, func() bool { return crowded.dropped >= 8 })
		crowded.dropsPieces = false
		d.Import(rosters[0])
		s.Await("the newest roster", due-s.Elapsed(), d.Current)
		crowded.dropsDials = false
	})
}
