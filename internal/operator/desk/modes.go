package desk

import (
	"context"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// A Postscript is what a pass is to carry besides its card, or why the pass must be withheld.
type Postscript struct {
	Text string
	Err  error
}

// BridgesOnly says which of some names may use only bridges. It asks no relay, so it is for names that a command has just read.
func (d *Desk) BridgesOnly(b *roster.Bundle, names []string) (map[string]bool, error) {
	only := make(map[string]bool)
	return only, inspect(d.folder, b, func(l *ledger) error {
		l.expect(len(names))
		for _, name := range names {
			if l.entry(name).read(b.Roster).BridgesOnly() {
				only[name] = true
			}
		}
		return nil
	})
}

// SetBridgesOnly leaves word with the relays, for every other desk and every copy of this one, on whether some names may use only bridges.
func (d *Desk) SetBridgesOnly(ctx context.Context, b *roster.Bundle, names []string, only bool) error {
	if len(names) == 0 {
		return nil
	}
	c, err := d.read(ctx, b, names)
	if err != nil {
		return err
	}
	if err := c.unread(); err != nil {
		return err
	}
	err = c.transact(func(*ledger) error {
		var drafts []*card.Card
		var wrong problems
		for _, name := range c.names {
			n := c.entries[name].read(c.roster)
			if only && n.UsesWeb() {
				wrong.add(name, ErrUsesWeb)
			}
			drafts = append(drafts, n.SetBridgesOnly(only)...)
		}
		if wrong.count == 0 {
			c.signAll(drafts)
		}
		return wrong.err()
	})
	if err == nil {
		err = c.finish(nil)
	}
	if err != nil {
		return err
	}
	return Failures(c.outcomes(names))
}

// checkMode comes before a name is given to a new key, so that no old phone is cut off for a pass that cannot be written.
func (c *command) checkMode(name string) error {
	if c.CheckPass == nil {
		return nil
	}
	if n := c.entries[name].read(c.roster); n.Taken() || n.BridgesOnly() {
		return c.CheckPass(c.bundle, name, n.BridgesOnly())
	}
	return nil
}
