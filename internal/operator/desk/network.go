package desk

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
)

// This file keeps a revocation alive even if its name's whole cell is lost.

// confirmEverywhere gives every relay the records that end some names' keys, once their owners have them,
// and has each relay show them twice. Every relay needs them, since a mailbox may move to any cell, and a
// new store copies from any.
func (c *command) confirmEverywhere(ending map[string][]*card.Card) error {
	names := slices.Sorted(maps.Keys(ending))
	for pass := 0; pass < 2 && len(names) > 0; pass++ {
		all, errands := &errand{names: names}, make(map[int]*errand)
		for _, name := range names {
			if pass == 0 {
				all.give = append(all.give, ending[name]...)
			}
		}
		for cell := range c.roster.Cells {
			errands[cell] = all
		}
		s := c.visit(errands)
		for _, name := range names {
			for cell, seated := range c.roster.Cells {
				c.results[name].Missing = append(c.results[name].Missing, absent(seated, s.showing(cell, ending[name]))...)
			}
		}
		names = slices.DeleteFunc(names, func(name string) bool { return len(c.results[name].Missing) > 0 })
	}
	if len(names) == 0 {
		return nil
	}
	return transact(c.folder, c.bundle, func(l *ledger) error {
		for _, name := range names {
			// Another program may have signed more for it meanwhile.
			if e := l.entry(name); len(e.records) == len(c.entries[name].records) {
				e.unconfirmed = false
				l.putEntry(e)
			}
		}
		return nil
	})
}

var errNoWitness = errors.New("the relays that answer cannot give each other every record")

// ErrOtherDesks reports relays that had lost their records, and now have this desk's.
var ErrOtherDesks = errors.New("the relays had lost their records. They now have this desk's, and deliver NOTHING yet (or, beside a sound cell, only cannot say who is enrolled), since another desk or a copy of this one may have revoked more. " +
	"Run driftwood-ops republish at each of those that is left. Then, or if there is none, run it with --last-desk")

// refillNetwork makes the desk the witness that new stores need, if the relays cannot fill
// each other. The ledger may be stale, so it is the last resort: it waits for any cell or removed relay that may know
// more, adds whatever the relays still have, and refills only cells whose three relays all answered. Only the
// operator knows whether the folder has copies, so the relays are told to deliver only on her word that this is the last.
func (c *command) refillNetwork() error {
	states := c.visit(c.everywhere(errand{names: []string{}}))
	if states.hasWitness() && states.isCatchingUp() {
		c.look(c.everywhere(errand{names: []string{}})) // several new cells may still be copying
		states = c.last
	}
	if states.fillsItself() {
		return nil
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(states.answered)), seats.quorate) {
		return states.failure[0]
	}
	for cell, seated := range c.roster.Cells {
		if !states.answered[cell].quorate() {
			return fmt.Errorf("%w, and cell %s may know of some that this desk does not: bring it back, or replace it if it is gone", errNoWitness, seated.Name)
		}
	}
	if c.Awaited != nil {
		if awaited := c.Awaited(c.ctx); len(awaited) > 0 {
			return fmt.Errorf("%w, and the removed %s may know of some that this desk does not: let the new relays reach them or, if they are seized or gone, run driftwood-ops status --write-off %s",
				errNoWitness, Some(awaited), strings.Join(awaited, ","))
		}
	}
	read := c.visit(c.everywhere(errand{}))
	refills := make(map[int]*errand)
	for cell := range c.roster.Cells {
		// While any cell knows who is revoked, a relay that does not must hear it from there.
		refills[cell] = &errand{names: []string{}, all: c.LastDesk && (!read.hasWitness() || read.informed[cell] == allSeats)}
	}
	for _, name := range c.everyName() {
		records := slices.Clone(c.learned[name])
		if e := c.entries[name]; e != nil {
			mayBeTakenBack := func(record *card.Card) bool {
				return e.trial != nil && e.trial.record.Sig == record.Sig && read.shown[c.roster.Home(name)][record.Sig] == 0
			}
			records = append(records, slices.DeleteFunc(slices.Clone(e.records), mayBeTakenBack)...)
		}
		plain, keepers := holder.Plain(records...), c.roster.Keepers(name)
		for cell, refill := range refills {
			if !plain || slices.Contains(keepers, cell) {
				refill.give = append(refill.give, records...)
			}
		}
	}
	maps.DeleteFunc(refills, func(cell int, _ *errand) bool { return read.answered[cell] != allSeats })
	given := c.visit(refills)
	c.look(c.everywhere(errand{names: []string{}}))
	if c.last.fillsItself() {
		return nil
	}
	for cell, seated := range c.roster.Cells {
		if given.answered[cell] != allSeats {
			return fmt.Errorf("%w, and cell %s has NOT taken this desk's: run this again when its three relays answer", errNoWitness, seated.Name)
		}
	}
	if c.LastDesk {
		return fmt.Errorf("%w, though the relays have taken this desk's: run this again when they can reach each other", errNoWitness)
	}
	return ErrOtherDesks
}

func (s *sight) hasWitness() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.informed)), seats.quorate)
}

// isCatchingUp reports whether some cell is short only for relays that are catching up.
func (s *sight) isCatchingUp() bool {
	for cell, answered := range s.answered {
		if answered.quorate() && !s.complete[cell].quorate() {
			return true
		}
	}
	return false
}

// fillsItself reports whether the relays need no desk: some cell can tell the others who is revoked, and none that knows
// that still lacks first cards. Only a relay knows which cells it needs those from, so the desk goes by what each says.
func (s *sight) fillsItself() bool {
	for cell, informed := range s.informed {
		if informed.quorate() && !s.complete[cell].quorate() {
			return false
		}
	}
	return s.hasWitness()
}
