// Package adversary holds the layers with which the lab tests the network's tolerance of a relay
// that lies, and of a roster that comes late. Each stands between a host and the real protocol
// code, so the same adversary runs in a real process and in the simulation.
package adversary

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Stack joins layers into one, the first nearest to the network. It skips those that are nil.
func Stack(layers ...host.Layer) host.Layer {
	return func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		for _, layer := range slices.Backward(layers) {
			if inner := start; layer != nil {
				start = func(h host.Host) host.Machine { return layer(h, inner) }
			}
		}
		return start(h)
	}
}

// A tap shows a machine links that pass through a liar. To the machine it is the host, and to
// the host it is the machine.
type tap struct {
	host.Host
	liar  *liar
	inner host.Machine
	taps  map[host.Link]*tapped
	open  []*tapped // a slice, so that a seed picks the same link every time
}

// A tapped link is what the machine sees. Its embedded Link is the real one.
type tapped struct {
	host.Link
	tap     *tap
	class   host.Class
	place   int    // in tap.open, or -1
	version uint64 // the last that the peer named
	late    []wire.Frame
}

func (t *tap) wrap(l host.Link, class host.Class) *tapped {
	t.taps[l] = &tapped{Link: l, tap: t, class: class, place: -1}
	return t.taps[l]
}

func (t *tap) forget(l *tapped) {
	delete(t.taps, l.Link)
	if l.place >= 0 {
		last := t.open[len(t.open)-1]
		t.open[l.place], last.place = last, l.place
		t.open, l.place = t.open[:len(t.open)-1], -1
	}
}

func (t *tap) Dial(route host.Route) host.Link { return t.wrap(t.Host.Dial(route), host.Relay) }

func (t *tap) Fetch(url, held string, done func([]byte, error)) {
	if t.liar.has(freeze) {
		t.After(0, func() { done(nil, nil) })
		return
	}
	t.Host.Fetch(url, held, done)
}

// Probe keeps a freezer from learning a roster by datagram.
func (t *tap) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	return t.Host.Probe(address, datagram, func(answer []byte) {
		if !t.liar.has(freeze) {
			answered(answer)
		}
	})
}

// AnswerProbes makes a forger claim a newer roster to whoever asks.
func (t *tap) AnswerProbes(honest func([]byte) []byte) {
	forged := probe.Answerer(roster.KeyOf(t.liar.key), func(uint64) []byte { return make([]byte, falseUpdate) }, t.Random)
	t.Host.AnswerProbes(func(request []byte) []byte {
		if t.liar.has(forge) {
			return forged(request)
		}
		return honest(request)
	})
}

// falseUpdate is a little smaller than a burn's, so that it is fetched first.
const falseUpdate = 180

func (t *tap) Opened(real host.Link) {
	l := t.taps[real]
	if l == nil {
		l = t.wrap(real, host.Stranger)
	}
	l.place, t.open = len(t.open), append(t.open, l)
	t.inner.Opened(l)
}

func (t *tap) Received(real host.Link, f wire.Frame) {
	if l := t.taps[real]; l != nil {
		f = t.liar.hear(l, f)
		if f != nil {
			t.inner.Received(l, f)
		}
	}
}

func (t *tap) Closed(real host.Link, err error) {
	if l := t.taps[real]; l != nil {
		t.forget(l)
		t.inner.Closed(l, err)
	}
}

func (l *tapped) Send(f wire.Frame) { l.tap.liar.speak(l, f) }

func (l *tapped) Allow(class host.Class) {
	l.class = class
	l.Link.Allow(class)
}

func (l *tapped) Splice(addresses []string) {
	l.tap.forget(l)
	l.Link.Splice(addresses)
}

func (l *tapped) Close() {
	l.tap.forget(l)
	l.Link.Close()
}
