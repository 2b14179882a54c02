package fresh

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

// hidden returns a device whose home relays have just begun to keep the roll from it, and the time.
func hidden(t *testing.T, cells int, trip time.Duration) (*rig, time.Duration) {
	r := settled(t, cells, trip)
	r.rolls = none
	return r, r.Now()
}

// asksOf lists when a relay was sent a datagram, since some time.
func (r *rig) asksOf(relay roster.Relay, since time.Duration) (times []time.Duration) {
	for _, d := range r.Datagrams {
		if d.At >= since && d.Address == relay.Addresses[0] {
			times = append(times, d.At-since)
		}
	}
	return times
}

// P3.
func TestEveryRelayIsAskedInTimeAndNoSoonerThanNeedBe(t *testing.T) {
	for trip, earliest := range map[time.Duration]time.Duration{quick: 35 * second, thin: 20 * second} {
		r, began := hidden(t, 20, trip)
		_, early := r.during(earliest)
		_, all := r.during(began + map[time.Duration]time.Duration{quick: 43 * second, thin: 35 * second}[trip] - r.Now())
		r.Expect(early == 0 && all == 57, "with a trip of %v, %d were asked early and %d in time", trip, early, all)
	}
}

func TestAThinLinkWithFewRelaysToAskWaitsLongerForTheRoll(t *testing.T) {
	r, _ := hidden(t, 4, thin)
	_, early := r.during(29 * second)
	r.Expect(early == 0, "%d were asked", early)
}

func TestDevicesAskInOrdersOfTheirOwn(t *testing.T) {
	r, _ := hidden(t, 20, quick)
	r.run(43 * second)
	asked := r.Datagrams[len(r.Datagrams)-57:]
	first := slices.MinFunc(slices.DeleteFunc(slices.Clone(r.sweep.targets), func(t *target) bool { return t.home }), func(a, b *target) int { return int(a.lot) - int(b.lot) })
	r.Expect(asked[0].Address == first.relay.Addresses[0], "it began with %s", asked[0].Address)
}

func TestALostDatagramIsSoonRepeatedUnlessItMayBeInAQueue(t *testing.T) {
	for _, queued := range []bool{false, true} {
		r, began := hidden(t, 4, thin)
		lost := r.Foreign()[0].Relays[0]
		r.answers = func(key roster.Key) bool { return key != lost.Key }
		r.accepts = only(r.home()...)
		for len(r.asksOf(lost, began)) == 0 {
			r.run(10 * milli)
		}
		if queued {
			r.answers = none
			r.run(2100 * milli)
			r.set.ObserveDatagram(25 * second)
		}
		r.run(15 * second)
		asks := len(r.asksOf(lost, began))
		r.Expect(asks == map[bool]int{false: quickAsks, true: 1}[queued], "with a queue %v, it asked %d times", queued, asks)
	}
}

func TestTheQuickestDatagramOfAWhileTimesTheLink(t *testing.T) {
	r := settled(t, 4, thin)
	r.sweep.timed(r.home()[0], 2*second)
	r.sweep.timed(r.home()[0], 20*second)
	r.Expect(!r.set.Queued(), "one slow relay was believed")
	r.run(12 * second)
	r.sweep.timed(r.home()[0], 20*second)
	r.Expect(r.set.Queued(), "an old answer was believed")
	r.sweep.timed(r.home()[0], 4*second)
	r.run(5 * second)
	r.Expect(!r.set.Queued(), "a quicker answer was ignored")
}

func TestWithOneCellTheLinksThemselvesVouch(t *testing.T) {
	r := settled(t, 1, quick)
	_, datagrams := r.during(5 * minute)
	r.Expect(datagrams == 0 && len(sent[*wire.RollRequest](r)) == 0, "%d datagrams", datagrams)
}

func TestARelayThatIsSilentIsDialledBeforeThoseThatLie(t *testing.T) {
	r, began := hidden(t, 20, quick)
	silent := r.Foreign()[7].Relays[0]
	r.sweep.byKey[silent.Key].lot = ^uint32(0)
	r.answers, r.claims = func(key roster.Key) bool { return key != silent.Key }, make([]byte, 100)
	r.run(35 * second)
	r.sweep.dialledAt = began + 46*second // by then the silent one has had its repeats
	r.run(12 * second)
	r.Expect(r.guestDials(began)[0].Key == silent.Key, "a liar came first")
}

func TestARevokedDeviceSeldomDialsASilentRelay(t *testing.T) {
	r, _ := hidden(t, 2, quick)
	r.revoked, r.answers, r.accepts = true, none, only(r.home()...)
	r.run(2 * minute)
	dials, _ := r.during(10 * minute)
	r.Expect(dials <= 3, "%d dials", dials)
}

func TestEachDialOutlastsLostPacketsAndTheLaterOnesYield(t *testing.T) {
	r, began := hidden(t, 2, quick)
	r.answers, r.accepts = none, only(r.home()...)
	for _, t := range r.sweep.targets {
		t.lot = 1
	}
	lasts := func() (first *envtest.Link, life time.Duration) {
		since := r.Now()
		for len(r.guestDials(since)) == 0 {
			r.run(10 * milli)
		}
		first = r.guestDials(since)[0]
		for !first.Closed {
			r.run(10 * milli)
		}
		return first, r.Now() - first.At
	}
	dial, life := lasts()
	r.Expect(life > 4*second && life < 5*second && dial.Yield == 0, "the first lasted %v", life)
	r.run(began + 50*second - r.Now())
	dial, life = lasts()
	r.Expect(life > 4*second && life < 5*second && dial.Yield > 0, "the second lasted %v", life)
}

func TestADialForAWayInIsLeftTimeForASlowProxy(t *testing.T) {
	r := settled(t, 4, quick)
	r.proves, r.accepts, r.proxied = none, only(r.home()...), true
	began := r.Now()
	for len(r.guestDials(began)) == 0 {
		r.run(10 * milli)
	}
	r.run(5 * second)
	r.Expect(!r.guestDials(began)[0].Closed, "it was given up")
}

func TestDialsWaitWhileASlowLinkFetchesClaims(t *testing.T) {
	r, began := hidden(t, 20, 400*milli)
	r.claims = make([]byte, 900)
	for len(r.asksOf(r.Foreign()[0].Relays[0], began)) == 0 {
		r.run(10 * milli)
	}
	for r.sweep.probes.Busy() {
		before := len(r.guestDials(began))
		r.run(10 * milli)
		r.Expect(!r.sweep.probes.Busy() || len(r.guestDials(began)) == before, "a dial competes with them")
	}
}

func TestAThinLinkIsTakenForTheThinnestWhileItAsks(t *testing.T) {
	r := settled(t, 4, thin)
	r.set.Budget().ObserveHandshake(3 * second)
	r.Expect(r.set.Budget().Rate() > 500 && r.sweep.askGap() > 200*milli, "a datagram every %v", r.sweep.askGap())
}

// P3.
func TestALinkThatWasNeverMeasuredIsNotTakenForTheThinnest(t *testing.T) {
	r := start(t, 20, quick)
	r.accepts, r.answers = none, none
	r.run(52 * second)
	r.Expect(!slices.ContainsFunc(r.sweep.targets, func(t *target) bool { return !t.home && t.dialledAt == 0 }), "some relays were not dialled")
}

// P3, where only TCP passes.
func TestOnALinkThatIsNotThinDialsKeepUpWithTheDatagrams(t *testing.T) {
	r, _ := hidden(t, 20, quick)
	r.answers, r.accepts = none, only(r.home()...)
	dials, _ := r.during(44 * second)
	r.Expect(dials == 57, "%d dials", dials)
}

// A relay that sheds datagrams would otherwise be sent a handshake for each.
func TestLostDatagramsCauseNoDialWhileOtherRelaysAnswer(t *testing.T) {
	for lost, want := range map[int]int{quickAsks - 1: 0, quickAsks: 1} {
		r, began := hidden(t, 4, quick)
		busy := r.Foreign()[0].Relays[0]
		r.answers = func(key roster.Key) bool { return key != busy.Key || len(r.asksOf(busy, began)) > lost }
		dials, _ := r.during(46 * second)
		r.Expect(dials == want, "%d lost datagrams caused %d dials", lost, dials)
	}
}

func TestTheFirstPassAfterAStartIsSpread(t *testing.T) {
	r := start(t, 20, quick)
	r.rolls = none
	r.run(20 * second)
	pass := r.Datagrams[1:] // after the scout
	asked, took := len(pass), pass[len(pass)-1].At-pass[0].At
	r.Expect(asked == 57 && took > 4*second, "it asked %d relays within %v", asked, took)
}

func TestARelayGoesThroughItsStatesUntilItSpeaks(t *testing.T) {
	r := settled(t, 4, quick)
	dead := r.sweep.byKey[r.Foreign()[0].Relays[0].Key]
	r.kill(*dead.relay)
	state := func() targetState { return dead.state }
	seen := changes(r, 3*minute, state)
	r.Expect(slices.Equal(seen, []targetState{unvisited, asked, dialling, silent}), "a dead one went through %v", seen)
	r.absent = none
	seen = changes(r, minute, state)
	r.Expect(slices.Equal(seen, []targetState{silent, unvisited}), "one that came back went through %v", seen)
}

// P3.
func TestEachOf300RelaysIsAskedFourTimesWithinTheMinute(t *testing.T) {
	r, began := hidden(t, 100, quick)
	r.answers, r.accepts = none, only(r.home()...)
	heardAt := r.sweep.byKey[r.Foreign()[0].Relays[0].Key].clearAt
	r.run(heardAt + 57*second - r.Now())
	for _, cell := range r.Foreign() {
		asks := r.asksOf(cell.Relays[0], began)
		r.Expect(len(asks) >= quickAsks, "a relay was asked only at %v", asks)
	}
}
