package world

import (
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// A Passage is what a bridge, with its gate, does with the calls to some node.
type Passage int

const (
	Carries  Passage = iota
	Unlisted         // it refuses them, as not in its roster
	Refuses          // it says that the node cannot be reached
	Drops            // it says nothing, and the links that are open carry no more
	Stalls           // it lets the handshake through, and nothing after that
)

// What a bridge's own TLS and the request to its gate send.
const bridgeHelloBytes, bridgeCertificateBytes, gateRequestBytes, gateAnswerBytes = 400, 3500, 400, 500

var errNoPassage = errors.New("the gate cannot reach that address")

// connectThrough is connect by way of the node at hooks.Way.
func (p *Process) connectThrough(dialler *link, to host.Route, hooks host.Route, done func(*Process, error)) {
	w, bridge, n := p.world, p.world.find(hooks.Way), p.world.find(to.Addresses[0])
	dialler.bridge = bridge
	connected, limit := false, dialTimeout
	if hooks.Limit != 0 { // the real host learns how long a way takes
		limit = max(hooks.Limit, 2*p.wayTook)
	}
	began := w.now
	p.After(limit, func() {
		if !connected {
			dialler.fail(errTimeout)
		}
	})
	exchange := func(up, down int, then func()) {
		var send func(wait time.Duration)
		send = func(wait time.Duration) {
			switch {
			case dialler.closed:
			case bridge == nil || w.cut(p.node, bridge):
				p.After(wait, func() {
					if !dialler.closed {
						w.Called(p.node, bridge) // a watcher sees each repeat
					}
					send(min(2*wait, dialAfresh/2))
				})
			default:
				p.exchange(2*(p.node.Delay+bridge.Delay), up, down, func() {
					if !dialler.closed {
						then()
					}
				})
			}
		}
		send(retransmit)
	}
	askGate := func() {
		switch passage := bridge.Passes(n); {
		case passage == Drops:
		case passage == Unlisted:
			exchange(gateRequestBytes, gateAnswerBytes, func() { done(nil, host.ErrUnlisted) })
		case passage == Refuses || n == nil || w.cut(bridge, n) || n.Paused():
			exchange(gateRequestBytes, gateAnswerBytes, func() { done(nil, errNoPassage) })
		default:
			passedOn := hooks
			passedOn.Limit = 0
			passedOn.Connected = func(proceed func()) {
				connected, p.wayTook = true, w.now-began
				hooks.Connected(proceed)
			}
			p.node.occupy(gateRequestBytes, true)
			p.greet(dialler, n, to.Key, passedOn, done)
		}
	}
	exchange(synBytes, synBytes, func() {
		hooks.Reached()
		exchange(bridgeHelloBytes, bridgeCertificateBytes, askGate)
	})
}

// bridgeBlocks reports whether the link's bridge passes nothing just now.
func (l *link) bridgeBlocks() bool {
	w, caller, called := l.process.world, l.process.node, l.far.process.node
	if l.accepted {
		caller, called = called, caller
	}
	if c := l.carrier; c != nil {
		if !c.alive() || c.paused || w.cut(c.node, called) {
			return true
		}
		called = c.node
	}
	return w.cut(caller, l.bridge) || w.cut(l.bridge, called) || l.bridge.Passes(called) != Carries
}

// FetchThrough implements host.Host. A bridge's own Page is its gate's roster.
func (p *Process) FetchThrough(way, url, _ string, done func([]byte, error)) {
	w, bridge, mirror := p.world, p.world.find(way), p.world.find(url)
	w.Called(p.node, bridge)
	reached := bridge != nil && mirror != nil && !w.cut(p.node, bridge)
	if reached && mirror != bridge {
		reached = bridge.Passes(mirror) == Carries && !w.cut(bridge, mirror)
	}
	p.fetch(way, url, mirror, reached, done)
}

// A hangingFetch will get no answer.
type hangingFetch struct {
	way  string
	fail func()
}

func (p *Process) hang(way string, done func([]byte, error)) {
	f := &hangingFetch{way: way}
	f.fail = func() {
		if at := slices.Index(p.hanging, f); at >= 0 {
			p.hanging = slices.Delete(p.hanging, at, at+1)
			done(nil, errNoMirror)
		}
	}
	p.hanging = append(p.hanging, f)
	p.After(dialAfresh, f.fail)
}

// EndFetches implements host.Host. An answer that is on its way still comes.
func (p *Process) EndFetches(way string) {
	for _, f := range p.hanging {
		if f.way == way {
			p.After(0, f.fail)
		}
	}
}
