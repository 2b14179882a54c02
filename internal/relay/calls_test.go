package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A caller sends some frames on a link of its own, and keeps it open.
type caller struct{ frames []wire.Frame }

func (c caller) Opened(l host.Link) {
	for _, f := range c.frames {
		l.Send(f)
	}
}

func (caller) Received(host.Link, wire.Frame) {}

func (caller) Closed(host.Link, error) {}

func TestOneStrangerCannotFillADesksLink(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	call := func(name string, key roster.Key, times, size int) *world.Node {
		var c caller
		for range times {
			c.frames = append(c.frames, &wire.Desk{Payload: make([]byte, size)})
		}
		node := n.Add(name, key)
		node.Start(func(p *world.Process) host.Machine {
			p.Dial(host.Route{Key: n.Relays[0].Key, Addresses: n.Relays[0].Entry.Addresses})
			return c
		})
		n.Run(second)
		return node
	}
	desk := call("desk", roster.KeyOf(n.Enroller), 1, 0)
	sizes := make(map[int]int)
	sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if passed, ok := f.(*wire.Desk); ok && to == desk {
			sizes[len(passed.Payload)]++
		}
		return 0
	})
	call("stranger", roster.Key{1}, 200, 4000)
	call("phone", roster.Key{2}, 1, 400)
	if sizes[4000] > 10 || sizes[400] != 1 {
		t.Errorf("the desk is passed %d of the stranger's calls, and %d of the phone's", sizes[4000], sizes[400])
	}
}
