package links

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/roster"
)

// Copies of a long roster would share a thin link, and drop each other's packets. So home relays only offer one, and the device asks
// one of them, its source. That may lie, so the next is asked once it falls behind. A guest is dialled because the home relays have
// failed, and sends what it has at once.
type source struct {
	path    *Path // nil if nobody has been asked
	askedAt time.Duration
	from    int64 // the link's bytes then
	claims  bool  // it has claimed a newer roster, which one that was asked in advance may yet deny
	spent   bool  // it has sent a roster, which did not serve if it is still the source

	// Each relay has one turn while the device holds one rank, whatever it goes on to claim.
	over    uint64
	tried   []roster.Key
	beganAt time.Duration // the first of those turns

	looking host.Alarm
}

// greet starts the exchange of versions on a path that has just opened. A device's only path is asked in advance, which saves a round trip.
func (l *Set) greet(p *Path) {
	if !p.AtHome() {
		l.env.Keeper.Greet(p.link)
		return
	}
	first := !l.Connected()
	l.env.Keeper.GreetPatiently(p.link, first)
	if first {
		l.source.path = nil
		l.makeSource(p)
	}
}

func (l *Set) makeSource(p *Path) {
	s, now := &l.source, l.env.Now()
	if s.path == nil {
		s.over, s.tried, s.beganAt = l.env.Keeper.NewestRank(), nil, now
	}
	s.path, s.askedAt, s.from, s.claims, s.spent = p, now, p.link.BytesArrived(), l.Ahead(p), false
	s.tried = append(s.tried, p.relay.Key)
}

// reviewSource forgets one whose roster has come, or that had none.
func (l *Set) reviewSource() {
	s, keeper := &l.source, l.env.Keeper
	if s.path == nil {
		return
	}
	s.claims = s.claims || l.Ahead(s.path)
	if s.over != keeper.NewestRank() || !s.claims && (s.path.closed || keeper.PeerVersion(s.path.link) != 0) {
		s.path = nil
	}
}

// takeOffers asks whoever is due to be asked. It is called whenever a relay speaks of rosters, and again while an offer waits.
func (l *Set) takeOffers() {
	l.reviewSource()
	keeper := l.env.Keeper
	var waiting []*Path
	for _, p := range l.ranked {
		if keeper.OfferOn(p.link) > 0 && p.askedOver != keeper.NewestRank() {
			waiting = append(waiting, p)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Path) int { return cmp.Compare(a.claimedAt, b.claimedAt) })
	for _, p := range waiting {
		if l.env.Now() < l.sourceUntil() {
			l.env.After(&l.source.looking, timers.TransferLook, l.takeOffers)
			return
		}
		if l.source.path == nil || !slices.Contains(l.source.tried, p.relay.Key) {
			l.makeSource(p)
		}
		p.askedOver = keeper.NewestRank()
		keeper.Ask(p.link)
	}
}

// sourceUntil is how long the source has the link to itself, as things stand. It earns that time by its bytes, at the pace that brings
// the roster in timers.LongestSource. So the end of a transfer can sit out one of TCP's timeouts, which on a thin link take ten seconds.
func (l *Set) sourceUntil() time.Duration {
	const slack = 2 << 10 // for TLS, and the frames before the roster
	s, size := &l.source, l.offeredBytes()
	p := s.path
	switch {
	case p == nil || p.closed || s.spent || s.over != l.env.Keeper.NewestRank():
		return 0
	case !s.claims: // it has yet to say what it holds
		return s.askedAt + p.segmentTime()
	case size == 0: // nobody waits to be asked
		return s.askedAt + timers.LongestHoldUp
	}
	brought := int(p.link.BytesArrived() - s.from)
	if brought > size+size/8+slack {
		return 0
	}
	whole := min(4*pace.Transfer(size, l.budget.DownRate()), timers.LongestSource)
	earned := 2*p.segmentTime() + whole*time.Duration(brought)/time.Duration(size)
	return min(s.askedAt+min(earned, timers.LongestSource), s.beganAt+timers.AllSources)
}

// offeredBytes is the least that any relay has offered, or zero. So a liar can shorten a source's time, and cannot add to it beside an honest relay.
func (l *Set) offeredBytes() (least int) {
	for _, p := range l.ranked {
		if size := min(l.env.Keeper.OfferOn(p.link), mostRosterBytes); size > 0 && (least == 0 || size < least) {
			least = size
		}
	}
	return least
}

// claimHeededUntil reports whether a home relay has claimed a roster that is not yet held, and how long the first such claim keeps handshakes back.
func (l *Set) claimHeededUntil() (until time.Duration, claimed bool) {
	until = l.env.Now() + timers.LongestHoldUp
	for _, p := range l.ranked {
		if p.AtHome() && l.Ahead(p) && p.claimedAt != 0 {
			until = min(until, p.claimedAt+timers.LongestHoldUp)
		}
	}
	return max(until, l.sourceUntil()), l.HomeHolds(l.env.Keeper.Bundle().Rank() + 1)
}

// RosterComingUntil is how long a source that has claimed a roster has the link to itself, or zero.
func (l *Set) RosterComingUntil() time.Duration {
	if !l.source.claims {
		return 0
	}
	return l.sourceUntil()
}

// SourceBorneOutUntil is the same if another relay claims a roster too, and otherwise zero.
func (l *Set) SourceBorneOutUntil() time.Duration {
	if slices.ContainsFunc(l.ranked, func(p *Path) bool { return p != l.source.path && l.Ahead(p) }) {
		return l.RosterComingUntil()
	}
	return 0
}

// behindSourceUntil is how long another path's answer may wait behind the source's roster. That path is needed if the roster is false.
func (l *Set) behindSourceUntil(p *Path) time.Duration {
	s := &l.source
	if s.path == nil || s.path == p || s.path.flowedAt == 0 {
		return 0
	}
	return min(s.path.flowedAt, s.askedAt+timers.LongestSource) + p.segmentTime()
}
