package fresh

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Each answer is a guess at the tags, which are short when they are itemised.
func TestOnlySoManyAnswersToOneRollRequestAreRead(t *testing.T) {
	r := settled(t, 4, quick)
	r.rolls = none
	r.run(27 * second)
	call := r.roll.calls[len(r.roll.calls)-1]
	for range wire.MaxRolls {
		r.TakeRoll(call.path, &wire.Roll{Request: [2]byte(call.Nonce[:])})
	}
	r.TakeRoll(call.path, r.rollFor(&call.RollRequest))
	r.Expect(r.sweep.byKey[r.Foreign()[0].Relays[0].Key].heardAt < call.at, "a fourth was read")
}

func (r *rig) rollFor(f *wire.RollRequest) *wire.Roll {
	roll := &wire.Roll{Request: [2]byte(f.Nonce[:])}
	var tags []wire.Tag
	for place, t := range r.sweep.targets {
		if r.absent(t.relay.Key) {
			roll.MarkAbsent(place)
		} else {
			tags = append(tags, r.PairOf(t.relay.Key).Roll(f.Nonce, f.Version))
		}
	}
	roll.Tags = proof.SumRoll(tags, f.Itemised)
	return roll
}

func TestAFalseSumIsFollowedAtOnceByAnItemisedCall(t *testing.T) {
	r := settled(t, 4, quick)
	r.accepts = only(r.home()[0])
	r.run(minute)
	r.rolls = none
	for calls := len(sent[*wire.RollRequest](r)); calls == len(sent[*wire.RollRequest](r)); {
		r.run(10 * milli)
	}
	call := r.roll.calls[len(r.roll.calls)-1]
	r.TakeRoll(call.path, &wire.Roll{Request: [2]byte(call.Nonce[:]), Tags: make([]byte, 12)})
	r.run(6 * second)
	r.Expect(r.roll.calls[len(r.roll.calls)-1].Itemised, "its only path was not asked again")
}

// Tags are placed by the seats of the roster that was asked about.
func TestARollOfAnOlderRosterIsIgnored(t *testing.T) {
	r, _ := hidden(t, 4, quick)
	r.run(27 * second)
	call := r.roll.calls[len(r.roll.calls)-1]
	late := r.rollFor(&call.RollRequest)
	r.Burn(r.Foreign()[0].Relays[0].Key)
	r.TakeRoll(call.path, late)
	r.Expect(r.roll.itemisedUntil == 0, "it was taken for a false one")
}

func TestAKeepAliveThroughARelayThatIsAheadLeavesTheRollToAnother(t *testing.T) {
	r := settled(t, 4, quick)
	ahead := r.set.Lead()
	r.Keeper.Handle(r.linkOf(ahead), &wire.Version{Version: r.Roster().Version + 1})
	r.roll.begin(ahead)
	call := r.roll.calls[len(r.roll.calls)-1]
	r.Expect(r.Now()-call.at < milli && call.path != ahead, "the roll was not called")
}

func TestTheFirstRollIsTriedThroughAnotherPathIfItLacksARelay(t *testing.T) {
	r := start(t, 4, quick)
	r.absent = only(r.Foreign()[0].Relays[0])
	for len(r.roll.calls) == 0 {
		r.run(10 * milli)
	}
	r.run(6 * second)
	r.Expect(len(r.roll.calls) == 2, "%d calls", len(r.roll.calls))
}

func TestAThinLinkCallsItsFirstRollAsSoonAsItIsWelcomed(t *testing.T) {
	r := start(t, 4, thin)
	for r.adrift() {
		r.run(10 * milli)
	}
	r.run(10 * milli)
	r.Expect(len(r.roll.calls) == 1, "it waits for a keep-alive")
}
