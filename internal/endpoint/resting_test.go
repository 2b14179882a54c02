package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestOnlyAMeteredDevicesLeadSendsHeartbeats(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.from)
		s.from.SetFetchLimit(1000)
		s.Run(2 * minute)
		pings := count[*wire.Ping](s, s.from, nil)
		const keepAlives = 30
		if s.Run(keepAlives * wire.Heartbeat); *pings > keepAlives*2/3+2 || len(s.from.Status().Connected) != 3 {
			t.Errorf("%d heartbeats came beside %d keep-alives", *pings, keepAlives)
		}
	})
}

func TestAStandbyThatFallsSilentInItsRestIsFoundOutAndEndsAllRest(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.from)
		s.from.SetFetchLimit(1000)
		standby := s.ranked(s.from, 1)
		cut := s.Sever(s.from, standby)
		s.Await("it to be given up", 100*second, func() bool { return !slices.Contains(s.from.Status().Connected, standby.Name) })
		cut.Heal()
		resting := count(s, s.from, func(f *wire.Prefer) bool { return f.Resting })
		s.awaitHome(s.from)
		if s.Run(10 * minute); *resting > 0 {
			t.Error("the standbys rest again")
		}
	})
}

func TestAStandbyThatTakesTheLeadIsWatchedAsOne(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.from)
		s.from.SetFetchLimit(1000)
		lead, next := s.lead(s.from), s.ranked(s.from, 1)
		next.Pause()
		lead.Kill()
		s.Await("it to be given up", 40*second, func() bool { return !slices.Contains(s.from.Status().Connected, next.Name) })
	})
}

func TestStandbysRestOnlyOnAQuickLinkThatIsMetered(t *testing.T) {
	for l, limit := range map[link]int64{lte: 0, {2 * second, 12}: 1000} {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			s.put(l, s.from)
			resting := count(s, s.from, func(f *wire.Prefer) bool { return f.Resting })
			s.from.SetFetchLimit(limit)
			if s.Run(5 * minute); *resting > 0 {
				t.Errorf("they rest on %v with a limit of %d", l, limit)
			}
		})
	}
}
