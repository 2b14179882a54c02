package keptacks_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
)

// keep charges the row with some number to a payer.
func keep(b *keptacks.Book, payer, number byte, at time.Time) {
	b.Keep(roster.Key{payer}, []byte{node.KeptAckTable, number}, &wire.OldAcknowledge{}, at)
}

func expectRows(t *testing.T, n *node.Node, want ...byte) {
	t.Helper()
	for _, table := range []byte{node.KeptAckTable, node.AckOrderTable} {
		var numbers []byte
		n.Store.Scan([]byte{table}, nil, func(key, _ []byte) bool {
			numbers = append(numbers, key[len(key)-1])
			return true
		})
		if slices.Sort(numbers); !slices.Equal(numbers, want) {
			t.Errorf("table %q has %v, not %v", table, numbers, want)
		}
	}
}

func TestOnlyAnAccountsOwnOldestRowsMakeWay(t *testing.T) {
	l := relaytest.New(t)
	l.Machine.Do(func() {
		keep(keptacks.New(l.Node), 2, 100, l.World.Time())
		for number := range byte(10) {
			b := keptacks.New(l.Node) // as after a restart
			b.LimitTo(3)
			keep(b, 1, number, l.World.Time())
			keep(b, 1, number, l.World.Time())
		}
		expectRows(t, l.Node, 7, 8, 9, 100)
	})
}

func TestARowGoesWhenBothTheClockAndTheRosterCallItOld(t *testing.T) {
	l := relaytest.New(t)
	b, issued := keptacks.New(l.Node), l.Node.Roster().Issued
	l.Machine.Do(func() {
		keep(b, 1, 1, issued.Add(-timers.AckLife-time.Hour))
		keep(b, 1, 2, issued.Add(-timers.AckLife+time.Hour))
	})
	for _, step := range []struct {
		skew time.Duration
		left []byte
	}{{-2 * time.Hour, []byte{1, 2}}, {2 * timers.AckLife, []byte{2}}} {
		l.Machine.Skew = issued.Sub(l.World.Time()) + step.skew
		l.Machine.Do(func() {
			b.Sweep()
			expectRows(t, l.Node, step.left...)
		})
	}
}
