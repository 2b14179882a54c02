package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownABackupFromBeforeTheFirstDealCallsNoRelay(t *testing.T) {
	known.Bug(t, "A phone that does not know of its `--only` calls the relays", "a direct call")
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		s.ByCommand, s.from.Unwatched = true, true
		bridges := urlsOf(s.AddBridges(1))
		backup := sim.BackUpAndRestart(s.from)
		s.Must(s.addDeal(s.SealDeal(s.from, deal.Deal{Serial: 1, Only: true, Bridges: bridges})))
		s.Run(sim.Soon)
		calls := s.calls(s.from, append(sim.Parties(s.Relays), s.Mirror)...)
		s.from.Restore(backup)
		s.Never("a direct call", minute, func() bool { return *calls > 0 })
	})
}
