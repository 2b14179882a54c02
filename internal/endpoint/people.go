package endpoint

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

func (e *Endpoint) openPeople(counts *rows.Counts) {
	e.people.Open(e.env, people.Parts{
		Links: e.links, Cards: e.cards, Index: e.index, Grants: e.grants, Outbox: e.outbox, Totals: counts,
		Joined: func(address, name string) {
			e.teams.NewDevice(address, name)
			e.rollCalls.Joined(address, name)
		},
		Changed: func(address string) {
			if e.protectionChanged(address); address == e.people.Own() {
				e.env.Store.Sync(func() { e.env.Notify(report.Event{Kind: report.StatusChanged}) })
			}
		},
	})
}

// AddressOf is the address that a device's name is known to belong to, or else that name.
func (e *Endpoint) AddressOf(name string) string { return e.cards.AddressOf(name) }

// DevicesOf names the devices that get an address's mail.
func (e *Endpoint) DevicesOf(address string) []string { return e.people.Devices(address) }

// Incoming finds one message of the inbox. Unlike Inbox, it also finds what the user has sent from another device.
func (e *Endpoint) Incoming(pos uint64) (report.Incoming, bool) { return e.inbox.Find(pos) }

// OwnCopies lists the positions of the latter, among at most so many rows after one. It also returns where to go on, or zero.
func (e *Endpoint) OwnCopies(after uint64, limit int) (positions []uint64, last uint64) {
	return e.inbox.OwnCopies(after, limit)
}

// withDevices has a contact with several devices show the key that the user should check next.
func (e *Endpoint) withDevices(contact report.Contact) report.Contact {
	if contact.Devices = e.people.Describe(contact.Name); contact.Devices != nil {
		shown := contact.Devices[max(slices.IndexFunc(contact.Devices, func(d report.PersonsDevice) bool { return d.New }), 0)]
		contact.Key, contact.KeyChanged = shown.Key, shown.New
	}
	return contact
}
