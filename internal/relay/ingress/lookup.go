package ingress

import (
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// Lookup gives a device or an operator a name's card.
func (in *Ingress) Lookup(c *mesh.Contact, f *wire.Lookup) {
	if s := sessionOn(c); s != nil {
		s.sender.Lookup(f)
	} else if c.Role() == mesh.Operator && in.cards.CanAnswer(f.Name, in.ready()) {
		c.Send(in.cards.Answer(f.Name))
	}
}

// enterLookup passes to the name's owners what this relay can't answer. If they can't either, the device
// hears nothing, and keeps its mail queued.
func (s *session) enterLookup(f *wire.Lookup) {
	in := s.in
	if in.cards.View(f.Name).Holder == nil {
		s.await(f.Name)
	}
	if in.cards.CanAnswer(f.Name, in.ready()) {
		s.contact.Send(in.cards.Answer(f.Name))
		return
	}
	in.gathering.Put(lookupKey(s.ticket, f.Name), new(gather))
	s.fanOut(in.node.Roster().Home(f.Name), f, false)
}

func lookupKey(ticket uint64, name string) gatherKey {
	sum := sha256.Sum256([]byte(name))
	return gatherKey{ticket: ticket, subject: wire.SegmentID(sum[:])}
}
