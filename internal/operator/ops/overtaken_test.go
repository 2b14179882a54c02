package ops_test

import (
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestQuestionsToOwnersFailOnceANewerRosterHasMovedMailboxes(t *testing.T) {
	n, c := start(t, 1)
	first := n.Bundle
	ask := func() map[string]error {
		_, devices := c.Devices(t.Context(), first)
		_, count := c.Count(t.Context(), first, wire.CensusRequest{})
		_, mailboxes := c.Mailboxes(t.Context(), first, []string{"amina"})
		return map[string]error{"devices": devices, "count": count, "mailboxes": mailboxes}
	}
	for _, moves := range []bool{false, true} {
		if moves {
			n.AddCell("added")
		} else {
			n.Sign(nil)
		}
		publish(t, c, n.Bundle)
		watchUntil(t, c, n.Bundle, (*ops.Survey).Settled)
		opstest.Eventually(t, "the relays to know who is enrolled", func() bool { _, err := c.Devices(t.Context(), n.Bundle); return err == nil })
		for question, err := range ask() {
			if (err != nil) != moves {
				t.Errorf("moves=%v, and %s gives %v", moves, question, err)
			}
		}
	}
}
