package world

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// What opening a link sends, headers included. The device's certificate travels with its first frames.
const (
	synBytes         = 60
	clientHelloBytes = 330
	offerBytes       = 89 // more in a hello that has a ticket from an earlier link, or a note that it can wait
	serverHelloBytes = 620
	finishedBytes    = 400
)

// shakeHands opens a connection to far, lets the dialler decide when to go on, and then waits in
// far's queue for the handshake. Connected may be nil.
func (p *Process) shakeHands(dialler *link, far *Process, n *Node, hooks host.Route, done func(error)) {
	exchange := func(up, down int, then func()) { p.exchange(2*(p.node.Delay+n.Delay), up, down, then) }
	proceed := func() {
		hello := clientHelloBytes
		if p.node.tickets[n] || hooks.PutOff != nil {
			hello += offerBytes
		}
		delete(p.node.tickets, n)
		far.queue(dialler, hooks.PutOff != nil, func(queued time.Duration, err error) {
			exchange(hello, serverHelloBytes, func() {
				p.node.occupy(finishedBytes, true)
				if busy, ok := err.(busyError); ok && !dialler.closed {
					hooks.PutOff(time.Duration(busy))
				}
				if queued > 0 && hooks.Queued != nil && !dialler.closed {
					hooks.Queued(queued)
				}
				if err == nil {
					p.node.keepTicket(n)
				}
				done(err)
			})
		})
	}
	answered := false
	if hooks.Limit != 0 {
		p.After(hooks.Limit, func() {
			if !answered {
				dialler.fail(errTimeout)
			}
		})
	}
	exchange(synBytes, synBytes, func() {
		answered = true
		switch {
		case far == nil:
			done(errRefused)
		case hooks.Connected == nil:
			proceed()
		case !dialler.closed:
			hooks.Connected(proceed)
		}
	})
}

// exchange sends some bytes, and calls then when those of the answer have come.
func (p *Process) exchange(trip time.Duration, up, down int, then func()) {
	p.After(p.node.occupy(up, true)+p.world.Between(trip, trip*3/2), func() { p.After(p.node.occupy(down, false), then) })
}

func (n *Node) keepTicket(peer *Node) {
	if n.tickets == nil {
		n.tickets = make(map[*Node]bool)
	}
	n.tickets[peer] = true
}

// occupy gives bytes to one direction of the node's link, and returns how long they will take to pass.
func (n *Node) occupy(bytes int, up bool) time.Duration {
	if n.Radio == nil {
		return transfer(bytes, n.Rate)
	}
	free := &n.Radio.downFree
	if up {
		free = &n.Radio.upFree
	}
	return n.Radio.pass(free, n.world.now, bytes) - n.world.now
}
