package fresh

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// lapsed returns a device whose proof has run out, and its latest request.
func lapsed(t *testing.T) (*rig, *wire.FreshnessRequest) {
	r := settled(t, 2, quick)
	r.proves = none
	r.run(minute)
	return r, &r.questions[len(r.questions)-1].FreshnessRequest
}

func TestAFalseProofCountsForNothing(t *testing.T) {
	r, request := lapsed(t)
	answer := r.proofsFor(request)
	answer.Vouches[0].Proof[0]++
	answer.Vouches[1].Proof[0]++
	r.TakeProofs(answer)
	r.Expect(!r.Vouched() && r.set.Suspicious(), "it was believed")
}

func TestAProofThatWasHeldBackPastItsLifeEndsNoSearch(t *testing.T) {
	r, request := lapsed(t)
	r.accepts = none
	r.run(46 * second)
	r.TakeProofs(r.proofsFor(request))
	r.Expect(r.failures > 0, "it was believed")
}

func TestTheSameVouchesAgainChangeNothing(t *testing.T) {
	r, request := lapsed(t)
	answer := r.proofsFor(request)
	r.TakeProofs(answer)
	vouched := r.vouched
	r.TakeProofs(answer)
	r.Expect(r.Vouched() && r.vouched == vouched, "they counted twice")
}

// expire turns some of an answer's vouches into proofs that the roster has expired.
func (r *rig) expire(request *wire.FreshnessRequest, seats ...int) *wire.FreshnessProofs {
	answer := r.proofsFor(request)
	for _, cell := range r.Roster().Cells {
		for _, seat := range seats {
			if cell.Name == request.Cell {
				answer.Vouches[seat].Proof = r.PairOf(cell.Relays[seat].Key).Expiry(request.Nonce, r.Roster().Version)
			}
		}
	}
	return answer
}

func TestADoubtAboutTheExpiryIsPutToTheHomeCellOnce(t *testing.T) {
	r, request := lapsed(t)
	requests := func() int { return len(sent[*wire.FreshnessRequest](r)) }
	before, answer := requests(), r.expire(request, 0, 1)
	third := answer.Vouches[2:]
	answer.Vouches = answer.Vouches[:2]
	r.TakeProofs(answer)
	r.Expect(requests() == before+1, "it was not")
	r.TakeProofs(&wire.FreshnessProofs{Request: answer.Request, Vouches: third})
	split := r.expire(&r.questions[len(r.questions)-1].FreshnessRequest, 0)
	split.Vouches = split.Vouches[:2]
	r.TakeProofs(split)
	r.Expect(requests() == before+1, "it was asked again")
}

func TestProofsOfAnOlderRosterRaiseNoDoubtAboutTheExpiry(t *testing.T) {
	r, request := lapsed(t)
	answer := r.proofsFor(request)
	r.Publish(nil)
	before := len(sent[*wire.FreshnessRequest](r))
	r.TakeProofs(answer)
	r.Expect(r.Vouched() && len(sent[*wire.FreshnessRequest](r)) == before, "the home cell was asked")
}

func TestADeviceThatIsPutOffIsInNoHurryForProofs(t *testing.T) {
	for name, c := range map[string]struct {
		proves func(roster.Key) bool
		quiet  time.Duration
	}{"the first is slow": {none, 2 * second}, "the second": {all, 8 * second}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, 5, quick)
			r.accepts, r.proves = none, c.proves
			r.Run(500 * milli)
			for _, l := range slices.Clone(r.Dials) {
				if l.PutOff != nil {
					l.PutOff(30 * second)
				} else {
					r.accepts = func(key roster.Key) bool { return key == l.Key }
				}
			}
			r.run(c.quiet)
			if n := len(sent[*wire.FreshnessRequest](r)); n != 1 {
				t.Errorf("it asked %d times in the rush", n)
			}
			r.run(20 * second)
			if len(sent[*wire.FreshnessRequest](r)) < 2 {
				t.Error("it never asked again")
			}
		})
	}
}
