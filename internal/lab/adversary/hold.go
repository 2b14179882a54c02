package adversary

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	holdPoll      = 100 * time.Millisecond
	fetchDeadline = 10 * time.Second
	maxHeldBack   = 256
)

var errMirrorHeld = errors.New("the mirror did not answer")

// A Hold keeps rosters from one machine, whether they come by link, by datagram or from a mirror, and lets all
// other traffic flow. What it has kept back arrives when it is released. The zero Hold is open.
type Hold struct{ on atomic.Bool }

// Set starts or ends the hold. Any goroutine may call it.
func (h *Hold) Set(on bool) { h.on.Store(on) }

// On reports what was last given to Set.
func (h *Hold) On() bool { return h.on.Load() }

// Layer is a host.Layer.
func (h *Hold) Layer(below host.Host, start func(host.Host) host.Machine) host.Machine {
	g := &gate{Host: below, hold: h, links: make(map[host.Link]*gated)}
	g.inner = start(g)
	return g
}

type gate struct {
	host.Host
	hold    *Hold
	inner   host.Machine
	links   map[host.Link]*gated
	rosters []heldRoster
	endings int // calls of EndFetches
	fetches []*heldFetch
	polling bool
}

// A gated link tells the gate when the machine closes it, since nothing may arrive after that.
type gated struct {
	host.Link
	gate *gate
}

type heldRoster struct {
	from  host.Link
	frame wire.Frame
}

type heldFetch struct{ resume func() }

func (l *gated) Close() {
	delete(l.gate.links, l.Link)
	l.Link.Close()
}

func (l *gated) Splice(addresses []string) {
	delete(l.gate.links, l.Link)
	l.Link.Splice(addresses)
}

func (g *gate) wrap(real host.Link) *gated {
	if g.links[real] == nil {
		g.links[real] = &gated{real, g}
	}
	return g.links[real]
}

func (g *gate) Dial(route host.Route) host.Link { return g.wrap(g.Host.Dial(route)) }

func (g *gate) Opened(real host.Link) { g.inner.Opened(g.wrap(real)) }

func (g *gate) Closed(real host.Link, err error) {
	l := g.wrap(real)
	delete(g.links, real)
	g.inner.Closed(l, err)
}

func (g *gate) Received(real host.Link, f wire.Frame) {
	if _, isRoster := f.(*wire.Roster); isRoster && (g.polling || g.hold.on.Load()) {
		if len(g.rosters) == maxHeldBack {
			g.rosters = slices.Delete(g.rosters, 0, 1)
		}
		g.rosters = append(g.rosters, heldRoster{real, f})
		g.await()
	} else if l := g.links[real]; l != nil {
		g.inner.Received(l, f)
	}
}

// EndFetches also ends those that have yet to leave.
func (g *gate) EndFetches(way string) {
	if way == "" {
		g.endings++
	}
	g.Host.EndFetches(way)
}

// Fetch makes a mirror look slow. An answer that is already on its way is kept, not dropped,
// because the mirror would call it unchanged the next time.
func (g *gate) Fetch(url, held string, done func([]byte, error)) {
	if !g.hold.on.Load() {
		g.Host.Fetch(url, held, func(body []byte, err error) {
			if body != nil && g.hold.on.Load() {
				g.postpone(func() { done(body, err) })
			} else {
				done(body, err)
			}
		})
		return
	}
	endings := g.endings
	waiting := g.postpone(func() {
		if g.endings == endings {
			g.Fetch(url, held, done)
		} else {
			done(nil, errMirrorHeld)
		}
	})
	g.After(fetchDeadline, func() {
		if i := slices.Index(g.fetches, waiting); i >= 0 {
			g.fetches = slices.Delete(g.fetches, i, i+1)
			done(nil, errMirrorHeld)
		}
	})
}

// Probe loses each answer that is long enough to carry part of a roster.
func (g *gate) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	return g.Host.Probe(address, datagram, func(answer []byte) {
		if !g.hold.on.Load() || len(answer) <= probe.BareAnswer {
			answered(answer)
		}
	})
}

// AnswerProbes loses each request that is long enough for a roster, as a neighbour's offer is.
func (g *gate) AnswerProbes(answer func([]byte) []byte) {
	g.Host.AnswerProbes(func(request []byte) []byte {
		if g.hold.on.Load() && len(request) > 2*probe.BareAnswer {
			return nil
		}
		return answer(request)
	})
}

func (g *gate) postpone(resume func()) *heldFetch {
	waiting := &heldFetch{resume}
	g.fetches = append(g.fetches, waiting)
	g.await()
	return waiting
}

// await polls, since Set may be called off the loop.
func (g *gate) await() {
	if !g.polling {
		g.polling = true
		g.After(holdPoll, g.release)
	}
}

func (g *gate) release() {
	if g.hold.on.Load() {
		g.After(holdPoll, g.release)
		return
	}
	rosters, fetches := g.rosters, g.fetches
	g.rosters, g.fetches, g.polling = nil, nil, false
	for _, r := range rosters {
		g.Received(r.from, r.frame)
	}
	for _, f := range fetches {
		f.resume()
	}
}
