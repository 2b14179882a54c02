package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A long roster is one frame, which can take a thin link for a minute, and all else from its relay waits behind it.
// So while a relay that has claimed a roster keeps bytes coming, its path is alive. A device that has just come, and
// that no relay has told otherwise, dials nobody meanwhile.

type transfer struct {
	claimedAt    time.Duration
	from, looked int64 // the link's bytes, at the claim and at the last look
	flowedAt     time.Duration
	looking      host.Alarm
	askedOver    uint64 // the rank that the device held when it last took up an offer
	paidFor      uint64 // the rank that the device held when a roster was last paid for
}

// mostRosterBytes is more than a roster of 100 cells takes on a link.
const mostRosterBytes = 64 << 10

// HeardOfRoster follows a Version or a Roster, once the keeper has had it.
func (l *Set) HeardOfRoster(p *Path, frame wire.Frame) {
	l.AskTheTime()
	if _, brought := frame.(*wire.Roster); brought && p == l.source.path {
		l.source.spent, l.turns.heldUntil = true, 0 // if it is false, the next relay is needed
		l.tending.NoLater(l.env.Host, l.env.Now(), l.Tend)
	}
	if f, brought := frame.(*wire.Roster); brought && p.paidFor != l.env.Roster().Version {
		p.paidFor = l.env.Roster().Version
		p.meter()
		p.Allow(min(len(f.Data), mostRosterBytes))
	}
	if l.Ahead(p) && p.claimedAt == 0 {
		p.claimedAt, p.looked = l.env.Now(), p.link.BytesArrived()
		p.from = p.looked
		l.env.After(&p.looking, timers.TransferLook, p.lookAtTransfer)
	}
	l.takeOffers()
}

func (p *Path) lookAtTransfer() {
	l, now := p.set, p.set.env.Now()
	if !l.Ahead(p) {
		p.claimedAt, l.turns.heldUntil = 0, 0
		l.Tend()
		return
	}
	// One relay could fill the link with a frame that never ends. So a roster of unusual length needs its word to
	// be the only one, or to be borne out.
	alone := !slices.ContainsFunc(l.ranked, func(other *Path) bool { return other != p && other.Welcomed() })
	borneOut := slices.ContainsFunc(l.ranked, func(other *Path) bool { return other != p && l.Ahead(other) })
	if now > p.claimedAt+timers.LongestTransfer || p.looked-p.from > mostRosterBytes && !alone && !borneOut {
		return
	}
	l.env.After(&p.looking, timers.TransferLook, p.lookAtTransfer)
	arrived := p.link.BytesArrived()
	if arrived == p.looked {
		return
	}
	p.looked, p.flowedAt = arrived, now
	if spent := p == l.source.path && l.source.spent; !spent && !p.Welcomed() && !slices.ContainsFunc(l.ranked, func(other *Path) bool { return other.Welcomed() && !l.Ahead(other) }) {
		until := p.claimedAt + min(pace.Transfer(mostRosterBytes, l.budget.DownRate()), timers.LongestHoldUp)
		if p == l.source.path {
			until = max(until, l.SourceBorneOutUntil())
		}
		l.turns.holdUntil(min(until, p.receivingUntil()))
	}
}

// AwaitsRoster reports whether dials wait for a roster that is on its way.
func (l *Set) AwaitsRoster() bool { return l.env.Now() < l.turns.heldUntil }

// segmentTime is the longest that an honest transfer goes without a byte, unless a packet is lost.
func (p *Path) segmentTime() time.Duration {
	return timers.TransferLook + p.set.budget.RetryTimeout() + pace.Transfer(1500, p.set.budget.DownRate())
}

// receivingUntil is how long the path may be silent for a roster that is on its way, or zero. A thin link's
// buffer drops part of each flight, and TCP then waits for several timeouts.
func (p *Path) receivingUntil() time.Duration {
	if p.flowedAt == 0 || !p.set.Ahead(p) {
		return 0
	}
	return p.flowedAt + p.slowAnswer() + 2*p.segmentTime()
}

// AwaitedUntil is how long a roster that the relay has claimed may yet come, though a packet or two are lost.
func (p *Path) AwaitedUntil() time.Duration {
	return max(p.since, p.flowedAt) + p.segmentTime() + 2*p.set.budget.RetryTimeout() + p.set.budget.Queueing()
}
