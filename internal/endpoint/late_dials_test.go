package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// P3. Nothing has answered since the block, so the device still takes the link for LTE.
func TestTheOneHonestRelayIsFoundByDialIfTheRoundTripGrowsAsDatagramsAreBlocked(t *testing.T) {
	censored := plight{blocked: true, censored: true, fallsTo: link{2 * second, lte.kbit}}
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			censored.begin(s, 20, lte)
			s.from.Radio.Loss = 0.03
			s.Await("the burn", minute, s.from.Current)
		})
	}
}

// P3. The relay answers no short question, though it did at the last roll.
func TestARelayThatHasGoneBackToRelease4IsFoundByDatagram(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		d := s.from
		honest := s.growAround(d, 20, 0, nil)
		short := 0
		d.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
			return filteredHost{
				blocksDial: func(relay string) bool { return relay == honest.Name },
				answer:     func(string) (time.Duration, bool) { return 0, false },
			}.layer(longQuestionsOnly{h, &short}, start)
		}
		s.put(lte, d)
		s.Confine(d, honest)
		s.hideAtOneRelay(d, honest)
		s.Await("the roster", minute, d.Current)
		if short == 0 {
			t.Error("no question was short")
		}
	})
}

type longQuestionsOnly struct {
	host.Host
	dropped *int
}

func (h longQuestionsOnly) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	if len(datagram) < probe.BareAnswer {
		*h.dropped++
		answered = func([]byte) {}
	}
	return h.Host.Probe(address, datagram, answered)
}

// The blackouts end while the device has dozens of dials open. It used to shake hands with 50 to 180 relays.
func TestADeviceInALargeNetworkComesBackFromABlackoutWithFewHandshakes(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		d, handshakes := s.from, 0
		s.growAround(d, 60, 0, nil)
		s.put(lte, d)
		s.Handshake = func(from *world.Node) time.Duration {
			if from == d.Node {
				handshakes++
			}
			return 0
		}
		rolls := count[*wire.Roll](s, d, nil)
		for _, dark := range []time.Duration{34 * second, 38 * second, 41 * second} {
			before := *rolls
			s.Await("a roll", minute, func() bool { return *rolls > before })
			s.Run(second)
			cut := s.Confine(d)
			s.Run(dark)
			cut.Heal()
			handshakes = 0
			s.Run(90 * second)
			if handshakes > 20 {
				t.Errorf("after %v it made %d handshakes", dark, handshakes)
			}
		}
	})
}
