package endpoint_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func urlsOf(bridges []*sim.Bridge) (urls []string) {
	for _, b := range bridges {
		urls = append(urls, b.URL())
	}
	return urls
}

// awaitNewest asks the device itself, since the simulation does not watch one that is sent deals.
func (s *stage) awaitNewest(limit time.Duration) {
	s.t.Helper()
	s.Await("the newest roster", limit, func() bool { return s.from.Status().Version == s.Bundle.Roster.Version })
}

// listStranger has the root list another enroller, who deals from then on. It returns what replaces that root, and drops him.
func (s *stage) listStranger() (succeed func()) {
	own, stranger := s.Enroller, rostertest.NewKey(s.Network)
	s.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(stranger)) })
	s.Publish()
	s.awaitNewest(sim.Soon)
	s.Enroller, s.from.Unwatched = stranger, true
	return func() {
		s.Enroller = own
		s.Root.Succeed()
		s.Sign(func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(own)} })
		s.Publish()
	}
}

// mailThiefsDeals sends several, each of other bridges, which could push the true ones out of a short memory.
func (s *stage) mailThiefsDeals(only bool) (his []*sim.Bridge) {
	for i := range uint64(5) {
		his = s.AddBridges(3)
		s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: math.MaxUint32 + i, Only: only, Bridges: urlsOf(his)}))
	}
	return his
}

// closeGates has a thief's bridges lead only to the relays, which then take no newer roster.
func (s *stage) closeGates(his []*sim.Bridge) {
	for _, b := range his {
		s.Seize(b, world.Drops, append(sim.Parties(s.Relays), s.Mirror)...)
	}
	for _, r := range s.Relays[1:] {
		r.Hold.Set(true)
	}
	s.Sever(s.Relays[0], append(sim.Parties(his), s.from)...)
	s.Sever(s.Mirror, append(sim.Parties(his), s.from)...)
}

func (s *stage) expectBridges(want []*sim.Bridge) {
	s.t.Helper()
	var held []report.BridgeState
	s.On(s.from, func() { held = s.from.Endpoint.Bridges() })
	if !slices.EqualFunc(held, want, func(b report.BridgeState, w *sim.Bridge) bool { return b.Site == deal.Site(w.URL()) }) {
		s.t.Errorf("the device has the bridges %v, want %v", held, want)
	}
}

func (s *stage) replyTo(sealed *deal.Sealed) (reply report.DealReply) {
	s.On(s.to, func() { reply = s.to.Endpoint.ReplyToDeal(s.from.Identity.Name, sealed) })
	return reply
}

func TestAThiefOfTheRootCannotKeepADeviceFromTheRecoveryAddress(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		succeed := s.listStranger()
		s.start(lte, s.from)
		s.closeGates(s.mailThiefsDeals(true))
		if ways := s.from.Status().Ways; ways.Only || !ways.Unheeded {
			t.Errorf("a stranger's Only has left %+v", ways)
		}
		succeed()
		s.awaitNewest(sim.RosterBound)
		if ways := s.from.Status().Ways; ways.Unheeded {
			t.Errorf("the new root has left %+v", ways)
		}
	})
}

// The simulation fails any direct call under that mode.
func TestAWatchedDeviceFindsTheNewRootThroughTheBridgesThatAThiefTookAway(t *testing.T) {
	for name, stoleEnroller := range map[string]bool{"his own enroller": false, "her enroller": true} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Cells: 1}, func(s *stage) {
				hers := s.AddBridges(3)
				s.Deal(s.from, true, hers...)
				s.awaitWay(report.Bridge, minute)
				s.from.Unwatched = true
				succeed := func() {
					s.Root.Succeed()
					s.ChangeEnroller(false)
					s.Publish()
				}
				if !stoleEnroller {
					succeed = s.listStranger()
					s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: 2, Direct: true, Bridges: urlsOf(s.AddBridges(1))}))
				}
				his := s.mailThiefsDeals(true)
				s.closeGates(his)
				s.start(lte, s.from)
				s.Run(5 * minute)
				succeed()
				s.awaitNewest(sim.RosterBound)
				s.Run(second)
				if stoleEnroller { // nothing tells his deal from a true one, so hers only follow
					hers = append(his, hers...)
				}
				s.expectBridges(hers)
			})
		})
	}
}

func TestAThiefsBridgesLapseWithHisKey(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		s.Deal(s.from, false, s.AddBridges(3)...)
		hers := append(s.AddBridges(1), s.Bridges[:2]...)
		s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: 2, Bridges: urlsOf(hers)}))
		succeed := s.listStranger()
		s.mailThiefsDeals(false)
		s.start(lte, s.from)
		succeed()
		s.awaitNewest(sim.Soon)
		s.Run(second)
		s.expectBridges(hers)
		s.start(lte, s.from)
		s.expectBridges(hers)
	})
}

func TestTheLedgerPassesOnTheSayOverTheModeAndNoRosterEndsIt(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		hers := s.AddBridges(3)
		s.Deal(s.from, false, hers...)
		s.listStranger()
		sealed := s.SealDeal(s.from, deal.Deal{Serial: 2, Only: true, Bridges: urlsOf(hers)})
		s.mailDeal(s.to, sealed)
		if ways, reply := s.from.Status().Ways, s.replyTo(sealed); !ways.Only || reply != report.Heeded {
			t.Errorf("an enroller who has the ledger has left %+v, and is told %q", ways, reply)
		}
		s.ChangeEnroller(false)
		s.Publish()
		s.awaitNewest(sim.Soon)
		s.Run(minute)
		s.expectBridges(hers)
		if ways := s.from.Status().Ways; !ways.Only {
			t.Errorf("the end of its enroller has left %+v", ways)
		}
	})
}

func TestANewEnrollersModeNeedsOneLinkThatTheUserGives(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		s.listStranger()
		bridges := urlsOf(s.AddBridges(3))
		try := func(dealt deal.Deal, only bool, want report.DealReply) *deal.Sealed {
			t.Helper()
			dealt.Bridges = bridges
			sealed := s.SealDeal(s.from, dealt)
			s.mailDeal(s.to, sealed)
			if ways, reply := s.from.Status().Ways, s.replyTo(sealed); ways.Only != only || reply != want {
				t.Errorf("%+v has left %+v, and the reply is %q", dealt, ways, reply)
			}
			return sealed
		}
		try(deal.Deal{Serial: 1}, false, report.NoReply)
		s.Must(s.addDeal(try(deal.Deal{Serial: 2, Only: true}, false, report.Unheeded)))
		try(deal.Deal{Serial: 3, Direct: true}, false, report.Heeded)
		try(deal.Deal{Serial: 4, Only: true}, true, report.Heeded)

		s.On(s.from, func() { s.from.Endpoint.EndBridgesOnly(s.Must) })
		s.start(lte, s.from)
		s.awaitWay(report.Direct, minute)
		try(deal.Deal{Serial: 5, Only: true}, false, report.Unheeded)
	})
}

func TestRetiredBridgesAreCalledOnlyIfNoneIsLeftAndOnlyForATime(t *testing.T) {
	const day = 24 * time.Hour
	play(t, sim.Config{Cells: 1, Life: 30 * day}, func(s *stage) {
		old := s.AddBridges(3)
		s.Deal(s.from, true, old...)
		s.awaitWay(report.Bridge, minute)
		s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: 2, Bridges: urlsOf(append(s.AddBridges(1), old[1:]...))}))
		calls := s.calls(s.from, old[0])
		s.Never("the retired bridge was called", 10*minute, func() bool { return *calls > 0 })

		s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: 3, Bridges: urlsOf(s.AddBridges(3))}))
		s.Await("a poll through it", minute, func() bool { return *calls > 0 })
		s.Skip(16 * day)
		s.Renew()
		s.Publish()
		s.awaitNewest(minute)
		s.Skip(16 * day)
		s.Run(5 * minute)
		calls = s.calls(s.from, sim.Parties(old)...)
		s.Never("a retired bridge was called", 10*minute, func() bool { return *calls > 0 })
	})
}
