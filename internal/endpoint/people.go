package endpoint

import (
	"iter"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/screen"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

func (e *Endpoint) openPeople(counts *rows.Counts) {
	e.people.Open(e.env, people.Parts{
		Links: e.links, Cards: e.cards, Index: e.index, Grants: e.grants, Outbox: e.outbox, Totals: counts,
		Senders: func(from string) iter.Seq2[string, time.Time] { return e.inbox.Senders(from) },
		Joined: func(address, name string) {
			e.teams.NewDevice(address, name)
			e.duty.Restate(name)
			e.screen.Restate(name)
			e.restateTimers(address, name)
			e.rollCalls.Joined(address, name)
		},
		Changed: func(address string) {
			if e.protectionChanged(address); address == e.people.Own() {
				e.env.Store.Sync(func() { e.env.Notify(report.Event{Kind: report.StatusChanged}) })
			}
		},
	})
	e.duty = duty.Open(e.env, e.cards, e.outbox, &e.people)
	e.duty.CatchingUp = e.isCatchingUp
	e.cards.ProfileChanged = func() {
		e.duty.Review()
		e.teams.ProfileChanged()
		e.env.Store.Sync(func() { e.env.Notify(report.Event{Kind: report.StatusChanged}) })
	}
}

// authorityChanged follows anything that may change who manages the user's teams, or whom she has blocked.
func (e *Endpoint) authorityChanged() {
	e.judgeBids()
	e.rollCalls.AuthorityChanged()
}

// release lets a blocked message into the inbox, under its conversation's timer.
func (e *Endpoint) release(pos uint64) {
	e.inbox.Release(pos, func(m *rows.Message) { e.imposeTimer(m, m.Conversation()) })
}

// Screen has the user's blocks.
func (e *Endpoint) Screen() *screen.Screen { return &e.screen }

// Duty has the calls for help.
func (e *Endpoint) Duty() *duty.Set { return e.duty }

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

// taking comes before a new message enters the inbox.
func (e *Endpoint) taking(m *rows.Message, by wire.KeyID) {
	if plate, found := m.Fields.Get(label.Nameplate); found && m.IsOwnCopy() { // its signature shows whether it is its recipient's
		e.cards.TakeNameplate(m.To, plate)
	}
	e.people.Take(m, by, e.rollCalls.IsAnswer(m))
	if written := m.FirstWritten(); written != 0 && (m.IsOwnCopy() || len(e.people.Siblings()) > 0) {
		m.WrittenMs = written.Time().UnixMilli()
	}
	e.duty.Take(m, by)
	e.teams.TakeAcceptance(m, by)
	e.rollCalls.Take(m, by)
	e.screen.Take(m, by, func() report.RollCallMark { return e.rollCalls.Mark(m, false) })
	if m.Blocked {
		e.keepBlockedTimer(m, by)
	}
}

// denied follows two relays' word that a name has no device, and reports whether mail waits for its next.
func (e *Endpoint) denied(name, reason string) (isAwaited bool) {
	waits := e.outbox.Denied(name, reason)
	return e.people.Denied(name) || waits
}

func (e *Endpoint) ended(pos uint64, m *rows.Message) {
	if m.Cancelled && m.Fields.Has(label.Nameplate) {
		e.cards.ShowAgain(m.Peer)
	}
	e.duty.Ended(m)
	e.rollCalls.Ended(pos, m)
}

func (e *Endpoint) mailMoved(name string) {
	e.nearby.FollowMail(name)
	e.standIn.FollowMail(name)
	e.duty.MailMoved()
}
