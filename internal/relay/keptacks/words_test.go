package keptacks_test

import (
	"testing"

	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
)

func TestAnAckCountsOnTheWordOfTwoRelaysOfACell(t *testing.T) {
	l := relaytest.New(t)
	seats := l.Node.Roster().Cells[0].Relays
	var words keptacks.Words
	for i, step := range []struct {
		relay         roster.Key
		acked, agreed int
	}{{seats[1].Key, 5, 0}, {seats[1].Key, 9, 0}, {roster.Key{1}, 9, 0}, {seats[2].Key, 3, 3}, {seats[2].Key, 20, 9}} {
		if agreed, _ := words.Add(l.Node, step.relay, step.acked); agreed != step.agreed {
			t.Errorf("after word %d they agree on %d letters, want %d", i, agreed, step.agreed)
		}
	}
}
