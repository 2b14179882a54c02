package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/lists"
)

func (e *Endpoint) newGrants(encapsulate letter.Encapsulator) *grants.Set {
	if encapsulate == nil {
		encapsulate = letter.Encapsulate
	}
	return grants.New(e.env, e.links, e.cards, grants.Hooks{
		MayUpload: e.fresh.MayUpload,
		Traffic: func() (letters uint64, moving bool) {
			return e.outbox.Last() + e.inbox.Taken(), e.outbox.Moving() || e.inbox.Holding() || e.inbox.Files().Downloads().Busy()
		},
		Changed:     e.protectionChanged,
		Encapsulate: encapsulate,
	})
}

func (e *Endpoint) protectionChanged(name string) {
	name = e.cards.AddressOf(name)
	if e.index.Conversation(name).Order != 0 {
		e.index.Changed(name)
	}
	for _, team := range e.teams.Person(name).Teams {
		e.index.Changed(team)
	}
}

// protectionOf goes by the weakest member of a team, since each has a copy of every post. So it does by the weakest device, at either end.
func (e *Endpoint) protectionOf(c *report.Conversation) report.Secrecy {
	addresses := []string{c.ID}
	if c.Team.ID != "" {
		addresses = lists.Without(c.Team.Everyone(), e.people.Own())
	}
	var names []string
	for _, address := range addresses {
		names = append(names, e.people.Devices(address)...)
	}
	all, anyHeard := report.Secrecy{Sending: len(names) > 0, Receiving: true, NotBefore: e.grants.NotBefore()}, false
	for i := 0; i < len(names) && (all.Sending || all.Receiving); i++ {
		if all.Sending {
			all.Sending, all.Asked = e.grants.Protects(names[i])
		}
		if all.Receiving {
			heard, protected := e.inbox.Protected(names[i])
			all.Receiving, anyHeard = (protected && e.people.ProtectedAll(names[i])) || !heard, anyHeard || heard
		}
	}
	for _, sibling := range e.people.Readers() {
		if all.Sending {
			all.Sending, all.Asked = e.grants.Protects(sibling)
		}
	}
	all.Receiving = all.Receiving && anyHeard
	return all
}
