package legacy_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim"
)

func acksOfOneSubject(count int) (acks []wire.LegacyAck) {
	for i := range count {
		acks = append(acks, wire.LegacyAck{Subject: wire.ID{7}, ToKey: wire.KeyID{byte(i >> 8), byte(i)}, Count: 1})
	}
	return acks
}

func TestOneRelaysWordStoresFewRowsOfASubject(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 2})
	convertedWith(acksOfOneSubject(3000), to.Home()[0])
	n.Run(time.Minute)
	rows := 0
	for key := range to.Home()[1].Disk.Table() {
		if key[0] == node.LegacyAckTable {
			rows++
		}
	}
	if rows != 32 {
		t.Errorf("a cellmate has %d", rows)
	}
}

func TestAQuestionReadsFewRowsOfASubjectAndSaysSo(t *testing.T) {
	relaytest.ExpectShortTurns(t, 300, func(count int) int {
		n, _, to := sim.Script(t, sim.Config{Cells: 2})
		owner := to.Home()[0]
		convertedWith(acksOfOneSubject(count), owner)
		n.Run(time.Minute)
		th := sim.Steal(n, to)
		owner.DearestTurn = 0
		th.Say(&wire.Ask{From: "another", To: to.Name, IDs: slices.Repeat([]wire.ID{{7}}, 8)})
		if !slices.ContainsFunc(th.Heard, func(f wire.Frame) bool { r, is := f.(*wire.Reply); return is && r.Partial }) {
			t.Error("no reply says that it is partial")
		}
		return owner.DearestTurn
	})
}
