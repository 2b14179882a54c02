package directory

import (
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// mostKeysMet is how many a row of release 2.0.0 may list.
const mostKeysMet = 8

// An acquaintance is which keys the user has known a name by. An enroller can give any name to
// any key, so a change is something for the user to check.
type acquaintance struct {
	last    roster.Key   // that held the name when the device last looked
	met     []roster.Key // ends with that of the last message or, before any, of the first card
	changed bool         // the name has passed to another key, and the user has not checked that
	since   time.Time    // when the device first saw it held
}

func (a *acquaintance) code(c *wire.Coder) {
	c.Fixed(a.last[:])
	wire.List(c, &a.met, mostKeysMet, func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
	c.Flags(&a.changed)
	if c.More() {
		c.Time(&a.since)
	}
}

// followHolder notes a name's first key, and each one after it.
func (d *Directory) followHolder(name string, e *entry) {
	switch now := e.view.Holder; {
	case now == nil || now.Key == e.last || name == d.env.Identity.Name:
	case e.met == nil:
		e.last, e.met, e.since = now.Key, []roster.Key{now.Key}, d.env.Host.Clock().Wall
	default:
		e.last, e.changed = now.Key, true
		d.env.Log.Warn("a contact's name has passed to another device", "name", name)
	}
}

// Heard notes that a message from a key enters the inbox. It reports whether the user last knew the name by another.
func (d *Directory) Heard(name string, key roster.Key) (keyChanged bool) {
	e := d.entry(name)
	keyChanged = len(e.met) > 0
	if keyChanged && e.met[len(e.met)-1] == key {
		return false
	}
	if !keyChanged {
		e.last = key
	}
	e.met = []roster.Key{key}
	d.save(name, e)
	return keyChanged
}

// Contact describes a name, and reports whether the device has seen any card of it.
func (d *Directory) Contact(name string) (report.Contact, bool) {
	e := d.entry(name)
	contact := report.Contact{Name: name, DeskName: d.DeskName(name), KeyChanged: e.changed}
	if e.view.Holder != nil {
		contact.Key = card.FormatKeyID(e.view.Holder.KeyID())
	}
	return contact, len(e.Records) > 0 && name != d.env.Identity.Name
}

// Names lists at most limit of those, in order, from the first that comes after after.
func (d *Directory) Names(after string, limit int) (names []string) {
	d.env.Store.Scan([]byte{rows.CardTable}, record.Key(rows.CardTable, after), func(key, _ []byte) bool {
		if name := string(key[1:]); name != after && name != d.env.Identity.Name {
			names = append(names, name)
		}
		return len(names) < limit
	})
	return names
}

// ConfirmKey notes that the user has checked a contact's key, and calls done once that is on disk.
// It takes the key, since the name may have passed on again while she was asking.
func (d *Directory) ConfirmKey(name, key string, done func(error)) {
	var err error
	if contact, _ := d.Contact(name); contact.Key == "" || contact.Key != strings.ToLower(strings.TrimSpace(key)) {
		err = report.ErrOtherKey
	} else if e := d.entry(name); e.changed {
		e.changed = false
		d.save(name, e)
	}
	d.env.Store.Sync(func() { done(err) })
}
