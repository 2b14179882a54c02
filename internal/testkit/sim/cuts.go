package sim

import (
	"slices"

	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A Party is anything with a place on the network: a relay, a device or a mirror.
type Party interface{ Base() *world.Node }

func NodesOf[P Party](parties []P) []*world.Node {
	nodes := make([]*world.Node, len(parties))
	for i, p := range parties {
		nodes[i] = p.Base()
	}
	return nodes
}

// Parties turns relays or devices into parties.
func Parties[P Party](some []P) []Party {
	parties := make([]Party, len(some))
	for i, p := range some {
		parties[i] = p
	}
	return parties
}

// A Cut makes some traffic vanish until it is healed.
type Cut struct {
	net    *Network
	blocks func(from, to *world.Node) bool
}

// Block cuts each direction for which blocks is true.
func (n *Network) Block(blocks func(from, to *world.Node) bool) *Cut {
	n.Cuts = append(n.Cuts, &Cut{n, blocks})
	return n.Cuts[len(n.Cuts)-1]
}

// Sever keeps one party from reaching, or being reached by, the others.
func (n *Network) Sever(one Party, others ...Party) *Cut {
	n.Logf("%s is cut from %v", one, others)
	return n.cutAround(one.Base(), NodesOf(others), true)
}

// Confine lets a party reach only the others, who may be none.
func (n *Network) Confine(one Party, others ...Party) *Cut {
	n.Logf("%s reaches only %v", one, others)
	return n.cutAround(one.Base(), NodesOf(others), false)
}

func (n *Network) cutAround(one *world.Node, others []*world.Node, listed bool) *Cut {
	return n.Block(func(from, to *world.Node) bool {
		return from == one && slices.Contains(others, to) == listed || to == one && slices.Contains(others, from) == listed
	})
}

// Heal ends the cut.
func (c *Cut) Heal() {
	if i := slices.Index(c.net.Cuts, c); i >= 0 {
		c.net.Logf("a cut heals")
		c.net.Cuts = slices.Delete(c.net.Cuts, i, i+1)
	}
}

func (n *Network) blocked(from, to *world.Node) bool {
	return n.censors(from, to) || n.censors(to, from) || slices.ContainsFunc(n.Cuts, func(c *Cut) bool { return c.blocks(from, to) })
}
