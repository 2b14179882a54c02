package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The link passes a first burst at full speed. The kernel has then timed it as quick, fills its buffer with repeats, and
// repeats each dial's packets until they come to 600 bytes. The simulation does neither, so the queue is given as a delay.
func TestKnownADeviceDialsNoMoreThanAThrottledLinkCarries(t *testing.T) {
	known.Bug(t, "A throttled link can jam", "more than the link carries")
	play(t, sim.Config{Cells: 5}, func(s *stage) {
		const rate, dialBytes, span = 250, 600, 45
		visits := s.watch(lte, s.from)
		hellos := count[*wire.Hello](s, s.from, nil)
		s.start(lte, s.from)
		for *hellos == 0 {
			s.Run(milli)
		}
		s.from.Radio.Rate, s.from.Delay = rate, 6*second
		*visits = nil
		s.Run(span * second)
		if dials := dials(*visits); dials*dialBytes > rate*span/2 {
			t.Errorf("%d dials are more than the link carries beside its handshakes", dials)
		}
	})
}
