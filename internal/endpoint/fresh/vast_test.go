package fresh

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestARollThatTakesAllItsTimeSetsOffNothingInAVastNetwork(t *testing.T) {
	r := settled(t, 100, quick)
	r.gathering = wholeRoll - 100*milli
	proofs := len(sent[*wire.FreshnessRequest](r))
	dials, datagrams := r.during(2 * minute)
	proofs = len(sent[*wire.FreshnessRequest](r)) - proofs
	r.Expect(dials+datagrams+proofs == 0, "%d dials, %d datagrams and %d requests for a proof", dials, datagrams, proofs)
}

func TestOnlyASecondLateRollHasAVastNetworksPathsTimedAgain(t *testing.T) {
	r := settled(t, 100, quick)
	r.trip = second
	checks := len(sent[*wire.Hello](r))
	r.run(30 * second)
	afterOne := len(sent[*wire.Hello](r)) - checks
	r.run(30 * second)
	afterTwo := len(sent[*wire.Hello](r)) - checks
	r.Expect(afterOne == 0 && afterTwo > 0, "%d checks after one, and %d after two", afterOne, afterTwo)
}

func TestASearchInAHurryWaitsForTheWholeRollOfAVastNetworkAndNoLonger(t *testing.T) {
	r := start(t, 100, quick)
	r.rolls = none
	r.run(second)
	r.Searched()
	_, early := r.during(wholeRoll - second)
	_, inTime := r.during(9 * second)
	r.Expect(early <= quickAsks && inTime >= 297, "%d datagrams left early, and %d in time", early, inTime)
}

// seemThin has all that goes by TCP take so long, as it does when relays lose packets, or lie.
func (r *rig) seemThin(d time.Duration) {
	for end := r.Now() + d; r.Now() < end; r.run(100 * milli) {
		r.set.Budget().SetRoundTrip(3 * second)
	}
}

// P3.
func TestSlowAnswersOnLinksNeitherHastenNorSlowAVastSweep(t *testing.T) {
	r, began := hidden(t, 100, quick)
	r.answers, r.accepts = none, only(r.home()...)
	heardAt, before := r.sweep.byKey[r.Foreign()[0].Relays[0].Key].clearAt, len(r.Datagrams)
	r.seemThin(heardAt + 35*second - r.Now())
	r.Expect(r.set.Budget().Thin() && len(r.Datagrams) == before, "%d datagrams left early", len(r.Datagrams)-before)
	r.seemThin(22 * second)
	for _, cell := range r.Foreign() {
		asks := r.asksOf(cell.Relays[0], began)
		r.Expect(len(asks) >= quickAsks-1, "a relay was asked only at %v", asks)
	}
}

func TestLateDatagramsStillSlowAVastSweep(t *testing.T) {
	r, _ := hidden(t, 100, quick)
	r.trip = thin
	r.seemThin(45 * second)
	before := len(r.Datagrams)
	r.seemThin(10 * second)
	r.Expect(len(r.Datagrams)-before < 60, "%d datagrams in 10 s", len(r.Datagrams)-before)
}
