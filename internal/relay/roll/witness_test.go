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

// P3 and P4. The simulation checks this only of answers to other relays, and knows nothing of catching up.
func TestARosterIsCalledCurrentOnlyByARelayThatHasCaughtUpAndHoldsItUnexpired(t *testing.T) {
	r, ready := envtest.New(t, 2), true
	w := newWitness(node.New(node.Services{Host: r.Host, Store: r.Store, Keeper: r.Keeper}), r.Identity.Key, func() bool { return ready })
	current := func(version uint64, proving int) (current bool) {
		call := &wire.RollQuery{Version: version, Proving: proving, Askers: make([]wire.Asker, 1)}
		w.answer(r.Roster().Cells[0].Relays[0].Key, call, func(answer *wire.RollAnswer) { current = answer.Current })
		r.Run(time.Second)
		return current
	}
	held := r.Roster().Version
	r.Expect(current(held, 1), "its own roster was not current")
	r.Expect(!current(held, 0), "it answered what release 4 did not ask")
	r.Expect(!current(held+1, 1), "a roster that it lacks was current")
	r.Expect(!current(held-1, 1), "an older roster was current")
	ready = false
	r.Expect(!current(held, 1), "it vouched while it was catching up")
	ready = true
	r.Run(r.Roster().Expires.Sub(r.Host.Clock().Wall) + time.Minute)
	r.Expect(!current(held, 1), "an expired roster was current")
}

func TestOnlyAShortCallAboutKnownDevicesIsAnsweredOnTheLoop(t *testing.T) {
	r := startRun(envtest.New(t, 2), numberedKey(-1))
	r.derives(1, 0, mostAtOnce+1)
	atOnce := func(from, to int) (answered bool) {
		call := &wire.RollQuery{Version: r.Roster().Version}
		for i := from; i < to; i++ {
			call.Askers = append(call.Askers, wire.Asker{Device: roster.KeyOf(numberedKey(i))})
		}
		tags := 0
		r.answer(r.Roster().Cells[1].Relays[0].Key, call, func(answer *wire.RollAnswer) { tags = len(answer.Tags) })
		answered = tags > 0
		r.Run(time.Second)
		r.Expect(tags == to-from, "%d tags for %d devices", tags, to-from)
		return answered
	}
	r.Expect(atOnce(0, mostAtOnce), "a short call left the loop")
	r.Expect(!atOnce(0, mostAtOnce+1), "a long one did not")
	r.Expect(!atOnce(mostAtOnce, mostAtOnce+2), "a key was derived on the loop")
	r.answer(r.Roster().Cells[1].Relays[0].Key, &wire.RollQuery{Version: r.Roster().Version, Askers: make([]wire.Asker, 1)}, func(*wire.RollAnswer) {})
	r.Expect(!atOnce(0, 1), "the loop used the keys while a job had them")
}
