package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The simulation fails if a message has lost any of its life at a start. A clock that is only weeks ahead
// is left out, since nothing on the device tells that from weeks switched off.
func TestNoRunOfWrongClocksAndRebootsErasesALongLivedMessage(t *testing.T) {
	skews := []time.Duration{-50 * 365 * day, -60 * day, 0, 50 * 365 * day}
	for _, first := range skews {
		for _, next := range skews {
			for _, last := range skews {
				t.Run(fmt.Sprint(first, next, last), func(t *testing.T) {
					n, from, to := timed(t, label.LongestLife)
					to.Skew = first
					m := from.Send(to, 100)
					sim.AwaitDelivered(n, m)
					for _, to.Skew = range []time.Duration{next, last} {
						to.CutPower()
						to.Start()
						n.Run(5 * second)
					}
				})
			}
		}
	}
}
