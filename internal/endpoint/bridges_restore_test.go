package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARestoredDeviceUsesOnlyItsBridgesUntilItIsGivenItsDeal(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.ByCommand, s.from.Unwatched, s.to.Unwatched = true, true, true
		bridges := []string{s.AddBridges(1)[0].URL()}
		first := s.SealDeal(s.from, deal.Deal{Serial: 1, Bridges: bridges})
		s.Must(s.addDeal(first))
		backup := sim.BackUpAndRestart(s.from)
		s.Must(s.addDeal(s.SealDeal(s.from, deal.Deal{Serial: 2, Only: true, Bridges: bridges})))

		calls := s.calls(s.from, append(sim.Parties(s.Relays), s.Mirror)...)
		wentDirect := func() bool { return *calls > 0 }
		s.from.Restore(backup)
		cut := s.Sever(s.from, s.Bridges[0])
		s.Never("a direct call", 2*minute, wentDirect)
		s.from.CutPower()
		s.from.Start()
		cut.Heal()
		s.awaitWay(report.Bridge, minute)
		s.On(s.to, func() { s.to.Endpoint.SendDeal(s.from.Identity.Name, first, func(report.Outgoing, error) {}) })
		s.Never("a direct call after a restart, or an old deal from a stranger", 2*minute, wentDirect)

		s.Must(s.addDeal(first))
		s.from.NetworkChanged()
		s.awaitWay(report.Direct, minute)
	})
}

func (s *stage) mailDeal(from *sim.Device, sealed *deal.Sealed) {
	from.Unwatched = true
	s.On(from, func() { from.Endpoint.SendDeal(s.from.Identity.Name, sealed, func(report.Outgoing, error) {}) })
	s.Run(sim.Soon)
}

func (s *stage) allowDirect() (err error) {
	s.On(s.from, func() { s.from.Endpoint.AllowDirect(func(result error) { err = result }) })
	return err
}

func TestOnlyASignedWordEndsBridgesOnly(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		bridges := []string{s.AddBridges(1)[0].URL()}
		s.Must(s.addDeal(s.SealDeal(s.from, deal.Deal{Serial: 1, Only: true, Bridges: bridges})))
		s.awaitWay(report.Bridge, minute)
		calls := s.calls(s.from, append(sim.Parties(s.Relays), s.Mirror)...)
		silent := s.SealDeal(s.from, deal.Deal{Serial: 2, Bridges: bridges})
		s.mailDeal(s.to, silent)
		s.Must(s.addDeal(silent))
		if err := s.allowDirect(); err != report.ErrBridgesOnly {
			t.Errorf("the user's leave gave %v", err)
		}
		s.start(lte, s.from)
		s.Never("a direct call", 2*minute, func() bool { return *calls > 0 })

		s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: 3, Direct: true, Bridges: bridges}))
		s.from.NetworkChanged()
		s.awaitWay(report.Direct, minute)
	})
}

func TestARestoredDeviceWhoseBridgesHaveGoneAsksItsUser(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		s.ByCommand, s.from.Unwatched = true, true
		bridges := []string{s.AddBridges(1)[0].URL()}
		s.Must(s.addDeal(s.SealDeal(s.from, deal.Deal{Serial: 1, Bridges: bridges})))
		backup := sim.BackUpAndRestart(s.from)
		s.Run(sim.Soon)
		calls := s.calls(s.from, append(sim.Parties(s.Relays), s.Mirror)...)
		s.from.Restore(backup)
		s.mailDeal(s.to, s.SealDeal(s.from, deal.Deal{Serial: 2, Bridges: bridges}))
		s.Await("a deal that says nothing of the mode", minute, func() bool { return s.from.Status().Ways.Serial == 2 })
		s.Sever(s.from, s.Bridges[0])
		s.Never("a direct call", 2*minute, func() bool { return *calls > 0 })
		if ways := s.from.Status().Ways; !ways.Blocked || !ways.Cautious {
			t.Errorf("the device says %+v", ways)
		}
		s.Must(s.allowDirect())
		s.awaitWay(report.Direct, 10*second)
		s.start(lte, s.from)
		s.awaitWay(report.Direct, 10*second)
	})
}

func TestAJunkDealDoesNotPushOutOneThatAwaitsItsRoster(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		thief := s.Devices[5]
		dealt := deal.Deal{Serial: 2, Bridges: []string{s.AddBridges(1)[0].URL()}}
		junk, err := dealt.Seal("another network", s.Enroller, s.from.Card, [32]byte{1})
		s.Must(err)
		s.ChangeEnroller(false)
		s.mailDeal(s.to, s.SealDeal(s.from, dealt))
		s.mailDeal(thief, junk)
		s.start(lte, s.from)
		s.Publish()
		s.Await("the deal", minute, func() bool { return s.from.Status().Ways.Serial == 2 })
	})
}
