package ingress

import "tideline.example/driftwood/internal/relay/mesh"

// Serving is the link on which a name is given its mail, or nil.
func (in *Ingress) Serving(name string) *mesh.Contact {
	for _, s := range in.sessions[name] {
		if s.feed != nil {
			return s.contact
		}
	}
	return nil
}
