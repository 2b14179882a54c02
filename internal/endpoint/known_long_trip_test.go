package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3. About two runs in three are late.
func TestKnownARosterIsFoundByDialOnALongerTripBesideAHomeRelayThatAnswersChecksLate(t *testing.T) {
	known.Bug(t, "A link that has just slowed can miss the minute", "in vain for the roster on the longer trip")
	lengthenBesideALiar(t, 30*second)
}

// P3. Nearly every run is late. With no home relay in reach, the same search is in time.
func TestKnownARosterIsFoundByDialOnALongerTripBesideAHomeRelayThatOnlyWithholdsIt(t *testing.T) {
	known.Bug(t, "A link that has just slowed can miss the minute", "in vain for the roster on the longer trip")
	lengthenBesideALiar(t, 0)
}

// lengthenBesideALiar has the round trip grow to 2 s just after a roll, as a block ends all datagrams. Two relays of 60 stay in
// reach: the one that has a new roster, and a home relay that withholds the roll and answers each check so late.
func lengthenBesideALiar(t *testing.T, late time.Duration) {
	for run := range uint64(24) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			d := s.from
			honest := s.growAround(d, 20, 0, nil)
			liar := d.Home()[run%3]
			s.put(lte, d)
			rolls := count[*wire.Roll](s, d, nil)
			s.Await("a roll", minute, func() bool { return *rolls > 0 })
			s.Run(2 * lte.trip)
			s.Confine(d, honest, liar)
			d.NoDatagrams, d.Delay = true, 800*milli
			s.taps[liar].Speak = func(l host.Link, f wire.Frame) {
				switch f.(type) {
				case *wire.Roll:
				case *wire.Welcome:
					s.After(late, func() { l.Send(f) })
				default:
					l.Send(f)
				}
			}
			s.hideAtOneRelay(d, honest)
			s.Await("the roster on the longer trip", minute, d.Current)
		})
	}
}
