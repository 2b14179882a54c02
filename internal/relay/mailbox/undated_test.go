package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

func TestAcksWithoutDatesEndLettersAnywhereInAQueue(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		relaytest.ExpectShortTurns(t, 500, func(count int) int {
			l := enrolled(t, 2, mailbox.Limits{})
			var letters []*relaytest.Letter
			for range count {
				letters = append(letters, l.Write(0, 1, nil))
			}
			const unanswered = 100
			for _, each := range slices.Backward(letters[unanswered:]) {
				l.Take(l.NewAck(each), mailbox.Arrival{})
			}
			if restarts {
				restart(l)
			}
			l.Machine.DearestTurn = 0
			l.World.Run(time.Minute)
			expectWaiting(t, l, letters[:unanswered]...)
			return l.Machine.DearestTurn
		})
	}
}
