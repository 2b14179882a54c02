package desk

import (
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// A command ends by giving its records to their owners, and reading them back.

// mostRounds ends a race with a desk that keeps signing.
const mostRounds = 8

// ErrNotStored reports a record that is in the ledger, and on fewer than two of its owners.
var ErrNotStored = errors.New("it is signed, but NOT published")

var errOutrun = errors.New("another desk keeps signing for this name: find out who, and run the command again")

// publish gives the owners all that the desk has of the names, and reads it back. Revise, which
// may be nil, can sign again for what that shows, and reports whether it did.
//
// A name's records are stored once two owners show them. If they end a key, they are done only
// when all three have shown them twice. Once is not enough: an owner may be burned after it has
// answered, and its replacement may copy from a cellmate that has not been given them yet.
// The other cells must then show them too: see confirmEverywhere.
func (c *command) publish(revise func(*ledger, *entry) bool) error {
	stored, confirmed, ending := make(map[string]bool), make(map[string]int), make(map[string][]*card.Card)
	have := make(map[string]seats)
	for names, round := c.names, 1; len(names) > 0; round++ {
		errands, owed := c.errands(names), make(map[string][]*card.Card)
		for _, name := range names {
			cell := c.roster.Home(name)
			for _, record := range c.entries[name].records {
				if record.Standing(c.roster) != card.Void {
					owed[name] = append(owed[name], record)
				}
				if c.shownAtHome(record) != allSeats {
					errands[cell].give = append(errands[cell].give, record)
				}
			}
		}
		c.last = c.visit(errands)
		if c.insists {
			c.insist(c.last, errands)
		}
		if c.spreads {
			c.spreadStored()
		}
		var again []string
		err := c.transact(func(l *ledger) error {
			for _, name := range names {
				e, result, cell := c.entries[name], c.results[name], c.roster.Home(name)
				if c.yield(e) || revise != nil && revise(l, e) {
					stored[name], confirmed[name], have[name], result.Err = false, 0, 0, errOutrun
					delete(ending, name)
					again = append(again, name)
					continue
				}
				showing := c.last.showing(cell, owed[name])
				stored[name] = stored[name] || (showing & c.heard(c.last, cell)).quorate()
				if !stored[name] {
					result.Err = notStored(c.last.failure[cell])
					continue
				}
				c.settle(e)
				result.Err, result.Missing, e.unconfirmed = nil, nil, false
				if !slices.ContainsFunc(owed[name], endsSomething) {
					continue
				}
				result.Missing = absent(c.roster.Cells[cell], showing&c.last.complete[cell])
				have[name] |= showing &^ strangers(c.Own, c.roster.Cells[cell])
				result.serving = absent(c.roster.Cells[cell], have[name])
				confirmed[name]++
				e.unconfirmed = len(result.Missing) > 0 || confirmed[name] < 2
				if e.unconfirmed && len(result.Missing) == 0 {
					again = append(again, name)
				}
				if !e.unconfirmed && len(c.roster.Cells) > 1 {
					e.unconfirmed, ending[name] = true, owed[name]
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		names = again
		if round >= mostRounds {
			names = slices.DeleteFunc(names, func(name string) bool { return !stored[name] })
		}
	}
	return c.confirmEverywhere(ending)
}

func endsSomething(record *card.Card) bool {
	return record.Revoked && !holder.IsNotice(record) || len(holder.Ends(record)) > 0
}

func notStored(cause error) error {
	if cause == nil {
		cause = errors.New("its relays answer, and do not take it. They keep only so many records of one enroller: if you have not signed a great many, its key is stolen, so replace every enroller")
	}
	return fmt.Errorf("%w: %w", ErrNotStored, cause)
}

func absent(cell roster.Cell, there seats) (names []string) {
	for seat, relay := range cell.Relays {
		if there&(1<<seat) == 0 {
			names = append(names, relay.Name)
		}
	}
	return names
}

// forOwnersOnly reports whether a record is a first card or a notice. Owners pass those to whoever needs them.
func forOwnersOnly(record *card.Card) bool { return holder.Plain(record) }

// spread hurries ends to the other cells. They would get there anyway, so it cannot fail.
func (c *command) spread(records []*card.Card) {
	records = slices.DeleteFunc(records, forOwnersOnly)
	if len(c.roster.Cells) > 1 && len(records) > 0 {
		_ = c.relays.PublishCards(c.ctx, c.bundle, records)
	}
}

// finish runs publish, and passes each new record on to the other cells as soon as two owners show it.
func (c *command) finish(revise func(*ledger, *entry) bool) error {
	c.spreads = true
	return c.publish(revise)
}

func (c *command) spreadStored() {
	var stored []*card.Card
	c.signed = slices.DeleteFunc(c.signed, func(record *card.Card) bool {
		isStored := c.shownAtHome(record).quorate()
		if isStored {
			stored = append(stored, record)
		}
		return isStored
	})
	c.Meanwhile(func() { c.spread(stored) })
}

func (c *command) storedEnds() []*card.Card {
	return slices.DeleteFunc(slices.Clone(c.signed), func(record *card.Card) bool { return forOwnersOnly(record) || c.results[record.Name].Err != nil })
}
