package desk

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// A command begins by reading its names' records from their owners.

const (
	// A relay that has just started is asked again, ever less often. The pauses add up to 30 s.
	firstPause, longestPause = 250 * time.Millisecond, 2 * time.Second
	catchUpTries             = 17
)

// read starts a command by asking the owners of some names. A name whose owners do not answer is
// left out of c.names, with the reason in its result. It then resumes what was left open for them.
func (d *Desk) read(ctx context.Context, b *roster.Bundle, names []string) (*command, error) {
	c, err := d.readOnly(ctx, b, names)
	if err != nil {
		return nil, err
	}
	return c, c.resume(false)
}

func (d *Desk) readOnly(ctx context.Context, b *roster.Bundle, names []string) (*command, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	c, err := d.begin(ctx, b, func(*ledger) []string { return names })
	if err != nil {
		return nil, err
	}
	c.look(c.errands(names))
	c.admit(names)
	return c, nil
}

// readAll starts a command by asking every cell for all its names, or only for those that have more than a first card. Unread
// is why some cells did not answer.
func (d *Desk) readAll(ctx context.Context, b *roster.Bundle, endedOnly bool) (c *command, unread, err error) {
	c, err = d.begin(ctx, b, func(l *ledger) []string {
		if endedOnly {
			return l.openOrEnded()
		}
		return l.names(entryPrefix)
	})
	if err != nil {
		return nil, nil, err
	}
	c.look(c.everywhere(errand{endedOnly: endedOnly}))
	silent := c.silentCells()
	for _, cell := range silent {
		unread = errors.Join(unread, c.last.failure[cell])
	}
	if len(silent) == len(c.roster.Cells) || errors.Is(unread, ErrNewerRoster) {
		return nil, nil, unread
	}
	return c, unread, nil
}

// silentCells lists those of which the last visit has not heard two relays.
func (c *command) silentCells() (silent []int) {
	for cell := range c.roster.Cells {
		if !c.heard(c.last, cell).quorate() {
			silent = append(silent, cell)
		}
	}
	return silent
}

func (c *command) everywhere(e errand) map[int]*errand {
	errands := make(map[int]*errand)
	for cell := range c.roster.Cells {
		errands[cell] = &e
	}
	return errands
}

// errands asks for some names at their owners, and for the settings, which every relay has.
func (c *command) errands(names []string) map[int]*errand {
	errands := make(map[int]*errand)
	for _, name := range names {
		cell := c.roster.Home(name)
		if errands[cell] == nil {
			errands[cell] = &errand{names: []string{settingsName}}
		}
		errands[cell].names = append(errands[cell].names, name)
	}
	return errands
}

// heard is the owners of a cell whose answers count. One that has not caught up may lack the record that
// decides a name, and one that the operator does not know may be a thief's.
func (c *command) heard(s *sight, cell int) seats {
	return s.complete[cell] &^ strangers(c.Own, c.roster.Cells[cell])
}

// strangers is the seats of a cell that the operator's own roster, which may be nil, gives to others.
func strangers(own *roster.Roster, cell roster.Cell) (unknown seats) {
	if own == nil {
		return 0
	}
	for seat, relay := range cell.Relays {
		if _, _, known := own.Find(relay.Key); !known {
			unknown |= 1 << seat
		}
	}
	return unknown
}

// shownAtHome is the owners that showed a record at the last visit.
func (c *command) shownAtHome(record *card.Card) seats {
	return c.last.shown[c.roster.Home(record.Name)][record.Sig]
}

// look visits the owners, and again while a cell is short only for relays that are catching up.
func (c *command) look(errands map[int]*errand) {
	for try := 1; ; try++ {
		c.last = c.visit(errands)
		if !c.last.isCatchingUp() || try == catchUpTries || c.ctx.Err() != nil {
			return
		}
		c.Sleep(min(firstPause<<try, longestPause))
	}
}

// admit lets the command sign for those of the names of which it has read two owners.
func (c *command) admit(names []string) {
	for _, name := range names {
		c.results[name] = &Outcome{Name: name}
		if cell := c.roster.Home(name); c.heard(c.last, cell).quorate() {
			c.names = append(c.names, name)
		} else {
			c.results[name].Err = c.last.failure[cell]
		}
	}
}

// unread is why some name's owners could not be read, or nil.
func (c *command) unread() error {
	for _, name := range slices.Sorted(maps.Keys(c.results)) {
		if err := c.results[name].Err; err != nil {
			return err
		}
	}
	return nil
}
