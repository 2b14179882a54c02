package endpoint_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARoundOfLooksEndsThoughTheClockIsPutBackInIt(t *testing.T) {
	for _, ahead := range []time.Duration{8 * day, 50 * 365 * day} {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			s.wait(s.from.Send(s.to, 100))
			s.Run(minute)
			s.from.Kill()
			s.from.Skew = ahead
			s.from.Start()
			s.Run(5 * second)
			s.from.Skew = 0
			s.Run(2 * minute)
			lookups := count[*wire.Lookup](s, s.from, nil)
			if s.Run(5 * minute); *lookups > 0 {
				s.Failf("%d look-ups, minutes after a clock that was %v ahead was put right", *lookups, ahead)
			}
		})
	}
}

// Each of them may have another device, which takes one look to find. The outbox already awaits the first slot's next card.
func TestMailForTheRevokedCostsTwoDenialsEach(t *testing.T) {
	play(t, sim.Config{Cells: 1, Devices: 42}, func(s *stage) {
		leavers := s.Devices[2:]
		var texts []*sim.Message
		for _, d := range leavers {
			d.Kill()
			texts = append(texts, s.from.Send(d, 100))
		}
		s.AwaitSaved(minute, texts...)
		s.from.Kill() // or it may meet a relay that lacks a revocation yet, and rightly ask again
		for _, d := range leavers {
			s.PublishCards(d.Revoke())
		}
		s.Run(5 * second)
		s.from.Start()
		s.Run(5 * second)
		first := count(s, s.from, func(f *wire.Lookup) bool { return !strings.Contains(f.Name, "--") })
		all := count[*wire.Lookup](s, s.from, nil)
		s.Run(4 * minute)
		if *first > 0 || *all > 2*len(leavers) {
			s.Failf("%d look-ups, %d of them for first slots", *all, *first)
		}
	})
}
