package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/teams"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/team"
)

// Teams is the device's teams.
func (e *Endpoint) Teams() *teams.Set { return e.teams }

// Index finds mail by conversation, recipient, post or text.
func (e *Endpoint) Index() *index.Index { return e.index }

// Sync calls done once all changes so far are on disk.
func (e *Endpoint) Sync(done func()) { e.env.Store.Sync(done) }

// Conversation describes one. Its Order is 0 if the device has nothing of it.
func (e *Endpoint) Conversation(id string) report.Conversation {
	c := e.index.Conversation(id)
	if teamID, isTeam := team.ParseID(id); isTeam {
		c.Team = e.teams.Describe(teamID)
	} else {
		contact, _ := e.Contact(id)
		c.DisplayName, c.DeskName, c.KeyChanged = contact.DisplayName, contact.DeskName, contact.KeyChanged
	}
	c.Protected = e.protectionOf(&c)
	e.screen.Annotate(&c)
	return c
}

// PostFor returns the id for SendListed, or ErrKeyReused.
func (e *Endpoint) PostFor(names []string, body []byte, terms report.Terms) (proof.MessageID, error) {
	return e.outbox.PostFor(names, body, terms)
}

// SendListed is SendWith for some of the recipients of a list of so many in all, who share the sender's copy of the body.
// It answers for each, and then calls done.
func (e *Endpoint) SendListed(post proof.MessageID, names []string, inAll int, body []byte, terms report.Terms, answer func(name string, sent report.Outgoing, err error), done func()) {
	e.outbox.PrepareEach(names, inAll, func(name string) {
		e.outbox.Send(post, e.cards.AddressOf(name), body, terms, func(sent report.Outgoing, err error) { answer(name, sent, err) })
	}, func() { e.Sync(done) })
}

// Contact finds one.
func (e *Endpoint) Contact(name string) (report.Contact, bool) {
	contact, met := e.cards.Contact(name)
	person := e.teams.Person(name)
	contact.DisplayName, contact.Teams = person.DisplayName, person.Teams
	contact = e.withDevices(contact)
	return contact, met || person.Teams != nil
}
