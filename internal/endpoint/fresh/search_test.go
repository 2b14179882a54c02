package fresh

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// woken returns a device that has just started beside a prompt mirror, and whose mail waits for the search.
func woken(t *testing.T) *rig {
	r := start(t, 4, quick)
	r.Mirror = func(done func([]byte, error)) { r.Host.After(r.trip, func() { done(nil, nil) }) }
	r.Expect(!r.Searched(), "it has searched before it has a link")
	return r
}

func (r *rig) kill(relays ...roster.Relay) {
	alive := func(key roster.Key) bool { return !only(relays...)(key) }
	r.absent, r.answers, r.accepts = only(relays...), alive, alive
}

func (r *rig) phase() phase { return r.search.phase }

// changes lists the values that something takes while time passes.
func changes[T comparable](r *rig, d time.Duration, value func() T) (seen []T) {
	for end := r.Now() + d; r.Now() < end; r.run(10 * milli) {
		seen = append(seen, value())
	}
	return slices.Compact(seen)
}

// until returns how long the search takes to reach a phase.
func (r *rig) until(wanted phase) time.Duration {
	began := r.Now()
	for r.phase() != wanted && r.Now() < began+5*minute {
		r.run(10 * milli)
	}
	r.Expect(r.phase() == wanted, "it never came to phase %v", wanted)
	return r.Now() - began
}

func TestOneTryIsEnoughIfEverybodyAnswers(t *testing.T) {
	r := woken(t)
	seen := changes(r, second, r.phase)
	r.Expect(slices.Equal(seen, []phase{awaitingLink, firstTry, routine}) && r.Searched(), "it went through %v", seen)
	r.Expect(len(r.Datagrams) == 0 && len(r.Dials) == 3, "it visited a relay")
}

func TestTheSilentAreTriedTwiceAroundAProof(t *testing.T) {
	for name, c := range map[string]struct {
		silence func(*rig)
		owed    time.Duration
	}{
		"a relay":  {func(r *rig) { r.kill(r.Foreign()[0].Relays[0]) }, 13 * second},
		"a mirror": {func(r *rig) { r.Mirror = nil }, 40 * second},
	} {
		r := woken(t)
		c.silence(r)
		seen := changes(r, c.owed, r.phase)
		r.Expect(slices.Equal(seen, []phase{awaitingLink, firstTry, checkingLink, secondTry}), "beside %s it went through %v", name, seen)
		took := r.until(routine)
		r.Expect(took < 2*second && r.Searched(), "beside %s it took %v more", name, took)
	}
}

func TestNoSecondTryIsMadeWithoutANewProof(t *testing.T) {
	r := woken(t)
	r.kill(r.Foreign()[0].Relays[0])
	r.run(second)
	r.proves = none
	r.run(30 * second)
	r.Expect(r.phase() == checkingLink && !r.Searched(), "it is in phase %v", r.phase())
}

func TestABreakVoidsTheTriesThatAreUnderWay(t *testing.T) {
	for name, interrupt := range map[string]func(*rig){
		"a change of network": func(r *rig) { r.RestartPass() },
		"a roster with a new silent relay": func(r *rig) {
			r.run(second)
			r.Burn(r.Foreign()[0].Relays[0].Key)
			r.kill(r.Foreign()[0].Relays[0])
		},
		"a sleep":    func(r *rig) { r.search.stepAt -= 5 * second },
		"lost links": func(r *rig) { r.set.ReconnectHome() },
	} {
		r := woken(t)
		r.kill(r.Foreign()[0].Relays[0])
		r.until(secondTry)
		interrupt(r)
		r.ConsiderSweep()
		took := r.until(routine)
		r.Expect(took > 13*second, "after %s it took only %v", name, took)
	}
}

func TestRostersInARowGiveADeadRelayItsTimeOnce(t *testing.T) {
	r := woken(t)
	r.kill(r.Foreign()[0].Relays[0])
	for range 4 {
		r.run(3 * second)
		r.Burn(r.Foreign()[1].Relays[0].Key)
	}
	r.Expect(!r.Searched(), "it has not given the dead relay 13 s")
	r.run(3 * second)
	r.Expect(r.Searched(), "it is in phase %v", r.phase())
}

func TestAnUnbrokenMinuteStandsInForACompleteSearch(t *testing.T) {
	r := settled(t, 4, quick)
	r.Expect(r.Searched() && r.phase() == routine, "it searches though it has run for minutes")
	r.RestartPass()
	r.run(5 * second)
	r.Expect(r.phase() == routine, "it hurries though nothing waits")
	r.Expect(!r.Searched(), "its visits on the last network count")
}

func TestARunThatHasNotDialledAnAbsentRelayLeavesItsSearchUnfinished(t *testing.T) {
	r := start(t, 4, quick)
	r.kill(r.Foreign()[0].Relays[0])
	r.run(28 * second)
	r.Expect(r.Keeper.SearchUnfinished(), "the next run would begin afresh")
	r.run(20 * second)
	r.Expect(!r.Keeper.SearchUnfinished(), "the next run would hurry")
}

func TestASearchInAHurryAsksTheAbsentAsSoonAsTheRollIsAnswered(t *testing.T) {
	r := woken(t)
	r.absent = only(r.Foreign()[0].Relays[0])
	took := r.until(routine)
	r.Expect(took < 8*quick, "it took %v", took)
}

func TestACommandsSearchCountsThoughARosterHasMadeItLate(t *testing.T) {
	r := woken(t)
	r.search.brief = true
	r.run(58 * second)
	r.Publish(nil)
	r.run(2 * second)
	r.Expect(r.Searched(), "it has called the roll %d times, and goes on", len(sent[*wire.RollRequest](r)))
}
