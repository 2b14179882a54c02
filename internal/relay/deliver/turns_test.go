package deliver_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

func TestAStandbyFindsMailBehindVoidLettersInShortTurns(t *testing.T) {
	relaytest.ExpectShortTurns(t, 1000, func(count int) int {
		p, void := &phone{Lone: relaytest.New(t)}, relaytest.Card(1, 2)
		void.Enroller[0]++
		for range count {
			p.Add(p.NewLetter(void, relaytest.Card(0, 1), nil, 0))
		}
		sound := p.Write(1, 0, nil)
		p.World.Run(2 * time.Second)
		p.Restart()
		p.Machine.DearestTurn = 0
		p.connect(1)
		p.World.Run(5 * time.Second)
		if !slices.Equal(slices.Compact(p.noticed), []wire.Ref{sound.Ref}) {
			t.Errorf("behind %d, the notices were of %v", count, p.noticed)
		}
		return p.Machine.DearestTurn
	})
}
