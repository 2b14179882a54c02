package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// answerOnceAt lets one datagram through the block, the first that the device sends to another cell after some time.
func (s *stage) answerOnceAt(at time.Duration, d *sim.Device, honest *sim.Relay) {
	cut, called, foreign := s.Confine(d, honest), s.Called, sim.NodesOf(sim.Parties(s.foreign(d)))
	at += s.Elapsed()
	s.Called = func(from, to *world.Node) {
		if called(from, to); from == d.Node && to != honest.Node && slices.Contains(foreign, to) && s.Elapsed() >= at {
			cut.Heal()
			s.Confine(d, honest, to.Role.(*sim.Relay))
			s.Called = called
		}
	}
}

// P3. The answer ends the silence just before the dials would have left together.
func TestALoneAnswerLateInABlockDoesNotPutTheDialsOff(t *testing.T) {
	for l, at := range map[link]time.Duration{lte: 50500 * milli, satellite: 49 * second, throttled: 50500 * milli} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			t.Parallel()
			for run := range uint64(4) {
				play(t, sim.Config{Cells: 1, Seed: run}, func(s *stage) {
					plight{censored: true, lost: 1000}.begin(s, 20, l)
					published := s.Elapsed()
					s.Run(max(2*l.trip, second))
					honest := s.Relays[slices.IndexFunc(s.Relays, func(r *sim.Relay) bool { return !r.Hold.On() })]
					s.answerOnceAt(published+at-s.Elapsed(), s.from, honest)
					s.Await("the burn", published+minute-s.Elapsed(), s.from.Current)
				})
			}
		})
	}
}

// P3 on a link that has just fallen has no time for long questions. The liar calls the roll as 4.0.0 does.
func TestOneEntryRelayCannotMakeTheQuestionsLong(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		d, liar := s.from, s.from.Home()[0]
		s.put(lte, d)
		lies := 0
		answerAsRelease4(liar)
		sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.Roll); ok && from == liar.Node && to == d.Node {
				lies++
			}
			return 0
		})
		s.Await("the liar's roll", 3*minute, func() bool { return lies > 0 })
		s.Run(second)
		s.Confine(d)
		first, watch := make(map[*world.Node]int), s.WatchDatagram
		s.WatchDatagram = func(from, to *world.Node, datagram []byte) {
			if watch(from, to, datagram); from == d.Node && first[to] == 0 {
				first[to] = len(datagram)
			}
		}
		s.Run(45 * second)
		for _, r := range s.foreign(d) {
			if size := first[r.Node]; size == 0 || size >= probe.BareAnswer {
				t.Errorf("the first question to %s has %d bytes", r, size)
			}
		}
	})
}
