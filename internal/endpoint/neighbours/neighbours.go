// Package neighbours keeps links to other devices. They exchange rosters and nothing else, so
// anyone may be a neighbour.
package neighbours

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Set is the neighbours that this device dials, and those that have dialled it.
type Set struct {
	env        *env.Env
	neighbours []*neighbour
	visitors   []host.Link // that dialled this device, the oldest first
	passers    []host.Link // the same, but there was no place for them, so they stay only to swap rosters
	evictions  pace.Ration

	formerSum [32]byte    // of the roster before the one held
	offers    pace.Ration // that are taken
}

// New returns an empty Set.
func New(env *env.Env) *Set {
	s := &Set{env: env}
	env.Host.AnswerProbes(s.takeOffer)
	return s
}

type neighbour struct {
	address  string
	link     host.Link
	patient  host.Link // an earlier dial, kept beside link until either connects
	open     bool
	openedAt time.Duration
	failures int // dials that have failed, and links that did not last, in a row
	alarm    host.Alarm
	offering
}

const (
	mostVisitors = 64
	// passingVisit is how long a visitor without a place may stay, and how long it then stays away. Both fit into P3's minute.
	passingVisit = 20 * time.Second
	// evictEvery lets the places go round, since their holders may be dead or hostile, but too slowly to feed on itself.
	evictEvery = time.Minute
)

// Replace sets the addresses that the device keeps a link to.
func (s *Set) Replace(addresses []string) {
	s.neighbours = slices.DeleteFunc(s.neighbours, func(n *neighbour) bool {
		gone := !slices.Contains(addresses, n.address)
		if gone {
			s.leave(n)
			n.stopOffering()
		}
		return gone
	})
	for _, address := range addresses {
		if !slices.ContainsFunc(s.neighbours, func(n *neighbour) bool { return n.address == address }) {
			n := &neighbour{address: address}
			s.neighbours = append(s.neighbours, n)
			s.visit(n)
		}
	}
}

func (s *Set) leave(n *neighbour) {
	n.alarm.Stop()
	n.keepOnly(n.link)
	if n.link != nil {
		n.link.Close()
		s.env.Keeper.Forget(n.link)
	}
	n.link, n.open = nil, false
}

// keepOnly makes a dial the neighbour's link, and ends the other.
func (n *neighbour) keepOnly(link host.Link) {
	for _, other := range []host.Link{n.link, n.patient} {
		if other != nil && other != link {
			other.Close()
		}
	}
	n.link, n.patient = link, nil
}

func (s *Set) visit(n *neighbour) {
	s.leave(n)
	s.dial(n)
}

// dial starts afresh every few seconds, to find a neighbour soon after it appears. It also keeps the
// oldest dial, since the queue of a thin link can be far longer than that.
func (s *Set) dial(n *neighbour) {
	if n.patient == nil {
		n.patient = n.link
	} else if n.link != nil {
		n.link.Close()
	}
	var link host.Link
	link = s.env.Host.Dial(host.Route{Addresses: []string{n.address}, Connected: func(proceed func()) {
		n.alarm.Stop() // on a thin link the handshake takes longer, and the host ends one that stalls
		n.keepOnly(link)
		proceed()
	}})
	n.link = link
	s.env.After(&n.alarm, timers.NeighbourRedial, func() { s.dial(n) })
}

// Redial starts every link again, after a change of network.
func (s *Set) Redial() {
	for _, n := range s.neighbours {
		s.visit(n)
	}
}

func (s *Set) neighbourOn(link host.Link) *neighbour {
	return lists.Find(s.neighbours, func(n *neighbour) bool { return n.link == link || n.patient == link })
}

// Opened takes a link that is not to a relay.
func (s *Set) Opened(link host.Link) {
	link.Allow(host.Stranger)
	s.env.Keeper.Greet(link)
	if n := s.neighbourOn(link); n != nil {
		n.keepOnly(link)
		n.open, n.openedAt = true, s.env.Now()
		s.ping(n)
		return
	}
	if len(s.visitors) == mostVisitors && s.evictions.Take(s.env.Now(), evictEvery, 1) {
		s.dismiss(s.visitors[0])
	}
	if len(s.visitors) < mostVisitors {
		s.visitors = append(s.visitors, link)
		return
	}
	if len(s.passers) == mostVisitors {
		s.dismiss(s.passers[0])
	}
	s.passers = append(s.passers, link)
	s.env.Host.After(passingVisit, func() {
		if slices.Contains(s.passers, link) {
			s.dismiss(link)
		}
	})
}

func (s *Set) dismiss(visitor host.Link) {
	visitor.Close()
	s.Closed(visitor)
}

// Release gives up a visitor's link to another part, and leaves it open.
func (s *Set) Release(link host.Link) {
	s.visitors, s.passers = lists.Without(s.visitors, link), lists.Without(s.passers, link)
}

// ping has an alarm of its own for a device that has no relay, and so no keep-alive.
func (s *Set) ping(n *neighbour) {
	n.link.Send(&wire.Ping{})
	s.env.After(&n.alarm, timers.KeepAlive+time.Second, func() { s.ping(n) })
}

// Ping keeps the links alive, at a moment when the radio is awake anyway.
func (s *Set) Ping() {
	for _, n := range s.neighbours {
		if n.open {
			s.ping(n)
		}
	}
}

// Closed takes the end of a link that was not to a relay.
func (s *Set) Closed(link host.Link) {
	s.env.Keeper.Forget(link)
	s.Release(link)
	n := s.neighbourOn(link)
	switch {
	case n == nil:
	case n.patient == link:
		n.patient = nil
	default:
		longest := timers.NeighbourRedial
		if n.open && s.env.Now() > n.openedAt+2*passingVisit {
			n.failures = 0
		} else if n.open {
			longest = passingVisit
		}
		n.link, n.open = nil, false
		s.env.After(&n.alarm, s.env.Chance.Jitter(pace.Backoff(time.Second, n.failures, longest)), func() { s.dial(n) })
		n.failures++
	}
}
