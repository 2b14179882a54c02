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
