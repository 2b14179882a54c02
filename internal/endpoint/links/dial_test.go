package links

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

// tunnelled leaves one home path, and returns the tunnel that is then opened through it.
func tunnelled(t *testing.T) (r *rig, carrier, tunnel *Path) {
	r, a, b, c := atHome(t)
	r.Fail(b)
	r.Fail(c)
	r.keep(5*second, a)
	return r, a, r.open(r.dialsTo(b.relay.Key, true)[0])
}

// P3.
func TestATunnelEndsWithItsCarriersSeat(t *testing.T) {
	r, carrier, tunnel := tunnelled(t)
	r.Burn(carrier.relay.Key)
	r.Expect(tunnel.closed, "it still writes through the burned relay")
}

func TestADirectPathReplacesATunnel(t *testing.T) {
	r, _, tunnel := tunnelled(t)
	r.open(linkOf(tunnel.seat.direct.path))
	r.Expect(tunnel.closed, "the relay has two paths")
}

func TestAGuestThatJoinsTheHomeCellIsDialledAsHome(t *testing.T) {
	r, _, _, _ := atHome(t)
	cell := *r.Foreign()[0]
	guest := r.guest(cell.Relays[0])
	r.Publish(func(next *roster.Roster) { next.Cells = []roster.Cell{cell} })
	r.Expect(guest.closed, "the relay would drop one of its two links")
}

func TestNoGuestIsDialledTwiceOrAfterItsBurn(t *testing.T) {
	r, _, _, _ := atHome(t)
	linked, burned := r.Foreign()[0].Relays[0], r.Foreign()[0].Relays[1]
	r.guest(linked)
	r.Burn(burned.Key)
	r.Expect(r.DialGuest(linked, 0, 0) == nil, "it dialled a relay twice")
	r.Expect(r.DialGuest(burned, 0, 0) == nil, "it dialled a burned relay")
}

func TestRedialsSlowDownByWhatALinkIsWorth(t *testing.T) {
	count := func(prepare func(r *rig, a, b *Path)) int {
		r, a, b, c := atHome(t)
		prepare(r, a, b)
		return r.refuse(c.relay.Key, 60*second, a, b)
	}
	usual := count(func(*rig, *Path, *Path) {})
	short := count(func(r *rig, _, b *Path) { r.Fail(b) })
	revoked := count(func(r *rig, _, b *Path) { r.revoked = true; r.Fail(b) })
	crowded := count(func(r *rig, a, b *Path) { r.crowded(a); r.Fail(b) })
	if short < usual*3/2 || revoked > usual || crowded > usual {
		t.Errorf("%d dials as a rule, %d when short of relays, %d when also revoked, and %d in a large cell", usual, short, revoked, crowded)
	}
}

func TestTheFirstLinkHasOldDialsMadeAgain(t *testing.T) {
	r := start(t)
	old := r.Dials[0]
	r.Run(20 * second)
	r.guest(r.Foreign()[0].Relays[0])
	r.Expect(old.Closed && len(r.dialsTo(old.Key, false)) == 2, "the dial waits for the kernel's next try")
}

func TestAThinLinkDialsOneHomeRelayAtATime(t *testing.T) {
	r, a, b, c := atHome(t)
	r.thin()
	r.keep(60*second, a, b, c)
	before := len(r.Dials)
	r.Close(a, b, c)
	r.Tend()
	r.Run(5 * second)
	r.Expect(len(r.Dials) == before+1, "%d dials", len(r.Dials)-before)
}

func TestATunnelWaitsForAQueueToDrain(t *testing.T) {
	r, a, b, c := atHome(t)
	r.keep(60*second, a, b, c)
	r.gauge.setRoundTrip(29 * second)
	r.Fail(b)
	r.Fail(c)
	tunnels := func() int { return len(r.dialsTo(b.relay.Key, true)) + len(r.dialsTo(c.relay.Key, true)) }
	r.keep(28*second, a)
	r.Expect(tunnels() == 0, "it added to the queue")
	r.keep(2*second, a)
	r.Expect(tunnels() > 0, "it forgot the tunnels")
}

func TestAThinLinksTurnEndsOnlyWithItsOwnHandshake(t *testing.T) {
	r, a, _, _ := atHome(t)
	r.thin()
	r.keep(20*second, r.ranked...)
	r.DialGuest(r.Foreign()[0].Relays[0], 0, 0)
	r.Run(2 * second)
	r.connect(r.last())
	wait := r.HandshakeWait()
	r.Close(a)
	r.Expect(r.HandshakeWait() == wait, "the end of another path ended the turn")
	r.Close(r.guests[0])
	r.Expect(r.HandshakeWait() < wait, "a handshake that had failed kept its turn")
}

func TestAConnectionDoesNotIdleUntilItsRelayDropsIt(t *testing.T) {
	r := start(t)
	r.Run(900 * milli)
	r.connect(r.Dials[0])
	r.connect(r.Dials[1])
	began := r.connect(r.Dials[2])
	r.Run(6 * second)
	r.Expect(r.Dials[2].Closed && !*began, "it kept the connection")
}

func TestARelayThatIsCatchingUpDoesNotLead(t *testing.T) {
	r := start(t)
	r.Run(50 * milli)
	r.greet(r.Dials[:3]...)
	a, b, c := r.ranked[0], r.ranked[1], r.ranked[2]
	r.welcome(a, false)
	r.Expect(r.Lead() == b, "it leads before one that has not answered")
	r.welcome(b, false)
	r.welcome(c, false)
	r.welcome(c, true)
	r.Expect(r.Lead() == c && len(r.readied) == 1, "the one relay that became ready is not used")
	changes := r.changes
	r.welcome(c, true)
	r.Expect(r.changes == changes, "the answer to a check was taken for news")
}

func TestAReplacementTakesItsShareOfLeads(t *testing.T) {
	r, _, _, _ := atHome(t)
	leads := 0
	for range 30 {
		r.Burn(r.ranked[2].relay.Key)
		for r.last().Closed || r.Find(r.last()).Opened() {
			r.keep(50*milli, r.ranked...)
		}
		r.Run(50 * milli)
		if fresh := r.open(r.last()); r.Lead() == fresh {
			leads++
		}
	}
	r.Expect(leads > 4 && leads < 17, "it took %d of 30", leads)
}

func TestAHomeRelayRanksBeforeTunnelsAndGuests(t *testing.T) {
	r, carrier, tunnel := tunnelled(t)
	guest := r.guest(r.Foreign()[0].Relays[0])
	r.Expect(r.Nth(1) == tunnel && r.Nth(2) == guest, "the guest went before the tunnel")
	for _, s := range r.seats {
		if s != carrier.seat && s != tunnel.seat {
			another := r.open(linkOf(s.tunnel.path))
			r.Expect(r.Nth(1) == tunnel && r.Nth(3) == another, "a new tunnel went first")
			r.Expect(r.open(linkOf(s.direct.path)) == r.Nth(1), "a direct path went behind them")
		}
	}
}

func TestDetoursAreFewAndTryBothKindsOfWay(t *testing.T) {
	r, a, b, c := atHome(t)
	cells := r.Foreign()
	r.Detour(r.Home())
	r.Expect(len(r.detours.paths) == 0 && r.detours.byCell[r.Home().Name].tries == 0, "a detour leads home")
	through := func() string {
		cell, _, _ := r.Roster().Find(r.last().Key)
		return r.Roster().Cells[cell].Name
	}
	r.Detour(cells[0])
	r.Expect(through() == cells[0].Name, "the first try is not to the cell itself")
	r.Close(r.detours.paths[0])
	r.Detour(cells[0])
	r.Expect(len(r.detours.paths) == 0, "it tried again at once")
	r.keep(15*second, a, b, c)
	r.Detour(cells[0])
	r.Expect(through() != cells[0].Name, "the second try is not through a third cell")
	for _, cell := range cells[1:] {
		r.Detour(cell)
	}
	r.Expect(len(r.detours.paths) == mostDetours, "%d detours", len(r.detours.paths))
}

func TestADetourNeverDisplacesAGuest(t *testing.T) {
	r, _, _, _ := atHome(t)
	for _, relay := range r.Foreign()[0].Relays {
		r.guest(relay)
	}
	r.Detour(r.Foreign()[0])
	r.Expect(len(r.detours.paths) == 0, "it dialled a relay twice")
}

func TestADetourLastsWhileItCarriesAnswers(t *testing.T) {
	r, a, b, c := atHome(t)
	cell := r.Foreign()[0]
	r.Detour(cell)
	r.Run(50 * milli)
	detour := r.open(r.last())
	r.Expect(r.Ways(cell.Name)[0] == detour, "mail does not take it")
	r.Answered(detour)
	r.keep(60*second, a, b, c)
	r.Expect(!detour.closed, "it was closed while it worked")
	r.Missed(detour)
	r.Expect(detour.closed, "it was kept after a miss")
}

func TestADeviceIsPatientOnlyWhileAnotherLinkWillDo(t *testing.T) {
	r := start(t)
	insisting, patient := r.Dials[0], r.Dials[1]
	r.Expect(insisting.PutOff == nil && patient.PutOff != nil, "it does not insist on just one dial")
	r.Run(50 * milli)
	patient.PutOff(20 * second)
	r.Run(second)
	r.Expect(len(r.dialsTo(patient.Key, false)) == 1, "it came back while the first dial had time")
	r.Run(4 * second)
	again := r.dialsTo(patient.Key, false)
	r.Expect(len(again) == 2 && again[1].PutOff == nil, "it did not insist when the first dial stayed unanswered")
	short, _ := r.Short()
	r.Expect(short, "it counts a promise though it has no link")
}

func TestARelayCannotPutADeviceOffForEver(t *testing.T) {
	r := start(t)
	r.Run(50 * milli)
	home, busy := r.open(r.Dials[0]), r.Dials[1].Key
	for range 1200 {
		r.NoteProof(r.Now())
		dials := r.dialsTo(busy, false)
		l := dials[len(dials)-1]
		if l.PutOff == nil {
			return
		}
		if !l.Closed {
			l.PutOff(10 * second)
		}
		r.keep(second, home)
	}
	t.Error("it is still patient")
}

func TestALargeCellTellsOfALossAtOnceIfNoRelayWouldPushItsMail(t *testing.T) {
	r, a, b, c := atHome(t)
	r.crowded(c)
	r.Close(a, b)
	told := envtest.Sent[*wire.Prefer](linkOf(c))
	r.Expect(told[len(told)-1].Rank == 0, "the last relay still stands by")
}

func TestAThinLinksTurnEndsWithTheWelcome(t *testing.T) {
	r, _, _, _ := atHome(t)
	r.thin()
	r.keep(20*second, r.ranked...)
	r.DialGuest(r.Foreign()[0].Relays[0], 0, 0)
	r.Run(2 * second)
	r.connect(r.last())
	r.keep(6*second, r.ranked...)
	r.Opened(r.guests[0])
	r.keep(5*second, r.ranked...)
	r.Expect(r.HandshakeWait() > 0, "the turn ended before the Welcome")
	r.welcome(r.guests[0], true)
	r.Expect(r.HandshakeWait() == 0, "the turn outlasts the Welcome")
}

func TestADialThatSatOutABreakHasTheOthersMadeAgain(t *testing.T) {
	r := start(t)
	r.Run(7 * second)
	r.connect(r.Dials[0])
	r.Expect(r.Dials[1].Closed && len(r.Dials) == 5, "the link is not timed afresh")
}

// P3.
func TestARushOfHandshakesDoesNotMakeItsOwnLinkSeemThin(t *testing.T) {
	r, _, _, _ := atHome(t)
	rate := r.budget.Rate()
	for _, relay := range r.Foreign()[0].Relays {
		r.DialGuest(relay, 0, 0)
	}
	r.Run(50 * milli)
	for _, p := range r.guests {
		r.connect(linkOf(p))
	}
	for _, finish := range []func(*Path){r.Opened, func(p *Path) { r.welcome(p, true) }} {
		r.Run(250 * milli)
		finish(r.guests[0])
		finish(r.guests[1])
	}
	r.Expect(r.budget.Rate() == rate, "the rate fell from %d to %d", rate, r.budget.Rate())
}

// P3. A link of 30 kbit/s that is given a little too much builds a queue too, and its last handshakes must not go at a thin link's pace.
func TestARushThatHasMadeAQueueIsJudgedByThePaceOfItsHandshakes(t *testing.T) {
	for gap, thin := range map[time.Duration]bool{300 * milli: false, second: true} {
		r, _, _, _ := atHome(t)
		for _, cell := range r.Foreign() {
			for _, relay := range cell.Relays {
				r.connect(linkOf(r.DialGuest(relay, 0, 0)))
			}
		}
		r.keep(second, r.ranked...)
		r.gauge.setRoundTrip(2 * second)
		r.budget.ObserveHandshake(2*second + 200*milli)
		guests := slices.Clone(r.guests)
		for i, p := range guests {
			if i >= len(guests)-4 {
				p.trip = 4 * second // its connection has met the queue
			}
			r.keep(gap, r.ranked...)
			r.Opened(p)
		}
		r.Expect(r.budget.Thin() == thin, "with a handshake every %v, the rate is %d", gap, r.budget.Rate())
	}
}
