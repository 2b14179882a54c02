package ingress

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
)

// A pouch may be days old, and anybody may bring it again. So its session has no seat among its name's: it ends no link,
// is nobody's twin, is pushed no mail, and does not show that its device is alive.

// HelloCarried starts the session of a pouch.
func (in *Ingress) HelloCarried(c *mesh.Contact, f *wire.Hello) {
	if s := in.newSession(c, f); s != nil {
		s.carried = true
		s.begin(f)
	}
}

// CarriedMailbox looks at the session's card again, and reports whether the relay may give it its mail.
func (in *Ingress) CarriedMailbox(c *mesh.Contact) (to mailbox.Address, serves bool) {
	s := sessionOn(c)
	if s == nil {
		return to, false
	}
	s.review()
	return s.address(), sessionOn(c) == s && in.owner.Serving(s.card.Name)
}

// IsEnrolled reports whether a card gives a link's key its name.
func (in *Ingress) IsEnrolled(c *mesh.Contact, card []byte) bool {
	device, _ := in.admit(c, card)
	return device != nil
}
