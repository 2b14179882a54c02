package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/endpoint/ways"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
)

// Nobody tells a device that its link is back, and the kernel repeats its packets ever more rarely. So a device that
// hears no relay knocks: at an even pace it dials a home relay, and gives up before the kernel would repeat that packet.
// The first knock that connects becomes its seat's path. The other silent paths are kept until its handshake ends,
// since one that has survived the break is quicker still.
type knocker struct {
	stage  knockStage
	since  time.Duration // when the stage was last atRest
	alarm  host.Alarm
	knocks []*Path // that have yet to connect, and belong to no seat until then
	turn   int

	knockedAt, sparedUntil time.Duration // see Spare

	// The link as it was when a relay was last heard. A break spoils the budget's own estimates.
	trip, timeout time.Duration
	hasRoom       bool
}

type knockStage uint8

const (
	atRest   knockStage = iota
	doubting            // a path is late, and the others are being asked
	knocking
)

// noteLinkWorks follows any frame from a relay. One from a guest leaves the home paths as far from their next try as they were.
func (l *Set) noteLinkWorks(heard *Path) {
	k := &l.knocker
	l.signAt = l.env.Now()
	if heard.AtHome() && k.stage == knocking {
		l.env.Host.After(k.timeout, l.knockUnlessAnswered)
	}
	if heard.AtHome() || k.stage == doubting {
		l.stopKnocking()
	}
	k.trip, k.timeout = l.budget.RoundTrip(), l.budget.RetryTimeout()
	// One late answer can make a link seem thin, but a thin one would take longer than that over two packets.
	k.hasRoom = !l.budget.MeasuredThin() || k.trip < timers.KnockGap
}

// knockUnlessAnswered follows the first frame after a break. That shows only that the relay's kernel has tried again,
// and the device's own may not for many seconds.
func (l *Set) knockUnlessAnswered() {
	answered := func(p *Path) bool { return p.checkedAt == 0 || p.checkedAt > l.env.Now()-l.knocker.timeout }
	if l.knocker.stage == atRest && l.knocker.hasRoom && l.Connected() && !slices.ContainsFunc(l.ranked, answered) {
		l.knock()
	}
}

func (l *Set) stopKnocking() {
	k := &l.knocker
	for _, p := range k.knocks {
		p.closed = true
		p.link.Close()
	}
	k.stage, k.knocks = atRest, nil
	k.alarm.Stop()
}

// doubtLink asks every path for an answer, unless one speaks soon, and knocks if none does.
func (l *Set) doubtLink() {
	k := &l.knocker
	if k.stage != atRest || l.hooks.Revoked() || (!k.hasRoom && !l.Connected()) {
		return
	}
	k.stage, k.since = doubting, l.env.Now()
	if !k.hasRoom { // it sends nothing, but the ways must still learn of the silence
		l.env.After(&k.alarm, timers.ThinSilence, l.knock)
		return
	}
	l.env.After(&k.alarm, timers.QuietLink, func() {
		l.checkAll()
		l.env.After(&k.alarm, k.timeout+timers.QuietLink+l.budget.Queueing(), l.knock)
	})
}

func (l *Set) knock() {
	k, now := &l.knocker, l.env.Now()
	if now-k.since > timers.LongestKnocking {
		return
	}
	if k.stage != knocking {
		k.stage, k.knockedAt = knocking, 0
		defer l.hooks.Tended() // the search may have visits to bring forward
	}
	l.hooks.Ways.Review()
	var bridging time.Duration // knocks through a bridge each cost a handshake, so they must not overlap
	if l.hooks.Ways.Indirect() {
		bridging = (ways.AddedTrips + 2) * k.trip
	}
	l.env.After(&k.alarm, bridging+max(timers.KnockGap, k.trip/2, (now-k.since)/timers.KnockSlowing), l.knock)
	if !k.hasRoom || l.budget.Jammed() || l.homeIsDown() || slices.ContainsFunc(l.seats, l.inReach) {
		return
	}
	if waits := now < k.sparedUntil || l.spendsAsThinnest() && l.budget.FreeAt() > now; waits && now < k.knockedAt+timers.SparedKnockGap {
		return
	}
	k.knockedAt = now
	l.budget.Occupy(connectBytes)
	// A relay that was already out of reach would waste its knocks.
	likely := slices.DeleteFunc(slices.Clone(l.seats), func(s *seat) bool { return s.direct.failures > 0 && s.direct.failingSince < k.since })
	if len(likely) == 0 {
		likely = l.seats
	}
	k.turn++
	s := likely[k.turn%len(likely)]
	p := &Path{set: l, relay: s.relay, seat: s, since: now, patient: l.Connected()}
	route := l.routeFor(p, host.Route{})
	route.Connected = func(proceed func()) { l.knockConnected(p, proceed) }
	p.link = l.hooks.Ways.Knock(route)
	k.knocks = append(k.knocks, p)
	// The kernel repeats a dial's packet after whole seconds.
	limit := (max(k.trip, min(s.connectTime, timers.LongestTrip)) * 5 / 4).Truncate(time.Second) + 950*time.Millisecond
	l.env.After(&p.silence, limit+bridging, func() {
		p.closed, k.knocks = true, lists.Without(k.knocks, p)
		p.link.Close()
	})
}

// Doubted reports whether every path has been asked for an answer, and none has spoken since.
func (l *Set) Doubted() bool {
	k := &l.knocker
	return k.stage != atRest && k.hasRoom && l.env.Now() > k.since+timers.QuietLink && !slices.ContainsFunc(l.ranked, func(p *Path) bool { return p.checkedAt == 0 })
}

// Spare leaves a silent link to the search's datagrams until some time. They show its return as well as knocks and dials do.
func (l *Set) Spare(until time.Duration) { l.knocker.sparedUntil = until }

// EndSparing follows a relay's word, by datagram, that it has no newer roster.
func (l *Set) EndSparing() {
	if k := &l.knocker; l.env.Now() < k.sparedUntil {
		k.sparedUntil = 0
		if k.stage == knocking {
			l.knock()
		}
		l.tending.NoLater(l.env.Host, l.env.Now(), l.Tend)
	}
}

// inReach reports whether a home relay's packets get through. One that is busy, slow or banned gains nothing by more calls.
func (l *Set) inReach(s *seat) bool {
	now, p := l.env.Now(), s.direct.path
	if p == nil {
		return s.direct.putOffUntil != 0 || now < max(l.banEnd(s), l.RestUntil()) || (s.direct.failures > 1 && !s.direct.unreachable)
	}
	return p.receivingUntil() > now || (!p.Dialling() && !p.Welcomed() && now < l.lineEnds(p))
}

func (l *Set) knockConnected(p *Path, proceed func()) {
	if p.closed {
		return
	}
	p.silence.Stop()
	if slices.ContainsFunc(l.seats, l.inReach) {
		l.stopKnocking()
		return
	}
	l.knocker.knocks = lists.Without(l.knocker.knocks, p)
	l.stopKnocking()
	for _, silent := range l.ranked {
		// A guest that has only just opened may be sending a roster.
		silent.overdue = silent.overdue || l.env.Now() > silent.since+timers.SlowAnswer
	}
	l.Close(p.seat.direct.path)
	p.seat.direct.path, l.byLink[p.link] = p, p
	l.connected(p, proceed)
}
