package desk

import (
	"context"
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// Why a name is no recipient, when that is nobody's fault.
var (
	ErrRevoked  = errors.New("it is revoked")
	ErrNoDevice = errors.New("it has no device, and no open invitation from this desk")
)

// A Recipient is what a secret for some name may be sealed to: its device or, if it has none, its open invitation.
type Recipient struct {
	Name       string
	Card       *card.Card
	Invitation invite.Secret
}

// Key tells the recipient from the name's other phones and invitations.
func (r Recipient) Key() string {
	if r.Card != nil {
		return card.FormatKeyID(r.Card.KeyID())
	}
	id := r.Invitation.ID()
	return fmt.Sprintf("invitation-%x", id[:4])
}

// Recipients reads names from their owners. A device counts only if two of them show that it holds its name, and neither
// an owner nor the ledger knows of an end to that. Each of the other names has an outcome with the reason.
func (d *Desk) Recipients(ctx context.Context, b *roster.Bundle, names []string) (found []Recipient, others []Outcome, err error) {
	c, err := d.readOnly(ctx, b, names)
	if err != nil {
		return nil, nil, err
	}
	err = c.transact(func(l *ledger) error {
		for _, name := range c.names {
			r, err := c.recipient(l, c.entries[name])
			if err == nil {
				found = append(found, r)
			}
			c.results[name].Err = err
		}
		return nil
	})
	for _, o := range c.outcomes(names) {
		if o.Err != nil {
			others = append(others, o)
		}
	}
	return found, others, err
}

func (c *command) recipient(l *ledger, e *entry) (Recipient, error) {
	n := e.read(c.roster)
	switch {
	case e.note != nil:
		return Recipient{}, errors.New("its revocation is not finished: run driftwood-ops republish")
	case n.Holder != nil && !(c.shownAtHome(n.Holder) & c.heard(c.last, c.roster.Home(e.name))).quorate():
		return Recipient{}, errors.New("fewer than two of its relays show its card: run driftwood-ops republish")
	case n.Holder != nil:
		return Recipient{Name: e.name, Card: n.Holder}, nil
	}
	if invited := l.invitation(e.name); invited != nil {
		invited.follow(n)
		if invited.State(c.Now()) == "open" {
			return Recipient{Name: e.name, Invitation: c.secret(invited)}, nil
		}
	}
	switch {
	case n.Given():
		return Recipient{}, ErrRevoked
	case n.Void.Holder != nil:
		return Recipient{}, errors.New("its enroller is disowned: run driftwood-ops adopt")
	}
	return Recipient{}, ErrNoDevice
}
