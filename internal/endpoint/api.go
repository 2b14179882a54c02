package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/roster"
)

// Bundle is the roster that the device holds.
func (e *Endpoint) Bundle() *roster.Bundle { return e.env.Keeper.Bundle() }

// Import takes a roster from a file. Done gets nil only if the device now holds that very one.
func (e *Endpoint) Import(data []byte, done func(error)) { e.env.Keeper.Offer(data, done) }

// Stop stores the time floor. The host is closed after it, and the store after that.
func (e *Endpoint) Stop(done func()) {
	e.grants.Stop()
	e.outbox.Stop()
	e.inbox.Files().Downloads().Save()
	e.env.Keeper.Stop(done)
}

// Send queues a message, and calls done once it is on disk or refused. It keeps body. A key
// that is not empty makes a repeated call send nothing new.
func (e *Endpoint) Send(to string, body []byte, key string, done func(report.Outgoing, error)) {
	e.SendWith(to, body, report.Terms{Key: key}, done)
}

// SendWith is Send with more terms than a key.
func (e *Endpoint) SendWith(to string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	e.outbox.Send(proof.MessageID{}, e.cards.AddressOf(to), body, terms, done)
}

// Cancel takes back a message that has not left the device, and calls done once that is on disk.
func (e *Endpoint) Cancel(pos uint64, done func(report.Outgoing, error)) { e.outbox.Cancel(pos, done) }

// GiveUp is Cancel, but it also abandons a long text that has partly left.
func (e *Endpoint) GiveUp(pos uint64, done func(report.Outgoing, error)) { e.outbox.GiveUp(pos, done) }

// Saving reports whether any message is not saved yet, and has no known reason to wait.
func (e *Endpoint) Saving() bool { return e.outbox.Saving() || e.people.Busy() }

// Searched reports whether the device has lately looked everywhere for a newer roster. If not it does so, and
// Status.Checked is false until then.
func (e *Endpoint) Searched() bool { return !e.offline && e.fresh.Searched() }

// WatchArrivals asks whether mail is on its way. The result says whether that is known yet, and whether some
// has come since, is being moved to its cell or is still being fetched. Without two home relays' word, some may be.
func (e *Endpoint) WatchArrivals() func() (known, arriving bool) {
	return e.watchOwners(func() bool { return e.inbox.Files().Downloads().Busy() || e.teams.Busy() })
}

// WatchTexts is WatchArrivals for short texts alone. It counts those that wait for their turn, and no file.
func (e *Endpoint) WatchTexts() func() (known, arriving bool) {
	return e.watchOwners(func() bool { return e.inbox.HoldsNews() || e.hasBacklog() })
}

func (e *Endpoint) watchOwners(busy func() bool) func() (known, arriving bool) {
	ask, taken, pushed := e.inbox.AskForEnd(), e.inbox.Taken(), e.inbox.Pushed()
	return func() (bool, bool) {
		over, answered := ask()
		arriving := (over && !answered) || e.inbox.Taken() != taken || e.inbox.Pushed() != pushed || busy()
		return arriving || over, arriving
	}
}

// SentUnder reports whether a send to a name, alone or in a list, would store nothing because its key has been used.
func (e *Endpoint) SentUnder(key, to string, listed bool) bool {
	return e.outbox.SentUnder(key, e.cards.AddressOf(to), listed)
}

// KeyUsed reports whether a message to one name or team was sent under the key.
func (e *Endpoint) KeyUsed(key string) bool { return e.outbox.KeyUsed(key) }

// Outbox lists at most limit sent messages after a position.
func (e *Endpoint) Outbox(after uint64, limit int) []report.Outgoing {
	return e.outbox.List(after, limit)
}

// Outgoing finds one sent message.
func (e *Endpoint) Outgoing(pos uint64) (report.Outgoing, bool) { return e.outbox.Find(pos) }

// Inbox lists at most limit messages after a position. It shows only what is on disk, so a
// position never changes its meaning.
func (e *Endpoint) Inbox(after uint64, limit int) []report.Incoming {
	return e.inbox.List(after, limit)
}

// CheckPosition returns ErrVoidPosition unless a program may go on from a position of the inbox.
// The id is that of the message which the program saw there, or empty.
func (e *Endpoint) CheckPosition(pos uint64, id string) error { return e.inbox.CheckPosition(pos, id) }

// CheckCursor returns the position of a message's cursor, or ErrVoidPosition if going on from there could skip mail.
func (e *Endpoint) CheckCursor(cursor string) (uint64, error) { return e.inbox.CheckCursor(cursor) }

// Delete takes a message out of the inbox. Its position is not used again.
func (e *Endpoint) Delete(pos uint64, done func(found bool)) { e.inbox.Delete(pos, done) }

// Gaps lists the gaps found so far.
func (e *Endpoint) Gaps() []report.Gap { return e.inbox.Gaps() }

// GapsFrom lists some of them, and says where to go on, or zero.
func (e *Endpoint) GapsFrom(first uint64, limit int) (gaps []report.Gap, next uint64) {
	return e.inbox.GapsFrom(first, limit)
}

// Lookup says whether a name can be sent to: ErrUnknownName once two relays say that it
// cannot. It gives no answer while no relay can be asked.
func (e *Endpoint) Lookup(name string, done func(error)) {
	e.cards.Lookup(name, done)
	e.cards.Hasten(name, directory.ForOne)
}

// LookupListed is Lookup for one of a list's names, which give way to others.
func (e *Endpoint) LookupListed(name string, done func(error)) { e.cards.Lookup(name, done) }

// SetNeighbours replaces the addresses that the device keeps a link to.
func (e *Endpoint) SetNeighbours(addresses []string) {
	if !e.offline {
		e.neighbours.Replace(addresses)
	}
}

// NetworkChanged is for an app that knows that the device's address has changed.
func (e *Endpoint) NetworkChanged() {
	if e.offline {
		return
	}
	e.ways.NetworkChanged()
	e.reconnect()
	e.early.Begin()
	e.neighbours.Redial()
	e.members.CloseAll()
}

// reconnect replaces every link to a relay.
func (e *Endpoint) reconnect() {
	e.links.Reset()
	e.fresh.RestartPass()
	e.links.Tend()
}
