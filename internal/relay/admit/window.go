package admit

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// A window's size, in units.
const (
	leastWindow = 64 // a stall shrinks any window to this, and a burst of texts with their copies must still fit
	firstWindow = 64
	mostWindow  = 8192
	echoEvery   = 16 // units, or more in a large window
)

// A window bounds the requests that one owner has been sent and has not got through. An Echo follows
// every few of them. The window shrinks while echoes take longer than they can, and otherwise grows.
// It is as large as the owner's speed and distance need, and the queue there stays short.
type window struct {
	node   *node.Node
	peer   *mesh.Peer    // nil for this relay
	link   *mesh.Contact // on which the echoes were sent
	opened func()

	size     int
	flying   int
	unmarked int // of those, how many no Echo follows yet
	echoes   []echo
	heardAt  time.Duration
	quickest time.Duration
	delay    time.Duration // of the last echo, beyond the quickest

	rest, restUntil time.Duration // see shares.go
}

type echo struct {
	units int
	at    time.Duration
}

func newWindow(n *node.Node, p *mesh.Peer) *window {
	return &window{node: n, peer: p, size: firstWindow}
}

// connected also starts afresh on a new link, since the old one's echoes will never come.
func (w *window) connected() bool {
	if w.peer == nil {
		return true
	}
	if link := w.peer.Contact(); link != w.link {
		*w = window{node: w.node, peer: w.peer, link: link, opened: w.opened, size: firstWindow}
	}
	return w.peer.Open()
}

// responsive reports whether the owner is worth waiting for.
func (w *window) responsive() bool {
	return w.connected() && (len(w.echoes) == 0 || w.node.Host.Now()-max(w.heardAt, w.echoes[0].at) < timers.StalledOwner)
}

// lags reports whether the owner works, but is far behind.
func (w *window) lags() bool {
	return w.responsive() && w.delay > timers.LaggingOwner
}

// full needs an echo on its way, since nothing else would open the window again.
func (w *window) full() bool { return w.flying >= w.size && len(w.echoes) > 0 }

// pressed reports whether the owner has a queue, or soon will.
func (w *window) pressed() bool {
	lately := w.node.Host.Now()-w.heardAt < timers.StalledOwner
	return w.connected() && (w.full() || lately && w.delay > timers.OwnerQueue/2)
}

func (w *window) sent(units int) {
	if !w.connected() {
		return
	}
	w.flying += units
	w.unmarked += units
	// An owner that never answers must not cost memory.
	if w.unmarked < max(echoEvery, w.size/8) || len(w.echoes) >= mostWindow/echoEvery {
		return
	}
	switch {
	case w.peer != nil:
		w.peer.Echo(w.echoed)
	case w.node.DiskIsBehind():
		w.node.Store.Sync(w.echoed)
	default:
		w.node.Host.After(0, w.echoed)
	}
	w.echoes, w.unmarked = append(w.echoes, echo{w.unmarked, w.node.Host.Now()}), 0
}

func (w *window) echoed() {
	e, now := w.echoes[0], w.node.Host.Now()
	took := max(now-e.at, 1)
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	w.echoes, w.heardAt, w.delay = pace.Shift(w.echoes), now, took-w.quickest
	switch excess := w.delay - timers.OwnerQueue; {
	case excess > 0:
		// Over one round trip that takes away the excess, but half of the window at most.
		w.size -= min(int(time.Duration(e.units)*excess/took), e.units/2)
	case w.flying < w.size/2:
	case w.delay < timers.OwnerQueue/2:
		w.size += e.units
	default:
		w.size += e.units / 8
	}
	least := leastWindow
	if w.node.Overloaded() {
		least /= 2 // no copies go then, and a quiet sender waits behind all that is in the window
	}
	w.size = min(max(w.size, least), mostWindow)
	w.flying -= e.units
	w.opened()
}
