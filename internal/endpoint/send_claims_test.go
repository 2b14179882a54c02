package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Receipts queue up, as on a full downlink. The second claim's overtake the first's, which come just after its repeat.
func TestOneClaimThatIsAnsweredLateHasNoOtherOfferedAgain(t *testing.T) {
	play(t, sim.Config{Cells: 1}, func(s *stage) {
		var names []string
		for i := range 10 {
			names = append(names, fmt.Sprint("absent", i))
			s.PublishCards(s.NewDevice(names[i], 1).Card)
		}
		s.from.Unwatched = true
		s.put(lte, s.from)

		var offered, repeated []wire.ID
		count(s, s.from, func(f *wire.OfferClaim) bool {
			if id := letter.ClaimRef(s.from.Key, &f.Claim).ID; f.Nonce != 0 {
				repeated = append(repeated, id)
			} else if !slices.Contains(offered, id) {
				offered = append(offered, id)
			}
			return false
		})
		held := make(map[wire.ID][]func())
		for _, r := range s.Relays {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				status, ok := f.(*wire.ClaimStatus)
				if ok && status.State == wire.ClaimHeld && slices.Index(offered, status.Claim) != 1 {
					held[status.Claim] = append(held[status.Claim], func() { l.Send(f) })
				} else {
					l.Send(f)
				}
			}
		}
		release := func(ids ...wire.ID) {
			for _, id := range ids {
				for _, send := range held[id] {
					send()
				}
			}
			s.Run(450 * milli) // less than any claim waits
		}
		write := func(to ...string) {
			s.On(s.from, func() {
				for _, name := range to {
					s.from.Endpoint.Send(name, make([]byte, 10_000), "", func(_ report.Outgoing, err error) { s.Must(err) })
				}
			})
		}

		write(names[0])
		for len(held) == 0 && s.Elapsed() < 10*minute {
			s.Run(milli)
		}
		write(names[1:]...)
		for len(repeated) == 0 && s.Elapsed() < 10*minute {
			s.Run(milli)
		}
		release(offered[0])
		release(offered[2:]...)
		if !slices.Equal(repeated, offered[:1]) || s.from.Status().Unsaved > 0 {
			s.Failf("%d claims were offered again, and %d messages are unsaved", len(repeated), s.from.Status().Unsaved)
		}
	})
}
