package desk

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// This file finds the addresses that devices are told to call, and that have no device themselves.

// callers has, for each duty address that the ledger's rows give, the people who call it, or Everyone. It leaves out someone who
// can make no call, and someone to whom another desk has given other addresses.
func (l *ledger) callers() map[string][]string {
	callers := make(map[string][]string)
	for _, of := range l.names(dutyPrefix) {
		row, _ := l.dutyRow(of)
		n := l.entry(of).read(l.roster)
		if marked, isMarked := newestOwnDuty(n.Records()); isMarked && marked.After(row.setAt) || n.Holder == nil && !n.MayBeInvited() && l.isUnstaffed(of) {
			continue
		}
		for _, duty := range row.Duty {
			callers[duty] = append(callers[duty], of)
		}
	}
	return callers
}

// cardsOf lists those of an address's devices that work, as far as the ledger knows.
func (l *ledger) cardsOf(of string) (cards []*card.Card) {
	for slot := 1; slot <= address.Slots; slot++ {
		name := address.Name(of, slot)
		if n := l.entry(name).read(l.roster); n.Holder != nil && addressOf(name, n) == of {
			cards = append(cards, n.Holder)
		}
	}
	return cards
}

// isUnstaffed reports whether the ledger knows an address, and no device of it that works.
func (l *ledger) isUnstaffed(of string) bool {
	return len(l.entry(of).records) > 0 && len(l.cardsOf(of)) == 0
}

func warnUnstaffed(of string) string {
	return fmt.Sprintf("calls for help go to %s, which has NO working device that this desk knows of: run driftwood-ops duty, which looks for others. "+
		"Then give it one with driftwood-ops add-device --duty, or name other addresses", of)
}

// A post is an address that must have a device, with those that the ledger knows.
type post struct {
	cards   []*card.Card
	warning string // if they have all ended
}

// unstaffed has a warning for each such address, going by the ledger. It also returns the others.
func (l *ledger) unstaffed() (warnings []string, staffed []post) {
	add := func(of, warning string) {
		if l.isUnstaffed(of) {
			warnings = append(warnings, warning)
		} else if cards := l.cardsOf(of); cards != nil {
			staffed = append(staffed, post{cards, warning})
		}
	}
	for _, of := range slices.Sorted(maps.Keys(l.callers())) {
		add(of, warnUnstaffed(of))
	}
	if of, _ := l.directory(); of != "" {
		add(of, fmt.Sprintf("the directory, %s, has no working device that this desk knows of: run driftwood-ops directory %[1]s, which looks for others. Then invite it again, or run driftwood-ops directory --none", of))
	}
	return warnings, staffed
}

// unstaffedElsewhere needs no key. It has a warning for each of those whose cards another desk has all ended.
func unstaffedElsewhere(ctx context.Context, b *roster.Bundle, relays Relays, staffed []post) (warnings []string) {
	asked := make(map[string][]*card.Card)
	for _, p := range staffed {
		for _, c := range p.cards {
			asked[c.Name] = []*card.Card{c}
		}
	}
	if len(asked) == 0 {
		return nil
	}
	lacking, _ := probe(ctx, b, relays, asked, onDuty)
	denials := make(map[string]int)
	for _, name := range slices.Concat(slices.Collect(maps.Values(lacking))...) {
		denials[name]++
	}
	for _, p := range staffed {
		if !slices.ContainsFunc(p.cards, func(c *card.Card) bool { return denials[c.Name] < quorum }) {
			warnings = append(warnings, p.warning)
		}
	}
	return warnings
}

// Unstaffed asks the relays about the duty addresses that are in use and the directory, and has a warning for each that has no working device.
// Given the names that a command has ended, it does nothing unless one of those was such a device.
func (d *Desk) Unstaffed(ctx context.Context, b *roster.Bundle, ended ...string) (warnings []string, err error) {
	var addresses, callers []string
	err = inspect(d.folder, b, func(l *ledger) error {
		addresses = slices.Sorted(maps.Keys(l.callers()))
		if of, _ := l.directory(); of != "" {
			addresses = append(addresses, of)
		}
		return nil
	})
	isInUse := func(name string) bool {
		of, _ := address.Split(name)
		return slices.Contains(addresses, of)
	}
	if err != nil || ended != nil && !slices.ContainsFunc(ended, isInUse) {
		return nil, err
	}
	if _, err := d.People(ctx, b, addresses); err != nil {
		return nil, err
	}
	err = inspect(d.folder, b, func(l *ledger) error {
		for of, people := range l.callers() {
			if l.isUnstaffed(of) && !slices.Contains(people, Everyone) {
				callers = append(callers, people...)
			}
		}
		return nil
	})
	if err == nil {
		_, err = d.People(ctx, b, callers) // another desk may have revoked them, or given them other addresses
	}
	if err != nil {
		return nil, err
	}
	err = inspect(d.folder, b, func(l *ledger) error {
		warnings, _ = l.unstaffed()
		return nil
	})
	return warnings, err
}
