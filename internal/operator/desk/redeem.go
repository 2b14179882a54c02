package desk

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// A Redemption is what became of a call from someone who knew an invitation's secret.
type Redemption struct {
	Name    string
	Refusal invite.Refusal // Granted if Card or Err is set
	Err     error          // the relays did not answer, or the pass lacks its bridges, so the device is told nothing and tries again
	Card    *card.Card
	Served  error    // with a Card: why the device that it replaces may still work
	Missing []string // the relays that have yet to confirm that replacement
	Unaware []string // those that have not shown a further device's card
	// The device got everyone's duty addresses, since only another desk knows its person's own.
	CommonDuty bool
	Again      bool   // the same device had redeemed it before
	Answer     []byte // sealed, for the device
}

// A caller has proved that it knows the secret of one of this desk's invitations.
type caller struct {
	call    *invite.Call
	secret  invite.Secret
	invited *Invited
	text    []byte
	request *card.Request
	first   bool // its call is the one that spent the invitation
}

func (d *Desk) caller(l *ledger, payload []byte) *caller {
	call, err := invite.ParseCall(payload)
	if err != nil {
		return nil
	}
	c := &caller{call: call, invited: l.issued(call.ID)}
	if c.invited == nil {
		return nil
	}
	salt := c.invited.salt // of one that is overtaken, the ledger has only that
	for _, kind := range []*Invited{c.invited, {Web: true, salt: salt}, {further: true, salt: salt}, {Web: true, further: true, salt: salt}} {
		if c.secret = d.secret(kind); c.secret.ID() == call.ID {
			break
		}
	}
	if c.text, err = call.Open(c.secret); err != nil {
		return nil
	}
	return c
}

// Redeem answers calls. A call that is not about one of this desk's invitations, or does not prove
// its secret, gets nil: it may be another desk's. It also returns the new ends, which only
// their owners have been given.
func (d *Desk) Redeem(ctx context.Context, b *roster.Bundle, payloads [][]byte) ([]*Redemption, []*card.Card, error) {
	redemptions, callers := make([]*Redemption, len(payloads)), make([]*caller, len(payloads))
	var names []string
	err := inspect(d.folder, b, func(l *ledger) error {
		for i, payload := range payloads {
			callers[i] = d.caller(l, payload)
			if callers[i] != nil {
				redemptions[i] = &Redemption{Name: callers[i].invited.Name}
				names = append(names, callers[i].invited.Name)
			}
		}
		return nil
	})
	if err != nil {
		return redemptions, nil, err
	}
	if len(names) == 0 {
		return redemptions, nil, d.CheckActive(b.Roster)
	}
	c, err := d.readForCalls(ctx, b, names)
	if err != nil {
		return nil, nil, err
	}
	err = c.transact(func(l *ledger) error {
		for i, r := range redemptions {
			if r == nil {
				continue
			}
			r.Err = c.results[r.Name].Err
			if r.Err == nil {
				r.Err = c.checkOwners(r.Name)
			}
			if r.Err == nil {
				r.Err = c.checkMode(r.Name)
			}
			if r.Err == nil {
				r.Refusal, r.Again = c.redeem(l, callers[i])
			}
		}
		return nil
	})
	if err == nil {
		err = c.publish(c.retell)
	}
	if err != nil {
		return nil, nil, err
	}
	c.leaveWithKeepers()
	c.leaveEverywhere()
	c.answer(redemptions, callers)
	c.noteOwedPasses(redemptions, callers)
	return redemptions, c.storedEnds(), nil
}

// noteOwedPasses records whose invitations are spent without a pass, and whose no longer are. That is only for the
// operator to see, so no answer waits for a ledger that cannot be written.
func (c *command) noteOwedPasses(redemptions []*Redemption, callers []*caller) {
	owed := make(map[invite.ID]bool)
	for _, from := range callers {
		if from != nil && from.first {
			owed[from.call.ID] = true
		}
	}
	for i, r := range redemptions {
		switch from := callers[i]; {
		case r == nil || r.Err != nil || r.Refusal != invite.Granted && !from.first:
		case from.invited.passOwed:
			owed[from.call.ID] = false
		default:
			delete(owed, from.call.ID)
		}
	}
	if len(owed) == 0 {
		return
	}
	_ = transact(c.folder, c.bundle, func(l *ledger) error {
		for id, is := range owed {
			if record := l.issued(id); record != nil && !record.Used.IsZero() {
				record.passOwed = is
				l.putInvitation(record)
			}
		}
		return nil
	})
}

// readForCalls does not wait for a cell whose relays the operator does not know, which would hold up the other calls.
// checkOwners refuses its names.
func (d *Desk) readForCalls(ctx context.Context, b *roster.Bundle, names []string) (*command, error) {
	trusting := *d
	trusting.Own = nil
	c, err := trusting.readOnly(ctx, b, names)
	if err != nil {
		return nil, err
	}
	c.Own = d.Own
	short := c.errands(c.names)
	maps.DeleteFunc(short, func(cell int, _ *errand) bool {
		return c.heard(c.last, cell).quorate() || !(allSeats &^ strangers(c.Own, c.roster.Cells[cell])).quorate()
	})
	if len(short) > 0 {
		c.insist(c.last, short)
	}
	return c, c.resume(false)
}

// checkOwners refuses to go by a roster that may be a thief's. Its relays could hide that an invitation is withdrawn, and an
// enroller that it leaves out takes its withdrawals with it.
func (c *command) checkOwners(name string) error {
	if c.Own == nil {
		return nil
	}
	if gone := c.history.DroppedSince(c.Own, c.roster); len(gone) > 0 {
		return fmt.Errorf("roster %d leaves out the enroller %s, which your own or a later one lists. If your officers signed it, run driftwood-ops status --accept %[1]d", c.roster.Version, gone[0])
	}
	cell := c.roster.Home(name)
	if c.heard(c.last, cell).quorate() {
		return nil
	}
	return fmt.Errorf("%w in %s (one of its relays: %v)", ErrNoOwners, c.roster.Cells[cell].Name, errStranger)
}

func (c *command) answer(redemptions []*Redemption, callers []*caller) {
	inParallel(len(redemptions), func(i int) {
		if r := redemptions[i]; r != nil && r.Err == nil && r.Refusal == invite.Granted {
			r.Again = r.Again && !callers[i].invited.passOwed
			c.conclude(r, callers[i].request)
		}
	})
	var granted []*card.Card
	for _, r := range redemptions {
		if r != nil && r.Err == nil && r.Refusal == invite.Granted {
			granted = append(granted, r.Card)
		}
	}
	var postscripts map[string]Postscript
	if c.Postscripts != nil && granted != nil {
		postscripts = c.Postscripts(c.bundle, granted)
	}
	inParallel(len(redemptions), func(i int) {
		r, from := redemptions[i], callers[i]
		if r == nil || r.Err != nil {
			return
		}
		answer := invite.Answer{Refusal: r.Refusal}
		if r.Refusal == invite.Granted {
			if r.Err = postscripts[r.Name].Err; r.Err != nil {
				return
			}
			answer.Pass = card.Pass{Card: r.Card, Bundle: c.bundle, Postscript: postscripts[r.Name].Text}.Bytes()
		}
		r.Answer = from.call.Answer(from.secret, answer)
	})
}

func (c *command) conclude(r *Redemption, request *card.Request) {
	if r.Card, r.Err = c.verdict(request); r.Err == nil && c.results[r.Name].wait > 0 {
		r.Card, r.Err = nil, errUnawareCell
	}
	switch r.Err {
	case nil:
		r.Served, r.Missing = c.results[r.Name].doubt(), c.results[r.Name].Missing
		r.CommonDuty, r.Unaware = c.results[r.Name].CommonDuty, c.results[r.Name].Unaware
	case ErrLost:
		r.Refusal, r.Err = invite.Withdrawn, nil
	}
}

// issued finds an invitation by its id. One that a later one has overtaken counts as withdrawn.
func (l *ledger) issued(id invite.ID) *Invited {
	overtaken := Invited{Withdrawn: true}
	entry := l.get(idKey(id))
	if len(entry) <= len(overtaken.salt) {
		return nil
	}
	overtaken.Name = string(entry[copy(overtaken.salt[:], entry):])
	if latest := l.invitation(overtaken.Name); latest != nil && latest.salt == overtaken.salt {
		return latest
	}
	return &overtaken
}

// redeem goes by the name's records, and not by the ledger's note of the invitation alone: this
// folder may be a backup, or a copy.
func (c *command) redeem(l *ledger, from *caller) (_ invite.Refusal, again bool) {
	record, now := l.issued(from.call.ID), c.Now()
	request, err := card.ParseRequest(from.text)
	if record == nil || err != nil || request.Name != record.Name {
		return invite.BadRequest, false
	}
	from.request = request
	e, id, used := c.entries[record.Name], request.KeyID(), !record.Used.IsZero()
	n := e.read(c.roster)
	record.follow(n)
	again = n.Holds(id)
	switch {
	case used && id != record.usedBy:
		return invite.Used, false
	case record.Withdrawn, record.Web && n.BridgesOnly():
		return invite.Withdrawn, false
	case !used && !now.Before(record.Expires):
		return invite.Expired, false
	case !again && n.Gone(id):
		return invite.OldKeys, false
	case !used && record.isToReplace(n, id):
		return invite.OldKeys, false
	case !again && (used || record.overtaken):
		return invite.Withdrawn, false
	case again && !used && record.dated && !n.Admits(holder.Moment{Serial: holder.After(record.made.Serial), Withdrawal: record.made.Withdrawal}):
		// A copy of this desk may have answered this device, but then nothing has been signed since.
		return invite.Withdrawn, false
	}
	drafts, err := c.enrol(l, e, request, holder.Leave{Replace: true, Role: record.role()})
	if errors.Is(err, holder.ErrVoidEnd) {
		return invite.OldKeys, false
	} else if err != nil {
		return invite.Withdrawn, false
	}
	if record.Web {
		drafts = append(drafts, n.MarkWebDevice(id)...)
	}
	c.signAll(drafts)
	if !again {
		e.trial.invited, e.trial.made = true, n.Moment()
	}
	if !used {
		record.Used, record.usedBy, from.first = now, id, true
		l.putInvitation(record)
	}
	return invite.Granted, again && e.trial == nil && !c.resumed[record.Name]
}

// Clerk is Redeem in the form that ops.Client.ServeDesk takes. It reports each redemption.
func (d *Desk) Clerk(report func(*Redemption)) func(context.Context, *roster.Bundle, [][]byte) ([][]byte, []*card.Card, error) {
	return func(ctx context.Context, b *roster.Bundle, calls [][]byte) ([][]byte, []*card.Card, error) {
		redemptions, records, err := d.Redeem(ctx, b, calls)
		answers := make([][]byte, len(redemptions))
		for i, r := range redemptions {
			if r != nil {
				report(r)
				answers[i] = r.Answer
			}
		}
		return answers, records, err
	}
}
