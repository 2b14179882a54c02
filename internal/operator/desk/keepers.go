package desk

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A new store takes it that a name has no card once all cells but two have shown none, or any one in a small network. A
// device whose card was in fewer cells could thus be forgotten, and never be revoked.

// leaveWithKeepers gives the first cards that their owners have stored to their other keepers, and fails each name whose
// card is then in too few cells. The next cell in line stands in for a keeper that does not show the card, and passes it on later.
func (c *command) leaveWithKeepers() {
	owed := make(map[string][]*card.Card)
	names := slices.DeleteFunc(slices.Clone(c.names), func(name string) bool {
		owed[name] = c.entries[name].read(c.roster).Records()
		return c.results[name].Err != nil || slices.ContainsFunc(owed[name], endsSomething)
	})
	failed := make(map[int]error) // by cell
	for len(names) > 0 && len(c.roster.Cells) > 1 {
		errands, chosen := make(map[int]*errand), make(map[string][]int)
		for _, name := range names {
			chosen[name], c.results[name].Err = c.otherKeepers(name, failed)
			for _, cell := range chosen[name] {
				if errands[cell] == nil {
					errands[cell] = new(errand)
				}
				errands[cell].give, errands[cell].names = append(errands[cell].give, owed[name]...), append(errands[cell].names, name)
			}
		}
		s := c.visit(errands)
		names = slices.DeleteFunc(names, func(name string) bool {
			lacking := slices.DeleteFunc(chosen[name], func(cell int) bool { return s.showing(cell, owed[name]).quorate() })
			for _, cell := range lacking {
				failed[cell] = notStored(s.failure[cell])
			}
			return len(lacking) == 0
		})
	}
}

// otherKeepers picks the cells that are to have a name's card besides its home, and passes over those that have failed.
func (c *command) otherKeepers(name string, failed map[int]error) ([]int, error) {
	line := c.roster.CellsInLine(name)[1:]
	needed := min(len(line), roster.KeepingCells-1)
	if sound := slices.DeleteFunc(slices.Clone(line), func(cell int) bool { return failed[cell] != nil }); len(sound) >= needed {
		return sound[:needed], nil
	}
	cell := line[slices.IndexFunc(line, func(cell int) bool { return failed[cell] != nil })]
	return nil, fmt.Errorf("%w. Cell %s must keep a copy of its card: bring that cell back, or replace it", failed[cell], c.roster.Cells[cell].Name)
}

// leaveEverywhere gives every relay the cards that may be further devices', since a sender asks its own cell which devices a person
// has. It notes the relays that do not show them.
func (c *command) leaveEverywhere() {
	all, owed := errand{}, make(map[string][]*card.Card)
	for _, name := range c.names {
		e := c.entries[name]
		if n := e.read(c.roster); c.results[name].Err == nil && n.Holder != nil && (n.IsSlot() || e.unconfirmed) {
			owed[name] = []*card.Card{n.Holder}
			all.give, all.names = append(all.give, n.Holder), append(all.names, name)
		}
	}
	if len(owed) == 0 {
		return
	}
	s := c.visit(c.everywhere(all))
	for name, records := range owed {
		for cell, seated := range c.roster.Cells {
			showing := s.showing(cell, records)
			c.results[name].Unaware = append(c.results[name].Unaware, absent(seated, showing)...)
			if !showing.quorate() {
				c.results[name].wait = c.waitForUnawareCell(records[0])
			}
		}
	}
}

// errUnawareCell is for a call that must be repeated.
var errUnawareCell = errors.New("a cell has not shown this further device's card, so the device joins only when that cell can no longer call her mail saved without it")

// waitForUnawareCell is how long a person's further device must still wait for its pass. A cell that lacks its card may be cut
// off and running, and goes on saying that she has no such device until it has found that out.
func (c *command) waitForUnawareCell(joining *card.Card) (wait time.Duration) {
	wait = wire.ApartWithin
	_ = transact(c.folder, c.bundle, func(l *ledger) error { // without its row, the next try waits as long again
		if !joining.Terms().Role.IsSlot() && len(l.cardsOf(joining.Name)) < 2 {
			wait = 0
			return nil
		}
		var row joiningRow
		if wire.Unmarshal(l.get(joiningPrefix+joining.Name), &row) != nil || row.key != joining.KeyID() || row.due.Sub(c.Now()) > wait+time.Second {
			row = joiningRow{joining.KeyID(), c.Now().Add(wait + time.Second).Truncate(time.Second)}
			l.set(joiningPrefix+joining.Name, wire.Marshal(nil, &row))
		}
		wait = max(row.due.Sub(c.Now()), 0)
		return nil
	})
	return wait
}

// A joiningRow says when such a device may have its pass.
type joiningRow struct {
	key wire.KeyID
	due time.Time
}

func (r *joiningRow) Code(c *wire.Coder) { c.Fixed(r.key[:]); c.Time(&r.due) }
