package fresh

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/scale"
)

// A visit is a datagram or a dial that must leave by some time.
type visit struct {
	*target
	by time.Duration
}

// An agenda lists visits of one kind. Most relays were last heard in the same roll, so it holds few distinct times.
type agenda []appointment

// An appointment stands for visits that are due together. It names the one that goes first.
type appointment struct {
	visit
	others int
}

func (a agenda) with(v visit) agenda {
	const lookBack = 4
	for i := len(a) - 1; i >= max(len(a)-lookBack, 0); i-- {
		if a[i].by == v.by {
			a[i].others++
			if v.lot < a[i].lot {
				a[i].visit = v
			}
			return a
		}
	}
	return append(a, appointment{visit: v})
}

// firstOf returns the most urgent of some visits, and when it must leave for all to be in time with a
// gap between each two. It returns a nil target if there is none.
func firstOf(visits agenda, gap time.Duration) visit {
	if len(visits) == 0 {
		return visit{}
	}
	first := visits[0].visit
	for _, v := range visits {
		if v.by < first.by || (v.by == first.by && v.lot < first.lot) {
			first = v.visit
		}
	}
	if gap > 0 {
		slices.SortFunc(visits, func(a, b appointment) int { return cmp.Compare(a.by, b.by) })
		others := 0
		for i, v := range visits {
			others += v.others
			first.by = min(first.by, v.by-time.Duration(scale.Factor*(i+others))*gap)
		}
	}
	return first
}

func (s *sweep) volleySize() int { return 1 + max(len(s.targets)-usualRelays, 0)/relaysAVisit }

// volley returns a target whose visit is due, and others whose visits have come just as far, to leave with it. Planning
// a visit takes a look at every relay. With a third of 300 lost, doing that for each would take a phone a good part of a
// second. The next visit waits for the gaps of them all, so the pace is the same.
func (s *sweep) volley(due *target, linkHasRoom bool) []*target {
	volley, most := []*target{due}, s.volleySize()
	if !linkHasRoom || !s.links.Alive() || due.falseClaims > 0 {
		return volley
	}
	near := s.linkTime(most*probeBytes) + s.askGap()
	for i := 0; i < len(s.targets) && len(volley) < most; i++ {
		t := s.targets[(3*due.cell+i)%len(s.targets)]
		alike := t.state == due.state && t.asks == due.asks && t.clearAt == due.clearAt && t.falseClaims == 0 &&
			t.askedAt <= due.askedAt+near && t.dialledAt <= due.dialledAt+near
		if alike && t != due && !t.home && !s.tidal(t) && t.guest == nil && !s.probes.Pending(t.relay.Key) {
			volley = append(volley, t)
		}
	}
	return volley
}
