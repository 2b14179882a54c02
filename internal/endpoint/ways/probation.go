package ways

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A deal that came in a message may be a thief's, whose gates hide the roster that ends his key. So it is on probation for a time,
// in which the device remembers the bridges that it had, and asks their gates for the roster.
type probation struct {
	since    time.Time  // of the latest change; zero unless there is a probation
	before   []string   // the bridges as it began, which no run of deals can push out
	fallback signedDeal // the deal that a stranger's replaced
}

func (p *probation) Code(c *wire.Coder) {
	c.Time(&p.since)
	wire.List(c, &p.before, deal.MaxBridges, func(url *string, c *wire.Coder) { c.String(url, deal.MaxBridgeBytes) })
	p.fallback.Code(c)
}

// lastTrusted is the latest deal that is no stranger's, if the device remembers one.
func (d *heldDeal) lastTrusted() *signedDeal {
	if !d.fallback.isNone() {
		return &d.fallback
	}
	return &d.signedDeal
}

// probationFor is what follows a deal that comes in a message.
func (s *Set) probationFor(next *signedDeal, byDealer bool) probation {
	held := &s.stored
	p := held.probation
	if byDealer {
		p.fallback = signedDeal{}
	} else if next.enroller != held.enroller {
		p.fallback = *held.lastTrusted()
	}
	if next.enroller == held.enroller && sameBridges(next.Bridges, held.Bridges) {
		return p
	}
	if len(p.before) == 0 {
		p.before = held.Bridges
	}
	p.since = s.wallTime()
	return p
}

// bridges lists the deal's. If it took all the device's bridges away, and its signer has since been dropped, those follow:
// a thief's gates need not lead to any true relay.
func (s *Set) bridges() []string {
	held := &s.stored
	if s.isListed(held.enroller) || len(common(held.before, held.Bridges)) > 0 {
		return held.Bridges
	}
	return slices.Concat(held.Bridges, held.before)
}

// fallBack takes up the deal that a stranger's replaced, once a roster has dropped him and kept the other. The mode stays,
// since the stranger could not change it.
func (s *Set) fallBack() {
	held, former := &s.stored, s.stored.fallback
	if !s.isListed(held.enroller) && s.isListed(former.enroller) && (len(former.Bridges) > 0 || !held.forbidsDirect()) {
		former.Only = held.Only
		held.signedDeal, held.fallback, held.unheeded = former, signedDeal{}, false
	} else if slices.Equal(s.bridges(), s.urlsOf(report.Bridge)) {
		return
	}
	s.keep(func() {})
}

// A lookout asks for the roster by the ways that a deal on probation has taken away.
type lookout struct {
	alarm  host.Alarm
	rounds int             // in this run
	ways   map[string]*way // by URL
}

func (s *Set) planLookout(after time.Duration) {
	if s.state != stopped && !s.stored.since.IsZero() {
		s.lookout.alarm.NoLater(s.Host, s.Now()+after, s.lookOut)
	}
}

func (s *Set) lookOut() {
	// A device that was switched off for the whole probation has yet to look.
	const leastRounds = 4
	if s.stored.since.IsZero() {
		return
	}
	s.lookout.rounds++
	if s.lookout.rounds > leastRounds && s.probationIsOver() && s.takeRoom() {
		s.stored.probation = probation{}
		s.keep(func() {})
		return
	}
	s.planLookout(timers.MirrorEvery)
	for _, url := range s.formerBridges() {
		if s.lookout.ways[url] == nil {
			s.lookout.ways[url] = &way{kind: report.Bridge, url: url}
		}
		s.fetchRoster(s.lookout.ways[url], url)
	}
	// A stranger's gate can forge the answer of a recovery address that is on plain HTTP.
	if !s.onlyIndirect() && s.last.kind == report.Bridge && !s.dealers.have(s.stored.enroller) {
		for _, url := range s.env.Keeper.Bundle().Head().Recovery {
			s.fetchRoster(s.direct, url)
		}
	}
}

// probationIsOver is soon true after a dealer's change of a bridge or two, so that a long block's retirements do not add up to all three.
func (s *Set) probationIsOver() bool {
	held, length := &s.stored, timers.Probation
	if held.fallback.isNone() && len(common(held.before, held.Bridges)) > 0 {
		length = timers.ShortProbation
	}
	carriesLinks := s.last.kind == report.Bridge && !slices.Contains(held.Bridges, s.last.url)
	return s.Clock().Wall.Sub(held.since) > length && !carriesLinks
}

// formerBridges lists those to ask now. One that was taken away may have been seized, so as few are called as can be: none
// while the device uses a way that it had before, and of a dealer's only those that he has left it, if there are any.
func (s *Set) formerBridges() (urls []string) {
	held := &s.stored
	doubts := func(former []string) bool {
		return s.state >= searching || s.last != s.direct && !slices.Contains(former, s.last.url)
	}
	if doubts(held.fallback.Bridges) {
		urls = held.fallback.Bridges
	}
	if !held.forbidsDirect() || !doubts(held.before) {
		return urls
	}
	left := common(held.before, held.lastTrusted().Bridges)
	if len(left) == 0 {
		left = held.before
	}
	return slices.Concat(urls, left)
}

// followProbation ends the polls that a change of deal has left over.
func (s *Set) followProbation() {
	for _, url := range slices.Sorted(maps.Keys(s.lookout.ways)) {
		if !slices.Contains(s.bridges(), url) {
			s.EndFetches(url)
		}
	}
	s.planLookout(timers.MirrorEvery)
}
