package desk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Why a name is not revoked.
var (
	ErrUnknown   = errors.New("no device of that name is enrolled or invited: check the spelling")
	ErrNoted     = errors.New("it is NOT revoked")
	ErrNewDevice = errors.New("it is NOT revoked, because it has a device that this desk did not know when it was asked to")
	ErrServed    = errors.New("two of its relays have cut the old device off, but it may still work")
	ErrNotWiped  = errors.New("an order to wipe it has NOT reached a device that this desk did not know when it was given")
	ErrUsed      = errors.New("the name was given out or revoked meanwhile, so its invitation may have been used: if that device is not the right one, revoke it")
)

// Revoke ends every device of these names, and their invitations. If one is unknown it does
// nothing. For a name whose owners do not answer, it ends the keys that it knows, and keeps a note.
func (d *Desk) Revoke(ctx context.Context, b *roster.Bundle, names []string, wipe bool) ([]Outcome, error) {
	return d.revoke(ctx, b, names, wipe, func(*ledger) {})
}

// revoke stores what also writes together with the first records that it signs.
func (d *Desk) revoke(ctx context.Context, b *roster.Bundle, names []string, wipe bool, also func(*ledger)) ([]Outcome, error) {
	if slices.Contains(names, settingsName) {
		return nil, fmt.Errorf("%s: %w", settingsName, ErrUnknown)
	}
	c, err := d.readOnly(ctx, b, names)
	if err == nil {
		err = c.resume(true)
	}
	if err != nil {
		return nil, err
	}
	r := &revoker{command: c, attempts: make(map[string]int)}
	var unread []*card.Card
	err = c.transact(func(l *ledger) error {
		var wrong problems
		also(l)
		for _, name := range c.names {
			e := c.entries[name]
			l.withdrawInvitation(name)
			if l.neverMet(e) {
				wrong.add(name, ErrUnknown)
			} else if err := r.revoke(e, wipe); err != nil {
				wrong.add(name, err)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(c.results)) {
			if result := c.results[name]; result.Err != nil {
				e := l.entry(name)
				l.withdrawInvitation(name)
				e.add(c.learned[name]...)
				c.note(e, wipe)
				c.endNotedKeys(e)
				l.putEntry(e)
				unread, result.Err = append(unread, e.keyEnds(c.roster)...), fmt.Errorf("%w: %w", ErrNoted, result.Err)
			}
		}
		return wrong.err()
	})
	if err != nil {
		return nil, err
	}
	c.insists = true
	if err := c.finish(r.revise); err != nil {
		return nil, err
	}
	if len(unread) > 0 {
		_ = c.relays.PublishCards(ctx, b, unread) // any relay that takes them passes them on, and the note stays all the same
	}
	for _, name := range c.names {
		c.results[name].Revoked = c.results[name].Err == nil // even if another program at this folder closed the note
	}
	c.doubtEnds()
	return c.outcomes(names), nil
}

// ReportTheft says since when the devices that some revocations have ended may have been in other hands. The teams that
// people's devices have accepted on such a dispatcher's word since then become invitations again.
func (d *Desk) ReportTheft(ctx context.Context, b *roster.Bundle, revoked []Outcome, since time.Time) error {
	ends := make(map[string][]wire.KeyID)
	for _, o := range revoked {
		if o.Card != nil && o.Card.Terms().Role.Duty {
			ends[o.Name] = o.Card.Terms().Ends
		}
	}
	return d.signFor(ctx, b, slices.Sorted(maps.Keys(ends)), func(c *command, _ *ledger, e *entry) []*card.Card {
		return holder.End(e.name, card.Terms{Ends: ends[e.name], Signed: c.Now(), StolenSince: since})
	})
}

// keyEnds is the entry's records that end keys and do nothing else.
func (e *entry) keyEnds(r *roster.Roster) []*card.Card {
	return slices.DeleteFunc(e.read(r).Records(), func(c *card.Card) bool { return c.Serial > 0 || len(holder.Ends(c)) == 0 })
}

// doubtEnds fails each name that the command has taken from a device, if that is in doubt.
func (c *command) doubtEnds() {
	for _, result := range c.results {
		if result.Err == nil && (result.Revoked || result.CutOff) {
			result.Err = result.doubt()
		}
	}
}

// doubt is an error if an owner may be serving an ended key. A refused connection does not show that it is stopped,
// since a firewall can refuse the desk and let the phone through.
func (o *Outcome) doubt() error {
	if len(o.serving) == 0 {
		return nil
	}
	return fmt.Errorf("%w, since %s does not confirm it. That relay gets it as soon as it reaches a cellmate, "+
		"and driftwood-ops status --check fails until then. If it stays away, burn it. If it is new to this folder, its word counts after status --accept", ErrServed, o.serving[0])
}

// A revoker signs revocations until each is the highest record of its name, and ends every key.
type revoker struct {
	*command
	attempts map[string]int
}

func (r *revoker) revoke(e *entry, wipe bool) error {
	n := r.readToSign(e)
	r.note(e, wipe)
	drafts, err := n.Revoke(e.note.wipe, r.Now())
	if err != nil {
		return err
	}
	result := r.results[e.name]
	result.Card, result.CutOff = r.sign(e, drafts...)[0], result.CutOff || n.Holder != nil
	e.trial, e.note.signed = &trial{record: result.Card}, true
	r.attempts[e.name]++
	return nil
}

// revise also outbids a record with the same serial, which an invitation may have been made
// under. It does so only once, or two desks that revoke together would never stop.
func (r *revoker) revise(_ *ledger, e *entry) bool {
	own := r.results[e.name].Card
	if own == nil {
		return false
	}
	n := r.readToSign(e)
	tied := slices.ContainsFunc(n.Records(), func(c *card.Card) bool { return c.Serial == own.Serial && c.Sig != own.Sig })
	if !n.Outrun(own) && (!tied || r.attempts[e.name] > 1) {
		return false
	}
	_ = r.revoke(e, own.Terms().Wipe) // with no serial left it stays outrun, and says so
	return true
}

// Withdraw kills the invitations of these names, at every desk, and leaves their devices alone.
func (d *Desk) Withdraw(ctx context.Context, b *roster.Bundle, names []string) ([]Outcome, error) {
	c, err := d.readOnly(ctx, b, names)
	if err == nil {
		err = c.resume(true)
	}
	if err != nil {
		return nil, err
	}
	if err := c.unread(); err != nil {
		return nil, err
	}
	serials, attempts := make(map[string]uint64), make(map[string]int)
	withdraw := func(e *entry) error {
		draft, err := c.readToSign(e).Withdraw(c.Now())
		if err == nil {
			c.results[e.name].Card = c.sign(e, draft)[0]
			attempts[e.name]++
		}
		return err
	}
	err = c.transact(func(l *ledger) error {
		var wrong problems
		for _, name := range c.names {
			l.withdrawInvitation(name)
			serials[name] = c.entries[name].read(c.roster).Serial
			if err := withdraw(c.entries[name]); err != nil {
				wrong.add(name, err)
			}
		}
		return wrong.err()
	})
	if err != nil {
		return nil, err
	}
	err = c.finish(func(_ *ledger, e *entry) bool {
		own := c.results[e.name].Card
		outbids := func(other *card.Card) bool {
			theirs, ours := other.Terms().Withdrawal, own.Terms().Withdrawal
			return theirs > ours || theirs == ours && other.Sig != own.Sig && attempts[e.name] == 1
		}
		if !slices.ContainsFunc(e.read(c.roster).Records(), outbids) {
			return false
		}
		_ = withdraw(e) // with no number left it stays outbid, and says so
		return true
	})
	for _, name := range c.names {
		n := c.entries[name].read(c.roster)
		c.results[name].Held = n.Holder != nil
		if c.results[name].Err == nil && n.Serial > serials[name] {
			c.results[name].Err = ErrUsed
		}
	}
	return c.outcomes(names), err
}
