package desk

import (
	"context"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A mark is a desk's word to every other desk, and to every copy of itself. It travels as a nameplate for no device and
// with no date, which relays keep and show to no device. Its kind takes the place of the device's key.

func draftMark(name string, kind wire.KeyID, mark wire.Layout) *card.Card {
	draft := &card.Card{Name: name, Revoked: true}
	draft.SetTerms(card.Terms{SealedTo: kind, Nameplate: wire.Marshal(nil, mark)})
	return draft
}

// readMark fills mark, and reports whether the record is one of that kind.
func readMark(record *card.Card, kind wire.KeyID, mark wire.Layout) bool {
	terms := record.Terms()
	return terms.SealedTo == kind && wire.Unmarshal(terms.Nameplate, mark) == nil
}

// signFor reads some names, signs what draft returns for each, and has their owners store that.
func (d *Desk) signFor(ctx context.Context, b *roster.Bundle, names []string, draft func(*command, *ledger, *entry) []*card.Card) error {
	if len(names) == 0 {
		return nil
	}
	c, err := d.read(ctx, b, names)
	if err != nil {
		return err
	}
	err = c.transact(func(l *ledger) error {
		var drafts []*card.Card
		for _, name := range c.names {
			drafts = append(drafts, draft(c, l, c.entries[name])...)
		}
		c.signAll(drafts)
		return nil
	})
	if err == nil {
		err = c.finish(nil)
	}
	if err != nil {
		return err
	}
	return Failures(c.outcomes(names))
}
