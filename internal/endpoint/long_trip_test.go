package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// P3. The link seems thin on the liar's word, and no datagram passes.
func TestARosterIsFoundByDialOnALongerTripBesideAHomeRelayThatAnswersChecksLate(t *testing.T) {
	lengthenBesideALiar(t, 30*second, func(d *sim.Device) { d.NoDatagrams = true })
}

func TestARosterIsFoundByDialOnALongerTripBesideAHomeRelayThatOnlyWithholdsIt(t *testing.T) {
	lengthenBesideALiar(t, 0, func(d *sim.Device) { d.NoDatagrams = true })
}

// P3. The device cannot tell this link from those. Its dials to the other two home relays used to stop the pass for 8 s.
func TestARosterIsFoundByDatagramOnALinkThatFellBesideAHomeRelayThatWithholdsIt(t *testing.T) {
	lengthenBesideALiar(t, 0, func(d *sim.Device) { d.Radio.Rate, d.Radio.Buffer = thinnest.kbit*125, 8*second })
}

// lengthenBesideALiar has the round trip grow to 2 s just after a roll, as a block begins. Two relays of 60 stay in
// reach: the one that has a new roster, and a home relay that withholds the roll and answers each check so late.
func lengthenBesideALiar(t *testing.T, late time.Duration, worsen func(*sim.Device)) {
	for run := range uint64(12) {
		play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
			d := s.from
			honest := s.growAround(d, 20, 0, nil)
			liar := d.Home()[run%3]
			s.put(lte, d)
			rolls := count[*wire.Roll](s, d, nil)
			s.Await("a roll", minute, func() bool { return *rolls > 0 })
			s.Run(2 * lte.trip)
			s.Confine(d, honest, liar)
			d.Delay = 800 * milli
			worsen(d)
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
