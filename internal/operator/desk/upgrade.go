package desk

import (
	"context"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A ledger of the first format has these in place of entries.
const (
	firstFormat = "1"
	cardPrefix  = "card/"  // name: its newest card
	endedPrefix = "ended/" // key id of a device that was revoked or replaced: its name
)

// A heritage is what a ledger of the first format knew of a name, and told no relay.
type heritage struct {
	ended     []wire.KeyID
	withdrawn bool // its invitation was, and it never had a device
}

// upgrade rewrites a ledger of the first format, within the transaction.
func (l *ledger) upgrade() {
	for _, name := range l.names(cardPrefix) {
		if c := new(card.Card); l.decode(cardPrefix+name, c) {
			e := &entry{name: name, records: []*card.Card{c}}
			if !c.Revoked {
				e.holder = c
			}
			l.putEntry(e)
		}
		l.written[cardPrefix+name] = nil
	}
	for _, id := range l.names(endedPrefix) {
		e := l.entry(string(l.get(endedPrefix + id)))
		var key wire.KeyID
		copy(key[:], id)
		e.ended = append(e.ended, key)
		e.inherited = &heritage{ended: e.ended}
		l.putEntry(e)
		l.written[endedPrefix+id] = nil
	}
	for _, name := range l.names(invitationPrefix) {
		e, invited := l.entry(name), l.invitation(name)
		switch {
		case invited == nil:
		case invited.Withdrawn && len(e.records) == 0:
			e.inherited = &heritage{withdrawn: true}
			l.putEntry(e)
		case len(e.records) == 1 && invited.followed(e.records[0]):
			invited.dated, invited.made = true, holder.Moment{Serial: e.records[0].Serial}
			l.putInvitation(invited)
		}
	}
	l.written[formatKey] = []byte(ledgerFormat)
}

// followed reports whether an invitation of the first release was surely made after a revocation that its ledger
// has. Any other revocation kills it. It does not say when it was made, so it is taken to have had the usual life.
func (i *Invited) followed(record *card.Card) bool {
	const usualLife = 14 * 24 * time.Hour
	return record.Revoked && record.KeyID() == i.replaces && SignedAt(record).Before(i.Expires.Add(-usualLife))
}

// bequeath signs an entry's heritage, so that it outlasts this folder.
func (c *command) bequeath(e *entry) {
	if e.inherited == nil {
		return
	}
	c.resumed[e.name] = true
	n := e.read(c.roster)
	c.sign(e, holder.End(e.name, card.Terms{Ends: slices.DeleteFunc(slices.Clone(e.inherited.ended), n.Ended)})...)
	if e.inherited.withdrawn && n.Moment() == (holder.Moment{}) {
		withdrawal, _ := n.Withdraw(c.Now()) // it is the first, so its number fits
		c.sign(e, withdrawal)
	}
	e.inherited, e.unconfirmed = nil, true
}

// Upgrade publishes what only a ledger of the first format knew: the keys that it had replaced,
// and the invitations that it had withdrawn. Once that is done it asks no relay.
func (d *Desk) Upgrade(ctx context.Context, b *roster.Bundle) ([]Outcome, error) {
	var names []string
	err := transact(d.folder, b, func(l *ledger) error {
		names = slices.DeleteFunc(l.names(openPrefix), func(name string) bool { return l.entry(name).inherited == nil })
		return nil
	})
	if err != nil || len(names) == 0 {
		return nil, err
	}
	c, err := d.read(ctx, b, names)
	if err != nil {
		return nil, err
	}
	return c.outcomes(names), nil
}
