// Package ways chooses how a device reaches relays and mirrors: directly, through a bridge, or through a
// neighbour that lends its link. A way only carries links. It has no vote, and no place in the ranking of relays.
//
//	ways.go       the ways, and their order
//	search.go     the states by which a device turns to its other ways, and back
//	trials.go     puts a way last that connects and does not help
//	race.go       tries the ways one after another, for dial.go and poll.go
//	line.go       paces the tries that can wait
//	deals.go      takes and stores the deal that names the bridges
//	dealers.go    says whose deal may forbid or allow direct calls
//	probation.go  looks for rosters by the ways that a deal has taken away
//	replies.go    tells a deal's sender whether its mode holds
//	early.go      keeps the deals that come ahead of their enroller's roster
//	spare.go      keeps a copy of the deal outside the store
package ways

import (
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// Hooks connect a Set to the rest of the endpoint.
type Hooks struct {
	Outlook   func() Outlook
	RoundTrip func() time.Duration          // of the device's link; zero until it is measured
	LinkTime  func(bytes int) time.Duration // that so many bytes take on it

	TryAgain  func()                 // the relays and mirrors that have been silent may answer by another way now
	CallRoll  func()                 // the device has links again, and needs the relays' word
	Failed    func(host.Link, error) // a dial has failed by every way, or its link has broken
	Reconnect func()                 // some links take a way that is no longer allowed
	Forbidden func()                 // a way is no longer allowed, to the device's borrowers either
	Changed   func()                 // the device's status may have changed

	Reply func(to string, value []byte) // sends what TakeMessage takes there
}

type way struct {
	kind report.WayKind
	url  string // see host.Route.Way

	trial

	fault        error // why its last dial did not connect
	silent       bool  // it did not even accept that dial's connection, so a try costs next to nothing
	listedAt     time.Duration
	reachedAt    time.Duration // when it last accepted one
	nextRosterAt time.Duration // its gate is not asked for a roster before then
}

// A Set is the host.Host through which a device calls relays and mirrors.
type Set struct {
	host.Host
	env   *env.Env
	hooks Hooks

	stored  stored
	dealers dealers
	lookout lookout
	spare   host.Vault
	direct  *way
	usual   []*way // direct unless the deal forbids that, then the bridges, then the lenders
	order   []*way // the same, as they are tried now
	last    *way   // that worked
	search
	line

	returning host.Alarm
	trip      time.Duration // in which a bridge or a lender last accepted a connection

	races     []*race // that are under way
	dialled   int
	dials     map[host.Link]*dial
	polling   map[pollBy]bool
	mirrorWay map[string]*way // by which each last answered
}

// New returns a Set that has only the direct way until it is loaded.
func New(env *env.Env, hooks Hooks) *Set {
	direct := &way{kind: report.Direct}
	return &Set{
		Host: env.Host, env: env, hooks: hooks, direct: direct, last: direct, usual: []*way{direct}, order: []*way{direct},
		dials: make(map[host.Link]*dial), polling: make(map[pollBy]bool), mirrorWay: make(map[string]*way),
		lookout: lookout{ways: make(map[string]*way)},
	}
}

// SetLenders replaces the neighbours that lend their links. Each is a URL, as in host.Route.Way.
func (s *Set) SetLenders(urls []string) {
	if !slices.Equal(urls, s.urlsOf(report.Lender)) {
		s.list(s.urlsOf(report.Bridge), urls, s.onlyIndirect())
		s.useNewWays()
	}
}

func (s *Set) urlsOf(kind report.WayKind) (urls []string) {
	for _, w := range s.usual {
		if w.kind == kind {
			urls = append(urls, w.url)
		}
	}
	return urls
}

func (s *Set) onlyIndirect() bool { return s.usual[0] != s.direct }

// list replaces the ways. Those that stay keep their order, and new ones go before any that has failed a trial.
func (s *Set) list(bridges, lenders []string, onlyIndirect bool) {
	known := s.usual
	s.usual = nil
	if !onlyIndirect {
		s.usual = append(s.usual, s.direct)
	}
	for i, url := range slices.Concat(bridges, lenders) {
		w := &way{kind: report.Bridge, url: url, listedAt: s.Now()}
		if i >= len(bridges) {
			w.kind = report.Lender
		}
		if at := slices.IndexFunc(known, func(w *way) bool { return w.url == url }); at >= 0 {
			w = known[at]
		}
		s.usual = append(s.usual, w)
	}
	added := slices.DeleteFunc(slices.Clone(s.usual), func(w *way) bool { return slices.Contains(known, w) })
	s.order = append(slices.DeleteFunc(s.order, func(w *way) bool { return !s.allowed(w) }), added...)
	s.putLast(func(w *way) bool { return w.demoted })
	if !s.allowed(s.last) {
		// The device has needed a way of that kind, so another takes its place without a search.
		s.last = s.usual[max(slices.IndexFunc(s.usual, func(w *way) bool { return w.kind == s.last.kind }), 0)]
	}
}

func (s *Set) allowed(w *way) bool { return slices.Contains(s.usual, w) }

func (s *Set) putLast(chosen func(*way) bool) {
	behind := slices.DeleteFunc(slices.Clone(s.order), func(w *way) bool { return !chosen(w) })
	s.order = append(slices.DeleteFunc(s.order, chosen), behind...)
}

func (s *Set) putFirst(first *way) {
	s.putLast(func(w *way) bool { return w != first })
	s.planReturn(timers.WayReturn)
}

// inUse lists the ways that a dial may try now, in order.
func (s *Set) inUse() []*way {
	if s.state >= searching || len(s.order) == 1 {
		return s.order
	}
	return slices.DeleteFunc(slices.Clone(s.order), func(w *way) bool { return w != s.last && w != s.direct })
}

// worked follows a link on which a relay has proved its key.
func (s *Set) worked(w *way) {
	if !s.allowed(w) {
		return
	}
	overtook := s.order[0] != w && !w.demoted
	if overtook {
		s.putFirst(w)
	}
	if overtook || s.last != w {
		s.last = w
		s.rememberLast()
		s.After(0, s.advanceRaces)
		if w == s.direct {
			s.endIndirectFetches()
		}
		s.env.Log.Info("reaching the relays", "way", s.describe(w).String())
	}
}

func (s *Set) planReturn(after time.Duration) {
	s.returning.NoLater(s.Host, s.Now()+after, s.restoreOrder)
}

// restoreOrder leaves the open links as they are. The way that last worked stays in use, so a block that goes on costs little.
func (s *Set) restoreOrder() {
	s.returning.Stop()
	s.order = slices.Clone(s.usual)
	s.endTrials()
	s.Review()
}

// NetworkChanged forgets what held only for the last network.
func (s *Set) NetworkChanged() {
	if s.HasChoice() { // or a mirror's silence on the last network would send the device to its bridges on this one
		s.EndFetches(s.direct.url)
		s.tryAgain()
	}
	s.trip, s.state = 0, min(s.state, settled)
	s.endIndirectFetches()
	s.restoreOrder()
}

// Indirect reports whether a dial begins with another way than the direct one.
func (s *Set) Indirect() bool { return s.inUse()[0] != s.direct }

// Probe implements host.Host. No datagram crosses a bridge.
func (s *Set) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	if s.onlyIndirect() {
		return new(host.Alarm)
	}
	return s.Host.Probe(address, datagram, answered)
}

func (s *Set) describe(w *way) report.Way {
	return report.Way{Kind: w.kind, Bridge: slices.Index(s.urlsOf(report.Bridge), w.url) + 1}
}

// Status says how the device stands, given its best link, which may be nil.
func (s *Set) Status(lead host.Link) report.Ways {
	status := report.Ways{Bridges: len(s.bridges()), Only: s.stored.forbidsDirect(), Serial: s.stored.Serial}
	status.Cautious = s.stored.cautious && !s.stored.Only
	status.Unheeded = s.stored.unheeded && s.isListed(s.stored.enroller)
	if d, open := lead.(*dial); open {
		status.Way = s.describe(d.way)
	} else {
		status.Blocked = s.state == exhausted && status.Bridges > 0
		status.LoanRefused = slices.ContainsFunc(s.usual, func(w *way) bool { return w.kind == report.Lender && errors.Is(w.fault, host.ErrGateBusy) })
	}
	return status
}

// OwnWay is the way that last worked, as in host.Route.Way, unless that is itself borrowed.
func (s *Set) OwnWay() (url string, own bool) { return s.last.url, s.last.kind != report.Lender }
