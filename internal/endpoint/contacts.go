package endpoint

import (
	"slices"
	"strings"

	"tideline.example/driftwood/internal/endpoint/finder"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/label"
)

// MatchContacts looks at up to limit names after a name, and returns the contacts that match and the last
// name that it looked at. It reads a card only for a match.
func (e *Endpoint) MatchContacts(query text.Query, after string, limit int) (found []report.Contact, last string) {
	names := slices.Concat(e.cards.Names(after, limit), e.teams.Names(after, limit))
	slices.Sort(names)
	names = slices.Compact(names)
	for _, last = range names[:min(len(names), limit)] {
		if e.cards.AddressOf(last) == last && query.Matches(last+" "+e.teams.Person(last).DisplayName) {
			contact, _ := e.Contact(last)
			found = append(found, contact)
		}
	}
	return found, last
}

// Finder searches the staff directory.
func (e *Endpoint) Finder() *finder.Set { return &e.finder }

// ConfirmKey clears a contact's KeyChanged if key is its present one, and calls done once that is on disk.
func (e *Endpoint) ConfirmKey(name, key string, done func(error)) {
	contact, _ := e.Contact(e.cards.AddressOf(name))
	if contact.KeyChanged {
		e.index.Changed(contact.Name)
	}
	for _, d := range contact.Devices {
		if !strings.EqualFold(d.Key, strings.TrimSpace(key)) {
			continue
		}
		if name = d.Name; contact.KeyChanged && !d.New { // it is not the key that is in question
			done(report.ErrOtherKey)
			return
		}
	}
	if contact.Name == e.people.Own() {
		e.env.Store.Sync(func() { e.env.Notify(report.Event{Kind: report.StatusChanged}) })
	}
	e.cards.ConfirmKey(name, key, func(err error) {
		e.people.NoteConfirmed()
		e.env.Store.Sync(func() { done(err) })
	})
}

func (e *Endpoint) cardChanged(name string) {
	e.people.CardChanged(name)
	e.duty.CardChanged(name)
	e.teams.CardChanged(name)
	e.rollCalls.CardChanged(name)
	e.outbox.FollowCard(name)
	e.members.FollowCard(name)
	e.standIn.FollowCard(name)
	if contact, _ := e.cards.Contact(name); contact.KeyChanged {
		e.index.Changed(e.cards.AddressOf(name))
		if contact.Key != "" {
			e.teams.NewDevice(e.cards.AddressOf(name), name)
			e.env.Host.After(0, func() { e.greetNewPhone(name) })
		}
	}
}

// greetNewPhone follows a name that has passed to another key. That phone knows nobody to ask for its timers. And mail
// that waits for it was written for the old one, so it may lack the desk's name for this user. One notice carries both.
func (e *Endpoint) greetNewPhone(name string) {
	of := e.cards.AddressOf(name)
	if slices.Contains(e.people.Siblings(), name) { // if its slot never seemed empty here, nothing else has told it her choices
		e.screen.Restate(name)
		e.restateTimers(of, name)
		e.env.Store.Sync(func() {})
	}
	timer, owesName := e.index.Timer(of), e.outbox.Owes(name) && e.cards.Nameplate(e.env.Identity.Name).Text != ""
	if (timer.Version != 0 || owesName) && of != e.people.Own() && e.outbox.MayKeep(0, 1) == nil {
		e.outbox.TellTimer(name, label.TimerNote{Setting: timer.Setting})
		e.env.Store.Sync(func() {})
	}
}
