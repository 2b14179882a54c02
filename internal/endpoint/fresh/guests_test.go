package fresh

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func TestAGuestGoesAsSoonAsItHasShownItsRoster(t *testing.T) {
	r := settled(t, 4, quick)
	missing := r.Foreign()[0].Relays[0]
	r.absent, r.answers = only(missing), none
	began := r.Now()
	r.run(45 * second)
	dials := r.guestDials(began)
	r.Expect(len(dials) == 1 && dials[0].Closed && len(dials[0].Sent) > 0, "of %d dials, none was made and ended", len(dials))
	r.run(3 * minute)
	r.Expect(len(r.guestDials(began)) >= 4, "it was not visited again")
}

func TestAGuestThatHungUpIsDialledAgain(t *testing.T) {
	r := settled(t, 4, quick)
	missing := r.Foreign()[0].Relays[0]
	r.absent, r.answers = only(missing), none
	began := r.Now()
	for len(r.set.Guests()) == 0 || !r.set.Guests()[0].Opened() {
		r.run(10 * milli)
	}
	r.set.Fail(r.set.Guests()[0])
	r.run(10 * second)
	r.Expect(r.sweep.byKey[missing.Key].falseClaims == 0, "that counted as a false claim")
	r.run(46 * second)
	r.Expect(len(r.guestDials(began)) == 2, "%d dials", len(r.guestDials(began)))
}

func TestTheGuestThatIsNeededStays(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"it brings the proofs":           func(r *rig) { r.proves = func(key roster.Key) bool { return !only(r.home()...)(key) } },
		"it is a way round a lone relay": func(r *rig) { r.accepts = func(key roster.Key) bool { return !only(r.home()[:2]...)(key) } },
	} {
		t.Run(name, func(t *testing.T) {
			r := settled(t, 4, quick)
			fault(r)
			r.run(50 * second)
			guest := slices.IndexFunc(r.set.Guests(), (*links.Path).Welcomed)
			if guest < 0 {
				t.Fatal("it has no guest")
			}
			kept := r.set.Guests()[guest]
			r.run(20 * second)
			r.Expect(!kept.Closed(), "it was closed")
		})
	}
}

func TestTheSearchForAWayInSlowsDownOnceItHasTriedEveryRelay(t *testing.T) {
	for name, c := range map[string]struct {
		fault       func(*rig)
		least, most int
	}{
		"no relay gives a proof":         {func(r *rig) { r.proves = none }, 10, 14},
		"a newer roster is kept from it": {func(r *rig) { r.ahead = 1 }, 0, 1},
		"only a spare relay is missing":  {func(r *rig) { r.accepts = only(r.home()[0]) }, 2, 3},
		"it is revoked":                  {func(r *rig) { r.proves, r.revoked = none, true }, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := settled(t, 2, quick)
			c.fault(r)
			r.run(3 * minute)
			dials, _ := r.during(10 * minute)
			r.Expect(dials >= c.least && dials <= c.most, "%d dials in ten minutes", dials)
		})
	}
}

func TestARelayThatAnswersDatagramsIsTheFirstWayInToBeTried(t *testing.T) {
	r := settled(t, 20, quick)
	way := r.Foreign()[9].Relays[1]
	r.rolls, r.answers, r.accepts = none, only(way), only(way)
	r.sweep.byKey[way.Key].lot = ^uint32(0)
	r.sweep.byKey[way.Key].dialledAt = r.Now()
	r.sweep.byKey[way.Key].answered = true
	for _, t := range r.sweep.targets {
		t.dialledAt = max(t.dialledAt, r.Now()-10*second)
	}
	began := r.Now()
	r.run(44 * second) // its datagram is the last of a pass at the thinnest link's pace
	dials := r.guestDials(began)
	r.Expect(len(dials) > 0 && dials[0].Key == way.Key, "another came first")
}

func TestAThinLinkDialsOneGuestAtATimeAndBriefly(t *testing.T) {
	r := settled(t, 20, thin)
	r.accepts, r.answers = none, none
	began := r.Now()
	for range 600 {
		r.run(second / 4)
		dialling := slices.DeleteFunc(r.guestDials(began), func(l *envtest.Link) bool { return l.Closed })
		r.Expect(len(dialling) <= 2, "%d at once", len(dialling))
	}
	dials := r.guestDials(began)
	r.Expect(len(dials) > 10, "it hardly dials")
	for i := 1; i < len(dials); i++ {
		r.Expect(dials[i].At-dials[i-1].At >= 3*second, "two dials came %v apart", dials[i].At-dials[i-1].At)
	}
}

func TestANewRosterIsFollowedAtOnceByAProofIfTheLastFailed(t *testing.T) {
	r := settled(t, 4, quick)
	r.ahead = 1
	r.run(2 * minute)
	r.ahead = 0
	r.Publish(nil)
	r.run(second / 2)
	r.Expect(r.Vouched(), "it waits for its next keep-alive")
	r.Expect(r.sweep.version == r.Roster().Version, "the sweep follows the old roster")
}

func TestADeviceWithoutProofsAsksSparingly(t *testing.T) {
	for trip, most := range map[time.Duration]int{quick: 80, thin: 62} {
		r := settled(t, 4, trip)
		r.proves, r.accepts = none, only(r.home()...)
		before, keepAlives := len(sent[*wire.FreshnessRequest](r)), r.kept
		r.run(5 * minute)
		requests := len(sent[*wire.FreshnessRequest](r)) - before
		r.Expect(requests <= most && len(r.questions) <= openQuestions && len(r.roll.calls) <= openCalls, "%d requests, of which %d are kept", requests, len(r.questions))
		r.Expect(r.kept-keepAlives >= 7, "%d keep-alives for its neighbours", r.kept-keepAlives)
	}
}

func TestADeviceWithoutProofsSoonTriesEachRelayAndBlamesNone(t *testing.T) {
	r := settled(t, 4, quick)
	r.proves = none
	dials, _ := r.during(75 * second)
	r.Expect(dials >= 9, "%d dials", dials)
	r.Expect(!slices.ContainsFunc(r.sweep.targets, func(t *target) bool { return t.falseClaims > 0 }), "a guest was taken for a liar")
}

func TestADeviceWhoseHomeRefusesItAsksTheMirrorAtOnce(t *testing.T) {
	r := start(t, 4, quick)
	for i := range 3 {
		r.set.Fail(r.set.Find(r.Dials[i]))
	}
	r.Run(second)
	r.Expect(len(r.Polls) == 1, "%d polls", len(r.Polls))
}

func TestARosterFromHomeIsNotPackedForTheOtherHomeRelaysAtOnce(t *testing.T) {
	r := settled(t, 4, quick)
	behind := r.linkOf(r.set.Nth(1))
	r.Keeper.Handle(behind, trust.VersionOf(r.Keeper.Bundle()))
	r.Keeper.Handle(r.linkOf(r.set.Lead()), &wire.Version{Version: r.Roster().Version + 1})
	r.Publish(nil)
	r.run(3 * second)
	r.Expect(len(envtest.Sent[*wire.Roster](behind)) == 0, "it was")
	r.run(15 * second)
	r.Expect(len(envtest.Sent[*wire.Roster](behind)) == 1, "the relay that stayed behind was not sent it")
}

// Overloaded relays let a device in, and are too slow with its proofs.
func TestADeviceThatGuestsDoNotHelpSoonMakesFewHandshakes(t *testing.T) {
	r := settled(t, 20, quick)
	r.proves = none
	first, _ := r.during(2 * minute)
	then, _ := r.during(2 * minute)
	r.Expect(first <= 2*usualInVain && then <= 3, "it made %d dials, and then %d", first, then)
}
