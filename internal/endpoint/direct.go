package endpoint

import (
	"slices"

	"tideline.example/driftwood/internal/host"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

// An ownerLink is a link to a relay of another cell, dialled for the first letter that it owns.
type ownerLink struct {
	link    host.Link
	open    bool
	waiting []wire.Frame
}

const mostWaiting = 256

// sendToOwners gives a first upload to each owner itself.
func (e *Endpoint) sendToOwners(to string, frame *wire.Upload) {
	frame.Direct = true
	for _, owner := range e.cellOf(to).Relays {
		if at := slices.IndexFunc(e.ranked, func(p *path) bool { return p.relay.Key == owner.Key }); at >= 0 {
			e.ranked[at].link.Send(frame)
		} else if e.cellOf(to) != e.home() {
			e.sendToOwner(owner, frame)
		}
	}
}

func (e *Endpoint) sendToOwner(owner roster.Relay, frame wire.Frame) {
	o := e.owners[owner.Key]
	if o == nil {
		o = &ownerLink{link: e.host.Dial(host.Route{Key: owner.Key, Addresses: owner.Addresses})}
		e.owners[owner.Key], e.ownerKeys[o.link] = o, owner.Key
	}
	if o.open {
		o.link.Send(frame)
	} else if len(o.waiting) < mostWaiting {
		o.waiting = append(o.waiting, frame)
	}
}

func (e *Endpoint) ownerOpened(o *ownerLink) {
	o.link.Send(&wire.Hello{Card: e.card.Bytes()})
	for _, frame := range o.waiting {
		o.link.Send(frame)
	}
	o.open, o.waiting = true, nil
}

// handshakesAhead is the round trips that an upload must wait for its owners' links.
func (e *Endpoint) handshakesAhead(to string) int {
	opening := 0
	for _, owner := range e.cellOf(to).Relays {
		if o := e.owners[owner.Key]; o != nil && !o.open {
			opening++
		}
	}
	return opening / 2 * 3
}
