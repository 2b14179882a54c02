package sim

import (
	"fmt"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A rogue is a link to a relay on which a script says whatever it likes.
type Rogue struct {
	*world.Node
	Net     *Network
	Link    host.Link
	Dropped bool
	Heard   []wire.Frame
}

// DialAs returns once the link is open.
func DialAs(n *Network, key roster.Key, to *Relay) *Rogue {
	r := startRogue(n, key, to)
	n.Await("a link", Soon, func() bool { return r.Link != nil })
	return r
}

func startRogue(n *Network, key roster.Key, to *Relay) *Rogue {
	r := &Rogue{Node: n.Add(fmt.Sprint("rogue", n.Uint32()), key), Net: n}
	r.Start(func(p *world.Process) host.Machine {
		p.Dial(host.Route{Key: to.Key, Addresses: to.Entry.Addresses})
		return r
	})
	return r
}

func (r *Rogue) Opened(l host.Link) { r.Link = l }

func (r *Rogue) Received(_ host.Link, f wire.Frame) { r.Heard = append(r.Heard, f) }

func (r *Rogue) Closed(host.Link, error) { r.Dropped = true }

// Say returns once the frames have had time to take effect.
func (r *Rogue) Say(frames ...wire.Frame) {
	for _, f := range frames {
		r.Link.Send(f)
	}
	r.Net.Run(second / 2)
}

// Meddle restarts a relay as a liar whose every frame goes to speak, in place of the link.
func Meddle(r *Relay, speak func(l host.Link, f wire.Frame)) {
	r.Kill()
	r.Modes = []string{}
	r.Layer = (&Meddler{Speak: speak}).Layer
	r.Start()
	r.Net.Run(5 * second)
}

// Tally adds up what measure says of each frame from now on.
func Tally(n *Network, measure func(from, to *world.Node, f wire.Frame) int) *int {
	total, watch := new(int), n.Watch
	n.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		*total += measure(from, to, f)
	}
	return total
}
