package mesh

import "tideline.example/driftwood/internal/protocol/host"

// Attach makes a contact for a link that stands in for a device's, and that the host does not know.
func (m *Mesh) Attach(link host.Link) *Contact {
	c := &Contact{link: link}
	m.contacts[link] = c
	m.classify(c)
	return c
}
