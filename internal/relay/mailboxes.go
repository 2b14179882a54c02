package relay

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// noteAdoption follows any frame that may have shown which roster a device holds.
func (r *Relay) noteAdoption(c *mesh.Contact) {
	if device, found := r.ingress.Sight(c); found {
		r.adoptions.Saw(device, r.node.Keeper.PeerVersion(c.Link()))
	}
}

// answerMailboxes tells an operator what waits for some names, and when they took their rosters.
func (r *Relay) answerMailboxes(c *mesh.Contact, f *wire.MailboxesRequest) {
	if c.Role() != mesh.Operator {
		r.mesh.HangUp(c)
		return
	}
	r.mesh.Enqueue(c, len(f.Names)*wire.MaxAdoptions, func(done func()) {
		answer := &wire.Mailboxes{Items: r.mail.Waiting(f.Names...)}
		for i, name := range f.Names {
			if device, has := r.cards.PresentDevice(name); has {
				answer.Items[i].Adopted = r.adoptions.Of(device)
			}
		}
		c.Send(answer)
		done()
	})
}
