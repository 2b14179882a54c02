package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
)

// P4.
func TestNoEarlyDatagramLeavesUnderAnExpiredRoster(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		queued, _ := s.stopWithMail(satellite)
		s.Skip(s.Bundle.Roster.Expires.Sub(s.Time()) + time.Hour)
		sent := s.earlyDatagrams(s.from)
		s.from.Start()
		if s.Run(minute); len(*sent) > 0 || queued.Received {
			t.Errorf("it has sent %d datagrams", len(*sent))
		}
	})
}

// P3. The roster comes between the greetings and their answers. Any of the owners may be the one that would get the letter.
func TestNoEarlyLetterGoesToARelayThatWasBurnedSinceTheGreeting(t *testing.T) {
	for seat := range 3 {
		play(t, sim.Config{Cells: 2}, func(s *stage) {
			s.stopWithMail(longAndSlow)
			sent := s.earlyDatagrams(s.from)
			s.from.Start()
			s.Await("the greetings", second, func() bool { return len(*sent) > 0 })
			s.Burn(s.from.Home()[seat])
			s.from.Import(s.Bundle)
			if s.Run(3 * longAndSlow.trip / 2); len(*sent) != greetings {
				t.Errorf("it has sent %d datagrams", len(*sent))
			}
		})
	}
}

func TestAnEarlyLetterThatIsReplayedInAFloodArrivesOnce(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		queued, _ := s.stopWithMail(satellite)
		before := len(s.to.Endpoint.Inbox(0, 100))
		sent := s.earlyDatagrams(s.from)
		s.from.Start()
		s.wait(queued)
		for range 50 {
			for range 200 {
				(*sent)[0](s.to)
				(*sent)[greetings](s.to)
			}
			s.Run(second)
			restartDevice(s.to)
		}
		s.wait(s.from.Send(s.to, 60))
		if got := len(s.to.Endpoint.Inbox(0, 100)) - before; got != 2 {
			t.Errorf("%d texts have come", got)
		}
	})
}
