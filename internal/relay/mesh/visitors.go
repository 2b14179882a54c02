package mesh

import "tideline.example/driftwood/internal/protocol/wire"

// A device of another cell is a visitor, whose frames get the time that the relay's own devices leave. When a whole network
// looks for a roster, it has a hundred of those for each of its own.

// NoteName takes the name on the card of a link that is about to get a session.
func (m *Mesh) NoteName(c *Contact, name string) {
	current := m.node.Roster()
	cell, _, seated := current.Find(m.node.Key)
	c.visitor = !seated || current.Home(name) != cell
}

// reviewVisitor admits a visitor that has mail to move, as it does when its own cell is out of reach.
func (m *Mesh) reviewVisitor(c *Contact, frame wire.Frame) {
	switch frame.(type) {
	case *wire.Upload, *wire.Bundle, *wire.Offer, *wire.OfferClaim, *wire.Acknowledge, *wire.Prefer, *wire.Passing:
		c.visitor = false
		m.classify(c)
	}
}
