package desk

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/roster"
)

// NoteDisplayNames keeps the display names of people who have been invited, for when their devices are enrolled.
func (d *Desk) NoteDisplayNames(b *roster.Bundle, displayNames map[string]string) error {
	return transact(d.folder, b, func(l *ledger) error {
		l.expect(len(displayNames))
		for _, name := range slices.Sorted(maps.Keys(displayNames)) {
			e := l.entry(name)
			e.rename(displayNames[name])
			l.putEntry(e)
		}
		return nil
	})
}

func (e *entry) rename(displayName string) {
	if e.displayName != displayName {
		e.displayName, e.namedAt = displayName, time.Time{}
	}
}

// SetDisplayNames signs people's display names, and leaves each with the relays for its own device. An empty one
// withdraws the last. The outcome of a name that has changed has a Card. A name without a device gets its display name
// when this desk enrols one.
func (d *Desk) SetDisplayNames(ctx context.Context, b *roster.Bundle, displayNames map[string]string) ([]Outcome, error) {
	c, err := d.read(ctx, b, slices.Collect(maps.Keys(displayNames)))
	if err != nil {
		return nil, err
	}
	if err := c.unread(); err != nil {
		return nil, err
	}
	err = c.transact(func(*ledger) error {
		var drafts []*card.Card
		for _, name := range c.names {
			e := c.entries[name]
			e.rename(displayNames[name])
			n := e.read(c.roster)
			if n.Holder == nil {
				continue
			}
			if last := n.Nameplate(n.Holder.KeyID()); last == nil || !last.Terms().Signed.Equal(e.namedAt) {
				drafts = append(drafts, c.nameplate(e, n.Holder)...)
			}
		}
		c.signAll(drafts)
		for _, record := range drafts {
			c.results[record.Name].Card = record
		}
		return nil
	})
	if err == nil {
		err = c.finish(nil)
	}
	return c.outcomes(c.names), err
}

// nameplate drafts the record that gives a device its display name, unless the name has never had one.
func (c *command) nameplate(e *entry, device *card.Card) []*card.Card {
	at, hadOne := c.Now().Truncate(time.Second), false
	for _, record := range e.read(c.roster).Records() {
		if terms := record.Terms(); terms.Nameplate != nil {
			at, hadOne = time.Unix(max(at.Unix(), terms.Signed.Unix()+1), 0), true
		}
	}
	if e.displayName == "" && !hadOne {
		return nil
	}
	var ephemeral [32]byte
	rand.Read(ephemeral[:])
	plate := nameplate.Sign(c.roster.Network, c.key, e.name, e.displayName, at)
	draft, err := plate.Record(device, ephemeral)
	if err != nil {
		return nil // no mail can be sealed to that key either
	}
	e.namedAt = at
	return []*card.Card{draft}
}
