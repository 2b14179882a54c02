package mesh

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/node"
)

// Attach makes a contact for a pouch's link, which the host does not know.
func (m *Mesh) Attach(link host.Link) *Contact {
	m.lastTicket++
	c := &Contact{link: link, ticket: m.lastTicket | node.CarriedTicket}
	m.contacts[link], m.tickets[c.ticket] = c, c
	m.classify(c)
	return c
}
