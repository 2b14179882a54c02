package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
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

// P3. The roster comes between the greeting and its answer.
func TestNoEarlyLetterGoesToARelayThatWasBurnedSinceTheGreeting(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.stopWithMail(longAndSlow)
		var greeted *sim.Relay
		sent, record := s.earlyDatagrams(s.from), s.WatchDatagram
		s.WatchDatagram = func(from, to *world.Node, datagram []byte) {
			if record(from, to, datagram); len(*sent) == 1 && greeted == nil {
				greeted = to.Role.(*sim.Relay)
			}
		}
		s.from.Start()
		s.Await("a greeting", second, func() bool { return greeted != nil })
		s.Burn(greeted)
		s.from.Import(s.Bundle)
		if s.Run(3 * longAndSlow.trip / 2); len(*sent) != 1 {
			t.Errorf("it has sent %d datagrams", len(*sent))
		}
	})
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
				(*sent)[1](s.to)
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
