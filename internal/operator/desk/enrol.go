package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// ErrLost reports a request whose name was given out or revoked at the same moment.
var ErrLost = errors.New("another desk gave out or revoked this name at the same moment, so this device gets no pass and its keys are ended: find out who should have the name, and enrol a new request with --replace")

// ErrSameKeys reports a replacement that would end nothing.
var ErrSameKeys = errors.New("these are the keys that have the name already, so nothing would be replaced, and any copy of them would go on working: " +
	"run driftwood init in an empty folder. If you only mean to repeat the replacement that gave them the name, add --again")

// rerunTime is for how long a replacement that gave no pass can be run again as it was.
const rerunTime = time.Hour

// Leave is what the operator allows an enrolment.
type Leave struct {
	Replace bool
	Again   bool                // the replacement has been run before, so the name's holder may be the new device already
	Trusted map[wire.KeyID]bool // keys that only void records have ended, and that are true all the same

	role     card.Role
	vacantAt *holder.Moment // when the name was found to be a free slot; it may have had a device before that
}

// advise adds what the operator can do about a refusal.
func advise(err error, id wire.KeyID) error {
	switch err {
	case holder.ErrTaken:
		return fmt.Errorf("%w: if this is the same person's new phone, add --replace", err)
	case holder.ErrEnded:
		return fmt.Errorf("%w: the new phone must make a request of its own, in an empty folder", err)
	case holder.ErrVoidEnd:
		return fmt.Errorf("%w: if a thief did that, and this phone is in the right hands, add --trust %s", err, card.FormatKeyID(id))
	}
	return err
}

// Enrol signs a card for each request, or for none. A repeated request gets the same card. An
// outcome has a Card, and its device may be given a pass, only if two owners have stored it and
// none has shown a rival. A first card must be with its other keepers too. A replacement that an owner may lack has both a Card and ErrServed.
func (d *Desk) Enrol(ctx context.Context, b *roster.Bundle, requests []*card.Request, leave Leave) ([]Outcome, error) {
	var names []string
	var wrong problems
	byName := make(map[string]*card.Request)
	for _, request := range requests {
		if earlier := byName[request.Name]; earlier == nil {
			byName[request.Name], names = request, append(names, request.Name)
		} else if earlier.KeyID() != request.KeyID() {
			wrong.add(request.Name, errors.New("two devices ask for this name: enrol the right one"))
		}
	}
	c, err := d.read(ctx, b, names)
	if err != nil {
		return nil, err
	}
	if err := c.unread(); err != nil {
		return nil, fmt.Errorf("%w\nOnly the relays know who has a name, so try again when they answer", err)
	}
	err = c.transact(func(l *ledger) error {
		var all []*card.Card
		for _, name := range names {
			e, id := c.entries[name], byName[name].KeyID()
			drafts, err := c.enrol(l, e, byName[name], holder.Leave{
				Replace: leave.Replace || (leave.vacantAt != nil && len(e.read(c.roster).Live()) == 0), Trust: leave.Trusted[id], Role: leave.role,
			})
			if err == nil && l.hasLeft(name) && !e.read(c.roster).Holds(id) {
				err = ErrLeft
			}
			if err == nil && leave.vacantAt != nil {
				err = e.bindTrial(*leave.vacantAt, c.roster)
			}
			if err == nil {
				err = c.checkMode(name)
			}
			if err == nil && len(drafts) > 0 && e.read(c.roster).Holds(id) {
				err = c.checkAccepted(c.roster)
			}
			if err == nil && !e.read(c.roster).Holds(id) {
				l.noteEnrolled(name)
			}
			if err == nil && leave.Replace {
				err = c.noteReplacement(e, id, leave.Again)
			}
			if err != nil {
				wrong.add(name, advise(err, id))
			}
			all = append(all, drafts...)
		}
		if wrong.count == 0 {
			c.signAll(all)
		}
		return wrong.err()
	})
	if err != nil {
		return nil, err
	}
	c.insists = leave.Replace
	if err := c.finish(c.retell); err != nil {
		return nil, err
	}
	c.leaveWithKeepers()
	c.leaveEverywhere()
	began := c.Now()
	for _, name := range names {
		result := c.results[name]
		if left := result.wait - c.Now().Sub(began); result.wait > 0 && left > 0 {
			c.Sleep(left)
		}
		result.Card, result.Err = c.verdict(byName[name])
		if result.Err == nil && leave.Replace {
			result.Err = result.doubt()
		}
		if errors.Is(result.Err, ErrServed) {
			result.Err = fmt.Errorf("%w. To repeat this command, add --again", result.Err)
		}
	}
	if err := c.closeReplacements(names); err != nil {
		return nil, err
	}
	return c.outcomes(names), nil
}

// bindTrial has a further device's card die as an invitation would, with anything that is signed for its slot after a moment.
func (e *entry) bindTrial(made holder.Moment, r *roster.Roster) error {
	if e.trial == nil {
		return nil
	}
	if e.trial.invited, e.trial.made = true, made; !e.read(r).Admits(made) {
		return errors.New("another desk gave out or revoked this name at the same moment: find out why before you run this again")
	}
	return nil
}

// closeReplacements comes before any pass is given. From then on the keys are in use, and may be stolen in their turn.
func (c *command) closeReplacements(names []string) error {
	isClosing := func(name string) bool { return c.results[name].Card != nil && c.entries[name].replaced != nil }
	if !slices.ContainsFunc(names, isClosing) {
		return nil
	}
	return c.transact(func(*ledger) error {
		for _, name := range names {
			if isClosing(name) {
				c.entries[name].replaced = nil
			}
		}
		return nil
	})
}

// enrol returns the drafts that a request needs, and puts a new card on trial.
func (c *command) enrol(l *ledger, e *entry, request *card.Request, leave holder.Leave) ([]*card.Card, error) {
	n := c.readToSign(e)
	drafts, err := n.Enrol(request, leave, c.Now())
	if err != nil {
		return nil, err
	}
	if n.Holds(request.KeyID()) {
		c.joiners[e.name] = joiner{key: request.KeyID()}
		return drafts, nil
	}
	c.joiners[e.name] = joiner{key: request.KeyID(), isTold: true, edition: c.edition}
	if err := cmp.Or(checkRole(e.name, n, leave.Role), c.checkWiped(e)); err != nil {
		return nil, err
	}
	e.trial, c.results[e.name].CutOff = &trial{record: drafts[0]}, n.Holder != nil
	return append(drafts, c.firstNameplate(l, e, drafts[0])...), nil
}

// noteReplacement follows enrol, and refuses a key that held the name before the operator asked to replace it.
func (c *command) noteReplacement(e *entry, id wire.KeyID, again bool) error {
	switch last := e.replaced; {
	case !e.read(c.roster).Holds(id):
		e.replaced = &replacement{by: id, at: c.Now()}
	case again && e.hasHadOtherKeys(id):
	case last == nil || last.by != id || c.Now().Sub(last.at).Abs() > rerunTime:
		return ErrSameKeys
	}
	return nil
}

// verdict is the card for a request's pass, after publish.
func (c *command) verdict(request *card.Request) (*card.Card, error) {
	v := holder.Judge(c.entries[request.Name].records, c.roster)
	if !v.Holds(request.KeyID()) {
		return nil, ErrLost
	}
	if err := c.results[request.Name].Err; err != nil {
		return nil, fmt.Errorf("%w\nIt gets its pass when you run this command again, once the relays answer", err)
	}
	return v.Holder, nil
}
