package fresh

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

// loseSite silences the first relay of each other cell, and returns them.
func (r *rig) loseSite() (site []roster.Relay) {
	for _, cell := range r.Foreign() {
		site = append(site, cell.Relays[0])
	}
	lost := only(site...)
	left := func(key roster.Key) bool { return !lost(key) }
	r.absent, r.answers, r.accepts = lost, left, left
	return site
}

// P3.
func TestEachRelayOfALostSiteIsTriedInTimeAndInFewVolleys(t *testing.T) {
	r := settled(t, 100, quick)
	began, site := r.Now(), r.loseSite()
	r.run(45 * second)
	for _, relay := range site {
		r.Expect(len(r.asksOf(relay, began)) == quickAsks, "%s was asked at %v", relay.Name, r.asksOf(relay, began))
	}
	dials, moments := r.guestDials(began), make(map[time.Duration]bool)
	for _, dial := range dials {
		moments[dial.At] = true
	}
	r.Expect(len(dials) == len(site) && len(moments) < len(site)/4, "%d dials left at %d moments", len(dials), len(moments))
}

func TestASiteThatIsBackOnTheRollIsNotVisited(t *testing.T) {
	for extra := range 4 {
		r := settled(t, 20, quick)
		r.gathering = wire.RollWait
		r.loseSite()
		r.run(3*minute + time.Duration(extra)*timers.KeepAlive)
		for before := r.kept; r.kept == before; {
			r.run(10 * milli)
		}
		r.run(15 * second)
		r.absent, r.answers, r.accepts = none, all, all
		dials, datagrams := r.during(2 * minute)
		r.Expect(dials == 0 && datagrams == 0, "it got %d dials and %d datagrams", dials, datagrams)
	}
}

func TestARollThatADeadPathSwallowsCausesNoSweep(t *testing.T) {
	r := settled(t, 100, quick)
	dead := r.set.Nth(r.rounds + 1).Relay().Key
	r.rolls = func(through roster.Key) bool { return through != dead }
	r.trip = wire.RollWait // as a roll takes while some relays are silent
	_, datagrams := r.during(40 * second)
	r.Expect(datagrams == 0, "%d datagrams", datagrams)
}

func TestAFailedKeepAliveIsRepeatedThroughAnotherPathThoughTheRanksHaveChanged(t *testing.T) {
	r := settled(t, 4, quick)
	r.proves, r.rolls, r.rollFails = none, none, true
	var dead *links.Path
	r.hooks.KeepingAlive = func(p *links.Path) { dead = p }
	for dead == nil {
		r.run(10 * milli)
	}
	asked := len(envtest.Sent[*wire.FreshnessRequest](r.linkOf(dead)))
	r.rounds-- // so that its turn comes next
	for r.failures == 0 {
		r.run(10 * milli)
	}
	r.Expect(len(envtest.Sent[*wire.FreshnessRequest](r.linkOf(dead))) == asked, "it was asked again")
}
