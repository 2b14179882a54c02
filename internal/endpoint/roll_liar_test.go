package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A home relay learns the nonce of every call that its cellmates make, since it is asked too.
func TestAHomeRelayCannotAnswerTheRollInItsCellmatesPlace(t *testing.T) {
	play(t, sim.Config{Cells: 4}, func(s *stage) {
		liar := s.from.Home()[0]
		var toDevice host.Link
		s.taps[liar].Speak = func(l host.Link, f wire.Frame) {
			if l.Peer() == s.from.Key {
				toDevice = l
			}
			if _, roll := f.(*wire.Roll); !roll {
				l.Send(f)
			}
		}
		visits := s.watch(lte, s.from)
		sim.Tally(s.Network, func(_, to *world.Node, f wire.Frame) int {
			if call, ok := f.(*wire.RollQuery); ok && to == liar.Node {
				for _, asker := range call.Askers {
					for range wire.MaxRolls {
						if asker.Device == s.from.Key {
							s.After(0, func() { toDevice.Send(&wire.Roll{Request: [2]byte(asker.Nonce[:]), Absent: []byte{0xff, 0xff}}) })
						}
					}
				}
			}
			return 0
		})
		s.Never("it visited a relay", 5*minute, func() bool { return len(*visits) > 0 })
	})
}
