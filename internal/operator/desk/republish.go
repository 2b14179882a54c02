package desk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

var errNothingOwed = errors.New("this desk owes no revocation of that name, so there is nothing to keep: check the spelling")

// Republish finishes all that earlier commands left open, noted revocations included, and gives
// the relays every record in the ledger again. It has an outcome for each name. Keep is the names
// whose devices the operator has found to be the right ones, after ErrNewDevice or ErrNotWiped. With
// ErrOtherDesks there are outcomes too.
func (d *Desk) Republish(ctx context.Context, b *roster.Bundle, keep ...string) ([]Outcome, error) {
	outcomes, err := d.republish(ctx, b, keep)
	if err == nil {
		_ = d.ShareSeats(ctx, b) // a name whose owners do not answer has failed already
		_ = d.shareOwnDuty(ctx, b)
	}
	for round := 1; err == nil; round++ {
		open, noted, err := d.followOrders(ctx, b, keep)
		if err != nil {
			return nil, err
		}
		if !noted || round == mostRounds {
			for i := range outcomes {
				outcomes[i].doubtOthers(open[outcomes[i].Name])
			}
			return outcomes, nil
		}
		earlier := outcomes
		if outcomes, err = d.republish(ctx, b, nil); err != nil {
			return outcomes, err
		}
		keepNews(outcomes, earlier)
	}
	return outcomes, err
}

// keepNews adds to some outcomes, which are in order, what an earlier pass did for their names.
func keepNews(outcomes, earlier []Outcome) {
	for _, old := range earlier {
		if i, found := slices.BinarySearchFunc(outcomes, old.Name, func(o Outcome, name string) int { return strings.Compare(o.Name, name) }); found {
			o := &outcomes[i]
			o.Revoked, o.Withdrew, o.Err = o.Revoked || old.Revoked, o.Withdrew || old.Withdrew, cmp.Or(o.Err, old.Err)
		}
	}
}

// republish is one pass over the ledger's names.
func (d *Desk) republish(ctx context.Context, b *roster.Bundle, keep []string) ([]Outcome, error) {
	var wrong problems
	c, err := d.begin(ctx, b, func(l *ledger) []string {
		for _, name := range keep {
			if l.entry(name).note == nil {
				wrong.add(name, errNothingOwed)
			}
		}
		return l.names(entryPrefix)
	})
	if err = errors.Join(err, wrong.err()); err != nil {
		return nil, err
	}
	names := c.everyName()
	if err := c.refillNetwork(); err == ErrOtherDesks {
		return c.postponed(names), err
	} else if err != nil {
		return nil, err
	}
	c.look(c.errands(names))
	c.admit(names)
	c.insists = true
	if err := c.resume(false); err != nil {
		return nil, err
	}
	c.insists = false
	c.doubtEnds()
	refused := make(map[string]error)
	err = c.transact(func(l *ledger) error {
		for _, name := range c.names {
			switch e := c.entries[name]; {
			case e.note == nil:
				refused[name] = c.results[name].Err
			case l.neverMet(e):
				e.note, refused[name] = nil, ErrUnknown
			case e.note.signed && slices.Contains(keep, name):
				e.note, c.results[name].Unwiped = nil, nil
			default:
				refused[name] = c.undecided(e)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	read := c.names
	c.names = slices.DeleteFunc(slices.Clone(read), c.hasNothingToPublish)
	if err := c.publish(nil); err != nil {
		return nil, err
	}
	var records []*card.Card
	for _, name := range read {
		if c.results[name].Err == nil {
			records = append(records, c.entries[name].records...)
			c.results[name].Err = refused[name]
		}
	}
	c.doubtEnds()
	c.spread(records)
	return c.outcomes(names), nil
}

// postponed fails the names whose work needs owners that have caught up.
func (c *command) postponed(names []string) (outcomes []Outcome) {
	for _, name := range names {
		outcome, e := Outcome{Name: name}, c.entries[name]
		if e.note != nil || e.trial != nil || e.inherited != nil {
			outcome.Err = errors.New("an earlier command is NOT finished: run this again once the relays deliver")
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// hasNothingToPublish reports whether all three owners have just shown a name's records. A name with a
// record that ends a key is always published again.
func (c *command) hasNothingToPublish(name string) bool {
	e := c.entries[name]
	return !e.open() && !slices.ContainsFunc(e.records, endsSomething) && c.last.showing(c.roster.Home(name), e.records) == allSeats
}
