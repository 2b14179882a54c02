package ingress

import "tideline.example/driftwood/internal/relay/mesh"

// Serving is the link on which a name is given its mail, or nil. Asking counts as wanting the device
// (deadcopies.go).
func (in *Ingress) Serving(name string) (link *mesh.Contact) {
	for _, s := range in.sessionsOf(name) {
		s.wanted = true
		if s.feed != nil {
			link = s.contact
		}
	}
	return link
}
