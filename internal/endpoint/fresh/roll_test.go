package fresh

import (
	"strings"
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
			roll.Absent.Add(place)
		} else if pair := r.PairOf(t.relay.Key); f.Proving && !r.old {
			tags = append(tags, pair.Current(f.Nonce, f.Version))
		} else {
			tags = append(tags, pair.Roll(f.Nonce, f.Version))
		}
	}
	if f.Proving && !r.old {
		roll.Proving = &wire.RollProving{Held: r.gathering}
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

// provedBy reports whether a device that awaits a proof takes the roll for one, if each relay's tag is as kind says and
// the entry relay marks as plain those that it likes.
func provedBy(t *testing.T, cells int, kind func(cell, seat int, home bool) byte, marksPlain bool) bool {
	r := settled(t, cells, quick)
	r.rolls, r.proves = none, none
	for calls := len(sent[*wire.RollRequest](r)); calls == len(sent[*wire.RollRequest](r)); {
		r.run(10 * milli)
	}
	c, vouched := r.roll.calls[len(r.roll.calls)-1], r.vouched
	roll := &wire.Roll{Request: [2]byte(c.Nonce[:]), Proving: new(wire.RollProving)}
	var tags []wire.Tag
	foreign := -1
	for place, target := range r.sweep.targets {
		if !target.home && place%3 == 0 {
			foreign++
		}
		switch pair := r.PairOf(target.relay.Key); kind(foreign, place%3, target.home) {
		case 'c':
			tags = append(tags, pair.Current(c.Nonce, c.Version))
		case 'o':
			tags = append(tags, pair.Current(c.Nonce, c.Version-1))
		case 'p':
			tags = append(tags, pair.Roll(c.Nonce, c.Version))
			if marksPlain {
				roll.Proving.Plain.Add(place)
			}
		default:
			roll.Absent.Add(place)
		}
	}
	roll.Tags = proof.SumRoll(tags, false)
	r.TakeRoll(c.path, roll)
	return r.vouched > vouched
}

// Each case gives the home cell's tags, and then the other cells': current, plain, current for an older roster, or absent.
func TestARollIsAProofOnlyIfTwoRelaysInEachOfTwoCellsCallThisRosterCurrent(t *testing.T) {
	for tags, want := range map[string]bool{
		"ccc ccc ccc": true, "cc- c-c ---": true, "--- cc- pcc": true, "ccp ppp ccp": true, "--- cc-": true,
		"ppp ppp ppp": false, "ccc c-- c--": false, "--- ccc ---": false, "ccc cpp cpp": false, "ooo ooo ooo": false, "ccc c--": false,
		"cpp ccc ccc": false, // only the home cell can say that the roster has expired, so it must be asked
	} {
		cells := strings.Fields(tags)
		kind := func(foreign, seat int, home bool) byte {
			if home {
				return cells[0][seat]
			}
			return cells[1+foreign][seat]
		}
		if provedBy(t, len(cells), kind, true) != want {
			t.Errorf("%s: want %v", tags, want)
		}
		if strings.Contains(tags, "p") && provedBy(t, len(cells), kind, false) {
			t.Errorf("%s: the entry relay passed plain tags off as current", tags)
		}
	}
}

func TestARollThatCannotBeAProofHasACellAskedAtOnce(t *testing.T) {
	r := settled(t, 4, quick)
	r.old = true
	for before := r.kept; r.kept == before; {
		r.run(10 * milli)
	}
	vouched := r.vouched
	r.run(2*quick + 50*milli)
	r.Expect(r.vouched > vouched && r.failures == 0, "it waits")
}

func TestAnEntryRelayCannotMakeTheLinkSeemShort(t *testing.T) {
	r := settled(t, 4, 300*milli)
	r.timeLink(-wire.LongestHeld)
	r.timeLink(0)
	r.Expect(r.set.Budget().TwoWays() && r.set.Budget().RetryTimeout() > 300*milli, "texts now take one way, or are retried after %v", r.set.Budget().RetryTimeout())
}
