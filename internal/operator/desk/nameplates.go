package desk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A device is given only its newest nameplate, and only the device can read it. So each one has to say everything: the
// display name, the duty addresses and the directory. A desk that is unsure of one of those signs none.

// Why a device gets no new nameplate.
var (
	errNamedElsewhere = errors.New("another desk has signed its display name: run this there, or first run driftwood-ops sync or names here")
	errDutyElsewhere  = errors.New("another desk has given it duty addresses of its own: run this there, or first run driftwood-ops duty --for with them here")
)

// errLeftAlone is no failure: the nameplate needs no change.
var errLeftAlone = errors.New("it is left alone")

// A nameplate that is dated before this has no display name. It is older than any that has, so it withdraws none.
var firstNaming = time.Unix(1<<30, 0)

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
	if e.displayName != displayName || e.isNameInDoubt(r) {
		e.displayName, e.namedAt, e.doubted = displayName, e.nextNaming(r, now), false
	}
}

// lastNaming is the date of the name's newest nameplate that may have a display name, or zero.
func (e *entry) lastNaming(r *roster.Roster) time.Time { return lastNamingIn(e.read(r).Records()) }

func lastNamingIn(records []*card.Card) (last time.Time) {
	for _, record := range records {
		if terms := record.Terms(); terms.Nameplate != nil && terms.Signed.After(last) && terms.Signed.After(firstNaming) {
			last = terms.Signed
		}
	}
	return last
}

func (e *entry) nextNaming(r *roster.Roster, now time.Time) time.Time {
	return time.Unix(max(now.Unix(), e.lastNaming(r).Unix()+1), 0)
}

// wasRenamedElsewhere reports whether a nameplate that counts is newer than the ledger's display name.
func (e *entry) wasRenamedElsewhere(r *roster.Roster) bool { return e.lastNaming(r).After(e.namedAt) }

// isNameInDoubt reports whether the ledger's display name may be out of date.
func (e *entry) isNameInDoubt(r *roster.Roster) bool { return e.doubted || e.wasRenamedElsewhere(r) }

// SetDisplayNames signs people's display names, and leaves each with the relays for her own devices. An empty one
// withdraws the last. The outcome of a name that has changed has a Card. A name without a device gets its display name
// when this desk enrols one.
func (d *Desk) SetDisplayNames(ctx context.Context, b *roster.Bundle, displayNames map[string]string) ([]Outcome, error) {
	people, err := d.People(ctx, b, slices.Sorted(maps.Keys(displayNames)))
	if err != nil {
		return nil, err
	}
	all := maps.Clone(displayNames)
	var heldUp []Outcome
	for _, p := range people {
		if p.Err != nil {
			delete(all, p.Name)
			heldUp = append(heldUp, Outcome{Name: p.Name, Err: p.Err})
			continue
		}
		for _, name := range p.InUse() {
			// Each device of a duty address bears its own dispatcher's name.
			if _, isListed := displayNames[name]; !isListed && !p.Devices[0].view.Role().Duty {
				all[name] = displayNames[p.Name]
			}
		}
	}
	outcomes, err := d.signNameplates(ctx, b, slices.Collect(maps.Keys(all)), func(c *command, l *ledger, e *entry) error {
		if err := c.checkProfile(l, e); err != nil {
			return err
		}
		e.rename(all[e.name], c.roster, c.Now())
		return nil
	})
	return append(outcomes, heldUp...), err
}

// checkProfile refuses a nameplate whose duty addresses or directory may be out of date.
func (c *command) checkProfile(l *ledger, e *entry) error {
	device := e.read(c.roster).Holder
	if device == nil {
		return nil
	}
	if _, _, isBehind := c.ownDutyOf(l, e, address.Of(device)); isBehind {
		return errDutyElsewhere
	}
	// Release 5.0.0 kept the settings only in its ledger.
	if len(c.unshared) > 0 && e.wasRenamedElsewhere(c.roster) {
		return fmt.Errorf("another desk has signed for it since, and may have changed its duty addresses or the directory: first run driftwood-ops %s here, with today's", c.unshared[0].command)
	}
	return nil
}

// keepWhatIsUnknown also refuses a nameplate that would withdraw a display name which this desk cannot read. No staff list
// has a duty device or the directory, so those need not wait for one.
func keepWhatIsUnknown(c *command, l *ledger, e *entry) error {
	n := e.read(c.roster)
	if n.Holder == nil {
		return nil
	}
	directory, _ := l.directory()
	held := n.Nameplate(n.Holder.KeyID())
	switch isStaff := !n.Role().Duty && address.Of(n.Holder) != directory; {
	case !e.wasRenamedElsewhere(c.roster), held == nil, held.Terms().Signed.Before(firstNaming):
	case isStaff:
		return errNamedElsewhere
	default:
		e.doubted, e.namedAt = true, e.lastNaming(c.roster)
	}
	return c.checkProfile(l, e)
}

// leaveOwnDuty is keepWhatIsUnknown for a change that does not concern those who have duty addresses of their own.
func leaveOwnDuty(c *command, l *ledger, e *entry) error {
	if c.checkProfile(l, e) == errDutyElsewhere && !e.lacksProfile(c.roster) {
		return errLeftAlone
	}
	return keepWhatIsUnknown(c, l, e)
}

// unlessTold is for a change of the settings. It overlooks the refusal of a device that another desk has told of them.
func unlessTold(prepare func(*command, *ledger, *entry) error) func(*command, *ledger, *entry) error {
	return func(c *command, l *ledger, e *entry) error {
		err := prepare(c, l, e)
		n := e.read(c.roster)
		if err == nil || n.Holder == nil || e.lacksProfile(c.roster) || l.get(untoldPrefix+address.Of(n.Holder)) != nil {
			return err
		}
		if held := n.Nameplate(n.Holder.KeyID()); held != nil && held.Terms().Settings == c.digest {
			return errLeftAlone
		}
		return err
	}
}

// signNameplates brings some devices' nameplates up to date, but for those whose entries cannot be prepared.
func (d *Desk) signNameplates(ctx context.Context, b *roster.Bundle, names []string, prepare func(*command, *ledger, *entry) error) ([]Outcome, error) {
	c, err := d.read(ctx, b, names)
	if err != nil {
		return nil, err
	}
	refusals := make(map[string]error)
	err = c.transact(func(l *ledger) error {
		var drafts, carried []*card.Card
		for _, name := range c.names {
			e := c.entries[name]
			n := e.read(c.roster)
			drafts = append(drafts, c.markOwnDuty(l, e, addressOf(name, n))...)
			if err := prepare(c, l, e); err != nil {
				refusals[name] = err
			} else if n.Holder != nil && !c.isUpToDate(l, e, n.Holder) {
				if plate := c.nameplate(l, e, n.Holder); plate != nil {
					drafts, c.results[name].Card = append(drafts, plate), plate
				}
			}
		}
		c.signAll(drafts)
		for _, name := range c.names {
			carried = append(carried, c.entries[name].outdatedPlates(c.roster)...)
		}
		c.signAll(carried)
		return nil
	})
	if err == nil {
		err = c.finish(nil)
	}
	for name, refusal := range refusals {
		if refusal != errLeftAlone {
			c.results[name].Err = refusal
		}
	}
	return c.outcomes(slices.Sorted(slices.Values(names))), err
}

// firstNameplate drafts what a new device is told. It must get a help button even if this desk is unsure of its display name.
func (c *command) firstNameplate(l *ledger, e *entry, device *card.Card) []*card.Card {
	result := c.results[e.name]
	result.Unnamed = e.isNameInDoubt(c.roster)
	_, _, result.CommonDuty = c.ownDutyOf(l, e, address.Of(device))
	if len(c.unshared) > 0 && e.wasRenamedElsewhere(c.roster) {
		return nil
	}
	drafts := c.markOwnDuty(l, e, address.Of(device))
	if plate := c.nameplate(l, e, device); plate != nil {
		drafts = append(drafts, plate)
	}
	return drafts
}

// A joiner is a device that a command enrols, or gives its pass again.
type joiner struct {
	key     wire.KeyID
	isTold  bool   // the command has worked out its nameplate
	edition uint64 // of the settings, then
}

// retell follows the reading back of a new card, and reports whether it has signed the device another nameplate. The settings may
// have changed since its first was signed, at a desk that could not yet see the card.
func (c *command) retell(l *ledger, e *entry) bool {
	j, joins := c.joiners[e.name]
	if !joins || j.isTold && j.edition == c.edition {
		return false
	}
	c.joiners[e.name] = joiner{j.key, true, c.edition}
	n := e.read(c.roster)
	if c.edition == 0 || !n.Holds(j.key) || keepWhatIsUnknown(c, l, e) != nil || c.isUpToDate(l, e, n.Holder) {
		return false
	}
	plate := c.nameplate(l, e, n.Holder)
	if plate != nil {
		c.signAll([]*card.Card{plate})
	}
	return plate != nil
}

// signableName is the display name that the desk can vouch for, which may be an empty one.
func (e *entry) signableName(r *roster.Roster) (text string, isKnown bool) {
	if e.isNameInDoubt(r) {
		return "", false
	}
	return e.displayName, e.displayName != "" || !e.lastNaming(r).IsZero()
}

// nameplate drafts the record that gives a device its display name and its profile, or is nil if there is nothing to tell it.
func (c *command) nameplate(l *ledger, e *entry, device *card.Card) *card.Card {
	_, isNamed := e.signableName(c.roster)
	_, hasProfile := c.profileOf(l, e, device)
	if _, hasDirectory := l.directory(); !isNamed && !hasProfile && !hasDirectory {
		return nil
	}
	n, at := e.read(c.roster), time.Unix(1, 0)
	if held := n.Nameplate(device.KeyID()); held != nil {
		at = time.Unix(max(held.Terms().Signed.Unix(), 0)+1, 0)
	}
	// A relay or the device may still go by the date of a void one.
	if isNamed || at.After(firstNaming) || n.Void.Nameplate(device.KeyID()) != nil {
		at = e.nextNaming(c.roster, c.Now())
	}
	draft, err := c.sealNameplate(l, e, device, at)
	if err != nil {
		return nil // no mail can be sealed to that key either
	}
	if at.After(firstNaming) {
		e.doubted, e.namedAt = e.isNameInDoubt(c.roster), at
	}
	return draft
}

// sealNameplate gives the same bytes at every copy of the desk, so that each can tell what another has signed.
func (c *command) sealNameplate(l *ledger, e *entry, device *card.Card, at time.Time) (*card.Card, error) {
	var contents nameplate.Contents
	text, _ := e.signableName(c.roster)
	to := device.KeyID()
	contents.Plate = nameplate.Sign(c.roster.Network, c.key, e.name, text, at)
	contents.Profile, contents.HasProfile = c.profileOf(l, e, device)
	contents.Directory, contents.HasDirectory = l.directory()
	draft, err := contents.Record(device, c.derive("driftwood nameplate seal 1", append(to[:], contents.Bytes()...)))
	if err == nil {
		terms := draft.Terms()
		terms.Settings = c.digest
		draft.SetTerms(terms)
	}
	return draft, err
}

// isUpToDate reports whether a device's newest nameplate is known to say what the desk would.
func (c *command) isUpToDate(l *ledger, e *entry, device *card.Card) bool {
	newest := e.read(c.roster).Nameplate(device.KeyID())
	// Another enroller has only the digest to go by.
	if newest == nil || len(c.roster.Enrollers) > 1 && newest.Terms().Settings != c.digest {
		return false
	}
	same, err := c.sealNameplate(l, e, device, newest.Terms().Signed)
	return err == nil && bytes.Equal(same.Terms().Nameplate, newest.Terms().Nameplate)
}
