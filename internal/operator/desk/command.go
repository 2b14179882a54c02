package desk

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A command is one run of read, decide and publish, for some names under one roster.
type command struct {
	*Desk
	ctx    context.Context
	bundle *roster.Bundle
	roster *roster.Roster

	names    []string            // those whose owners have answered
	entries  map[string]*entry   // as of the last transaction
	edition  uint64              // likewise: the highest serial of the settings
	digest   uint64              // likewise: of their values, or zero if there are none
	joiners  map[string]joiner   // the devices that it enrols
	unshared []setting           // likewise: those that only the ledger has, which another desk may have changed unseen
	results  map[string]*Outcome // of every name that was asked about
	last     *sight
	signed   []*card.Card // and not yet spread
	spreads  bool
	insists  bool // it waits for an owner that is slower than the other two
	// The ledger lacks the command's roster, and gets it only once two owners hold it. It may never have been
	// published, and relays are shown the ledger's rosters.
	unproven bool
	resumed  map[string]bool // the names for which it has taken up an earlier command's work

	mu          sync.Mutex // guards the rest, which visits share
	history     *holder.History
	newRosters  []*roster.Bundle
	sharedWith  map[roster.Key]bool
	met         map[wire.Signature]bool // verified, or from the ledger
	learned     map[string][]*card.Card // by name
	done, total int
}

func (d *Desk) begin(ctx context.Context, b *roster.Bundle, known func(*ledger) []string) (*command, error) {
	if err := d.CheckActive(b.Roster); err != nil {
		return nil, err
	}
	c := &command{
		Desk: d, ctx: ctx, bundle: b, roster: b.Roster, resumed: make(map[string]bool), joiners: make(map[string]joiner),
		entries: make(map[string]*entry), results: make(map[string]*Outcome),
		sharedWith: make(map[roster.Key]bool), met: make(map[wire.Signature]bool), learned: make(map[string][]*card.Card),
	}
	return c, inspect(d.folder, b, func(l *ledger) error {
		c.history = l.history()
		c.unproven = c.history.Add(b)
		names := known(l)
		l.expect(len(names))
		for _, name := range names {
			c.entries[name] = l.entry(name)
			for _, record := range c.entries[name].records {
				c.met[record.Sig] = true
			}
		}
		return nil
	})
}

// everyName lists, in order, the names that the ledger or an owner has records of.
func (c *command) everyName() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(c.entries)), maps.Keys(c.learned))
	slices.Sort(names)
	return slices.Compact(names)
}

// transact gives work the entries afresh, since other programs share the folder, with all that
// the owners have shown.
func (c *command) transact(work func(*ledger) error) error {
	return transact(c.folder, c.bundle, func(l *ledger) error {
		key := roster.KeyOf(c.key)
		l.set(enrollerKey, key[:])
		for _, b := range c.newRosters {
			l.putRoster(b)
		}
		c.followSettings(l)
		l.expect(len(c.names))
		for _, name := range c.names {
			c.entries[name] = l.entry(name)
			c.entries[name].add(c.learned[name]...)
		}
		if err := work(l); err != nil {
			return err
		}
		restored := c.restored()
		for _, name := range c.names {
			c.entries[name].judge(c.roster)
			c.vouchLess(c.entries[name], restored)
			l.putEntry(c.entries[name])
		}
		return nil
	})
}

func (c *command) sign(e *entry, drafts ...*card.Card) (records []*card.Card) {
	for _, draft := range drafts {
		records = append(records, card.Reissue(c.roster.Network, c.key, draft, draft.Serial))
	}
	c.keep(e, records)
	return records
}

// signAll is sign for a long list, by name.
func (c *command) signAll(drafts []*card.Card) {
	inParallel(len(drafts), func(i int) { *drafts[i] = *card.Reissue(c.roster.Network, c.key, drafts[i], drafts[i].Serial) })
	for _, record := range drafts {
		c.keep(c.entries[record.Name], []*card.Card{record})
	}
}

func (c *command) keep(e *entry, records []*card.Card) {
	e.add(records...)
	e.unconfirmed = e.unconfirmed || len(records) > 0
	c.signed = append(c.signed, records...)
	for _, record := range records {
		c.met[record.Sig] = true
	}
}

func (c *command) outcomes(names []string) (outcomes []Outcome) {
	told := make(map[string]bool)
	for _, name := range names {
		if !told[name] && (name != settingsName || c.results[name].Err != nil) {
			told[name], outcomes = true, append(outcomes, *c.results[name])
		}
	}
	return outcomes
}
