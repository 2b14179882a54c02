package outbox

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestABusySenderChecksAcksOffItsLoopAndBelievesNoFalseOne(t *testing.T) {
	r := start(t)
	letters := r.saveMany(2 * busyLetters)
	want := slices.Repeat([]report.State{delivered}, len(letters))
	for i, f := range letters {
		ack := r.bilal.sign(wire.Acked, refOf(f))
		if i == 3 {
			ack.Sig[0]++
			want[i] = saved
		}
		r.hear(&wire.Delivered{Answer: ack})
	}
	r.Expect(len(r.byID) == len(letters), "an ack was checked on the loop")
	r.Expect(await[*wire.Dispute](r, second).Ref.ID == letters[3].Letter.ID, "another ack is disputed")
	r.wantStates(want...)
}

func TestAcksThatWaitForTheirCheckAreTakenBeforeALaterRecord(t *testing.T) {
	r := start(t)
	letters := r.saveMany(busyLetters)
	r.answer(r.bilal, wire.Acked, letters[0])
	r.hear(&wire.Cards{})
	r.Expect(r.byID[letters[0].Letter.ID] == nil, "a frame that may revoke the recipient has overtaken its ack")
}

func TestAFloodOfAnswersWaitsInBoundedMemory(t *testing.T) {
	r := start(t)
	ack := r.bilal.sign(wire.Acked, refOf(r.saveMany(busyLetters)[0]))
	ack.Sig[0]++
	for range 2 * mostUnchecked {
		r.hear(&wire.Delivered{Answer: ack})
	}
	r.Expect(len(r.checker.waiting) <= mostUnchecked, "%d answers wait", len(r.checker.waiting))
}
