package roll

import (
	"encoding/binary"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func TestALiarsMadeUpDevicesTakeOnlyItsOwnShare(t *testing.T) {
	r := envtest.New(t, 2)
	w := newWitness(node.New(node.Services{Host: r.Host, Store: r.Store, Keeper: r.Keeper}), r.Identity.Key, func() bool { return true })
	liar, honest := r.Roster().Cells[0].Relays[0].Key, r.Roster().Cells[1].Relays[0].Key
	made := uint64(0)
	tags := func(from roster.Key, askers int) (given int) {
		call := &wire.RollQuery{Version: r.Roster().Version, Askers: make([]wire.Asker, askers)}
		for i := range call.Askers {
			made++
			binary.BigEndian.PutUint64(call.Askers[i].Device[:], made)
		}
		w.answer(from, call, func(answer *wire.RollAnswer) { given = len(answer.Tags) })
		r.Run(20 * time.Millisecond)
		return given
	}
	given := 0
	for range 200 {
		given += tags(liar, wire.MaxBatch)
	}
	r.Expect(given > 30_000 && given < 36_000, "the liar got %d tags in four seconds", given)
	r.Expect(tags(honest, 1) == 1, "an honest relay got none")
}
