package desk

import (
	"bytes"
	"context"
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
			e.rename(displayNames[name], b.Roster, d.Now())
			l.putEntry(e)
		}
		return nil
	})
}

// rename notes the operator's wish, and dates it after every nameplate that the desk knows of.
func (e *entry) rename(displayName string, r *roster.Roster, now time.Time) {
	if e.displayName != displayName || e.wasRenamedElsewhere(r) {
		e.displayName, e.namedAt = displayName, e.nextNaming(r, now)
	}
}

// lastNaming is the date of the name's newest nameplate, or zero.
func (e *entry) lastNaming(r *roster.Roster) (last time.Time) {
	for _, record := range e.read(r).Records() {
		if terms := record.Terms(); terms.Nameplate != nil && terms.Signed.After(last) {
			last = terms.Signed
		}
	}
	return last
}

func (e *entry) nextNaming(r *roster.Roster, now time.Time) time.Time {
	return time.Unix(max(now.Unix(), e.lastNaming(r).Unix()+1), 0)
}

// wasRenamedElsewhere reports whether the ledger's display name may be out of date. Only its device can read a nameplate.
func (e *entry) wasRenamedElsewhere(r *roster.Roster) bool { return e.lastNaming(r).After(e.namedAt) }

// SetDisplayNames signs people's display names, and leaves each with the relays for its own device. An empty one
// withdraws the last. The outcome of a name that has changed has a Card. A name without a device gets its display name
// when this desk enrols one.
func (d *Desk) SetDisplayNames(ctx context.Context, b *roster.Bundle, displayNames map[string]string) ([]Outcome, error) {
	displayNames, err := d.withKnownSlots(b, displayNames)
	if err != nil {
		return nil, err
	}
	return d.signNameplates(ctx, b, slices.Collect(maps.Keys(displayNames)), func(c *command, e *entry) error {
		e.rename(displayNames[e.name], c.roster, c.Now())
		return nil
	})
}

// signNameplates brings some devices' nameplates up to date, but for those whose entries cannot be prepared.
func (d *Desk) signNameplates(ctx context.Context, b *roster.Bundle, names []string, prepare func(*command, *entry) error) ([]Outcome, error) {
	c, err := d.read(ctx, b, names)
	if err != nil {
		return nil, err
	}
	if err := c.unread(); err != nil {
		return nil, err
	}
	refusals := make(map[string]error)
	err = c.transact(func(*ledger) error {
		var drafts []*card.Card
		for _, name := range c.names {
			e := c.entries[name]
			if err := prepare(c, e); err != nil {
				refusals[name] = err
				continue
			}
			n := e.read(c.roster)
			if n.Holder != nil && !c.isUpToDate(n.Nameplate(n.Holder.KeyID()), e, n.Holder) {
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
	for name, refusal := range refusals {
		c.results[name].Err = refusal
	}
	return c.outcomes(c.names), err
}

// nameplate drafts the record that gives a device its display name and its profile, unless the name has never had either.
func (c *command) nameplate(e *entry, device *card.Card) []*card.Card {
	if _, hasProfile := c.profileOf(device); !hasProfile && !c.common.HasDirectory && e.displayName == "" && e.lastNaming(c.roster).IsZero() {
		return nil
	}
	at := e.nextNaming(c.roster, c.Now())
	draft, err := c.sealNameplate(e, device, at)
	if err != nil {
		return nil // no mail can be sealed to that key either
	}
	e.namedAt = at
	return []*card.Card{draft}
}

// sealNameplate gives the same bytes at every copy of the desk, so that each can tell what another has signed.
func (c *command) sealNameplate(e *entry, device *card.Card, at time.Time) (*card.Card, error) {
	contents, to := c.common, device.KeyID()
	contents.Plate = nameplate.Sign(c.roster.Network, c.key, e.name, e.displayName, at)
	contents.Profile, contents.HasProfile = c.profileOf(device)
	return contents.Record(device, c.derive("driftwood nameplate seal 1", append(to[:], contents.Bytes()...)))
}

// isUpToDate reports whether a device's newest nameplate, which may be nil, is known to bear the entry's display name.
func (c *command) isUpToDate(newest *card.Card, e *entry, device *card.Card) bool {
	if newest == nil {
		return false
	}
	same, err := c.sealNameplate(e, device, newest.Terms().Signed)
	return err == nil && bytes.Equal(same.Terms().Nameplate, newest.Terms().Nameplate)
}
