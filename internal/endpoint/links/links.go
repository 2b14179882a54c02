// Package links keeps a device's links to relays. It dials them, ranks them, measures them and
// replaces those that fail.
package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Hooks connect a Set to the rest of the endpoint.
type Hooks struct {
	Ways Dialer // nil for only the direct one

	Card     func() *card.Card // this device's
	Named    func() time.Time  // when its nameplate was signed; may be nil
	Revoked  func() bool
	Metered  func() bool                           // its user pays for bytes; may be nil
	Greeting func(owner roster.Key) *wire.Greeting // for a home relay

	Opened   func(p *Path, first bool) // first if the device had no other path
	Ready    func(*Path)               // a relay that was catching up now serves
	Lost     func([]*Path)             // open paths have closed
	Demoted  func(*Path)               // the lead has lost its place
	Detoured func(cell string)         // a detour to the cell has opened
	Tended   func()                    // the dials that were due have been made
	Changed  func()                    // the device's status may have changed
}

// A Set has a path to each relay of the home cell, through a tunnel if need be. It also has guests,
// which are relays of other cells that a sweep has dialled.
type Set struct {
	env   *env.Env
	hooks Hooks

	byLink    map[host.Link]*Path
	seats     []*seat
	third     *seat // see third.go
	guests    []*Path
	ranked    ranking
	listening []*Path // closed, but for rosters

	budget      *budget.Budget
	gauge       *gauge
	turns       *turns
	crowd       *crowd
	detours     *detours
	preferences *preferences
	overload    *Overload

	last     lastLink // see start.go
	answered bool     // some dial of this run has connected

	source     source
	turnedAway turnedAway
	line       line
	knocker    knocker
	witnesses  witnesses
	newest     struct{ dialledAt, trip time.Duration } // of the dials that have connected
	signAt     time.Duration                           // when one last did, or a frame came

	lateAt          time.Duration // when a relay last spoke after its heartbeat was due
	rollFirst       bool          // see line.go
	proofAskedAt    time.Duration // for the last good proof, or when the device started
	replacedAt      time.Duration // when a silent path was last replaced
	suspiciousUntil time.Duration
	thinnestAt      time.Duration // see SpendAsThinnest
	backlog         bool          // see backlog.go

	afterPassing func()
	room         room

	tending    host.Alarm
	short      bool // fewer than two home relays are reached directly
	shortSince time.Duration
}

// New returns a Set that dials nobody until it is started.
func New(env *env.Env, hooks Hooks) *Set {
	if hooks.Ways == nil {
		hooks.Ways = directly{env.Host}
	}
	l := &Set{env: env, hooks: hooks, byLink: make(map[host.Link]*Path)}
	l.budget = budget.New(env.Now, func() { l.gauge.retime() })
	l.gauge = &gauge{env: env, budget: l.budget, ranked: &l.ranked}
	l.turns = &turns{env: env, budget: l.budget, ranked: &l.ranked, last: &l.last, claimed: l.claimHeededUntil}
	l.crowd = &crowd{env: env}
	l.detours = &detours{env: env, crowd: l.crowd, dial: l.dialDetour, dialGrace: l.DialGrace, close: l.Close, byCell: make(map[string]*detour)}
	l.preferences = &preferences{env: env, budget: l.budget, ranked: &l.ranked, crowd: l.crowd, metered: hooks.Metered}
	l.overload = &Overload{env: env, budget: l.budget}
	return l
}

// Budget is that of the link which all the paths share.
func (l *Set) Budget() *budget.Budget { return l.budget }

// Find returns the path that runs over a link, or nil.
func (l *Set) Find(link host.Link) *Path { return l.byLink[link] }

// Ranked lists the open paths, the best first. The caller must not change or keep the list.
func (l *Set) Ranked() []*Path { return l.ranked }

// Guests lists the paths to other cells, open or not. The caller must not change or keep the list.
func (l *Set) Guests() []*Path { return l.guests }

// Connected reports whether any path is open.
func (l *Set) Connected() bool { return l.ranked.connected() }

// Lead is the best path. The device must be connected.
func (l *Set) Lead() *Path { return l.ranked[0] }

// Nth counts round the open paths from the lead. The device must be connected.
func (l *Set) Nth(n int) *Path { return l.ranked[n%len(l.ranked)] }

// Revoked reports whether relays will refuse this device, so that a link can bring only a roster.
func (l *Set) Revoked() bool { return l.hooks.Revoked() }

// Short reports whether fewer than two home relays are reached directly or have promised a turn, and since when.
func (l *Set) Short() (short bool, since time.Duration) { return l.short, l.shortSince }

// HomeUntried reports whether the dial to some home relay has neither succeeded nor failed yet.
func (l *Set) HomeUntried() bool {
	return slices.ContainsFunc(l.seats, func(s *seat) bool { return !s.direct.isOpen() && s.direct.failures == 0 })
}

// Trying reports whether a home relay may yet speak: it has an open path, or the dials to the home cell are not over.
func (l *Set) Trying(relay roster.Key) bool {
	return l.HomeUntried() || slices.ContainsFunc(l.ranked, func(p *Path) bool { return p.relay.Key == relay })
}

// Unreachable reports whether the last dial to a home relay has failed, and no tunnel reaches it.
func (l *Set) Unreachable(relay roster.Key) bool {
	return slices.ContainsFunc(l.seats, func(s *seat) bool {
		return s.relay.Key == relay && s.direct.failures > 0 && s.direct.unreachable && !s.tunnel.isOpen()
	})
}

// HomeHolds reports whether a connected home relay holds at least that version of the roster.
func (l *Set) HomeHolds(version uint64) bool {
	return slices.ContainsFunc(l.ranked, func(p *Path) bool { return p.seat != nil && l.env.Keeper.PeerVersion(p.link) >= version })
}

// Opened takes a path whose handshake has finished.
func (l *Set) Opened(p *Path) {
	p.observeHandshake()
	l.leaveLineToOthers(min(p.queued, l.env.Now()-p.since))
	p.state, p.since, l.line.since = greeting, l.env.Now(), 0
	l.stopListening(func(old *Path) bool { return old.relay.Key == p.relay.Key })
	l.greet(p)
	hello := &wire.Hello{Card: l.hooks.Card().Bytes()}
	if l.hooks.Named != nil {
		hello.Named = l.hooks.Named()
	}
	if p.AtHome() {
		hello.Greeting, hello.ReadsShared = l.hooks.Greeting(p.relay.Key), true
		p.attempt().putOffUntil, p.attempt().unreachable = 0, false
		l.thirdAfterOpening(p)
	}
	p.link.Send(hello)
	p.awaitAnswer(p.slowAnswer())
	if p.detour != nil {
		return
	}
	// The link works, so the paths that are silent are dead.
	replaced := slices.DeleteFunc(slices.Clone(l.ranked), func(other *Path) bool { return !other.overdue || other.receivingUntil() > l.env.Now() })
	if p.AtHome() && p.direct() {
		replaced = append(replaced, p.seat.tunnel.path)
	}
	l.Close(replaced...)
	first := !l.Connected()
	l.ranked.enter(p)
	l.TellPreference()
	l.hooks.Opened(p, first)
	l.Tend()
}

// TakeWelcome takes a relay's answer to Hello.
func (l *Set) TakeWelcome(p *Path, f *wire.Welcome) {
	first := !p.Welcomed()
	if first {
		l.notePassed(p, p.since)
		p.observeWelcome()
		l.rememberLink()
	} else if p.checkedAt != 0 {
		l.notePassed(p, p.checkedAt)
		p.observeCheck()
		p.endSounding()
	}
	if f.Refused != wire.None {
		l.env.Log.Warn("a relay refused this device", "relay", p.relay.Name, "reason", f.Refused.String())
		p.refused = true
		l.Fail(p)
		return
	}
	becameReady, unchanged := f.Ready && !first && !p.Ready(), !first && f.Ready == p.Ready()
	p.state, p.showsSlots = catchingUp, f.ShowsSlots
	l.takeClock(p, f.Clock)
	if f.Ready {
		p.state = serving
	}
	if unchanged {
		return
	}
	if first && !slices.ContainsFunc(l.ranked, func(other *Path) bool { return other != p && other.Welcomed() }) {
		// A dial begun while the device had no link may be many seconds from its next try.
		l.redial(func(old *Path) bool {
			return old.state == dialling && p.since-old.since > 3*l.budget.RetryTimeout()+timers.FirstRedial
		})
	}
	l.crowd.count(l.ranked)
	defer l.Tend() // the next handshake may begin
	switch s := p.seat; {
	case p.detour != nil:
		l.hooks.Detoured(p.detour.cell)
		return
	case s == nil:
	case !p.Ready():
		l.ranked.demote(p)
	case s.leadWhenReady || !l.mailLead().Ready() && l.mailLead().Welcomed():
		s.leadWhenReady = false
		l.ranked.promote(p)
	case first && l.mailLead().owesAnswerFromBefore(p):
		// After a break one direction of a path can resume many seconds before the other.
		lead := l.mailLead()
		l.ranked.promote(p)
		defer l.hooks.Demoted(lead)
	}
	if becameReady {
		l.hooks.Ready(p)
	}
	l.TellPreference()
	l.hooks.Changed()
}

// Close ends all the paths before anything is sent on in their place.
func (l *Set) Close(doomed ...*Path) {
	doomed = slices.DeleteFunc(doomed, func(p *Path) bool { return p == nil || p.closed })
	for _, p := range doomed {
		p.closed = true
		if !slices.Contains(l.listening, p) {
			l.hangUp(p)
		}
		p.silence.Stop()
		p.overtaken.Stop()
		p.overrun.Stop()
		p.heartbeat.Stop()
		p.looking.Stop()
		l.turns.end(p)
		delete(l.byLink, p.link)
		if s := p.seat; s != nil && p == s.direct.path {
			s.direct.path = nil
		} else if s != nil {
			s.tunnel.path = nil
		} else if p.detour != nil {
			l.detours.closed(p.detour)
		}
	}
	l.guests = slices.DeleteFunc(l.guests, (*Path).Closed)
	l.ranked.dropClosed()
	l.turns.dropClosed()
	doomed = slices.DeleteFunc(doomed, func(p *Path) bool { return !p.Opened() })
	if len(doomed) == 0 {
		return
	}
	l.gauge.forgetPresumption()
	l.preferences.tellOfLoss()
	l.hooks.Lost(doomed)
	l.hooks.Changed()
}
