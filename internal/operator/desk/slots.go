package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// Only a desk gives an address another device, and always in the lowest slot that is free.

// Why an address gets no further device.
var (
	ErrNoFirstDevice = errors.New("it has no working device: check the spelling, or invite it first")
	ErrNoFreeSlot    = errors.New("it has as many devices as it can: revoke one first")
	ErrIsSlot        = errors.New("it is a further device of another name: to replace it, revoke it and run driftwood-ops add-device for that name")
)

// A Vacancy is the slot that an address's next device would get.
type Vacancy struct {
	Address, Name string
	Siblings      []string // its working devices
	Duty          bool
	BridgesOnly   bool
	For           string // the dispatcher whose duty device it is to be, which the caller may set
	Displaced     bool   // an invitation for the seat that may have been somebody else's has been withdrawn
}

func (v *Vacancy) role() card.Role {
	if v.Name == v.Address {
		return card.Role{Duty: v.Duty}
	}
	return holder.Further(v.Duty)
}

// Vacancy asks the relays which slot of an address is the lowest that is free.
func (d *Desk) Vacancy(ctx context.Context, b *roster.Bundle, of string) (*Vacancy, error) {
	if len(of) > address.LongestWithSlots {
		return nil, fmt.Errorf("only a name of up to %d letters can have further devices", address.LongestWithSlots)
	}
	if _, err := d.read(ctx, b, []string{of}); err != nil {
		return nil, err
	}
	people, err := d.People(ctx, b, []string{of})
	if err != nil {
		return nil, err
	}
	if err := people[0].Err; err != nil {
		return nil, fmt.Errorf("%w\nOnly the relays know which devices a name has, so try again when they answer", err)
	}
	first := people[0].slots[0].view
	if first.IsSlot() {
		return nil, errors.New("that is itself a further device: give the name that it belongs to")
	}
	v := &Vacancy{Address: of, Duty: first.Role().Duty, BridgesOnly: first.BridgesOnly()}
	for i, slot := range people[0].slots {
		switch n := slot.view; {
		case i > 0 && !n.IsSlot() && (n.Taken() || n.MayBeInvited()): // it is somebody else's
		case slot.Works:
			v.Siblings = append(v.Siblings, slot.Name)
		case v.Name == "":
			v.Name = slot.Name
		}
	}
	switch {
	case len(v.Siblings) == 0:
		return nil, ErrNoFirstDevice
	case v.Name == "" || (!v.Duty && len(v.Siblings) >= address.MostOfPerson):
		return nil, fmt.Errorf("%w (%s)", ErrNoFreeSlot, Some(v.Siblings))
	}
	return v, nil
}

// bearer is the person whose device the vacancy is for, or "" for a duty device of nobody's.
func (v *Vacancy) bearer() string {
	if v.Duty {
		return v.For
	}
	return v.Address
}

// prepare has a new device inherit what its person has been given.
func (d *Desk) prepare(ctx context.Context, b *roster.Bundle, v *Vacancy) error {
	if _, err := d.readDevices(ctx, b, slices.DeleteFunc([]string{v.Name, v.For}, func(name string) bool { return name == "" })); err != nil {
		return err
	}
	var mustWithdraw bool
	err := transact(d.folder, b, func(l *ledger) (err error) {
		if _, isOwed := l.order(v.bearer()); isOwed {
			return fmt.Errorf("revoking %s is not finished: run driftwood-ops republish first", v.bearer())
		}
		if v.Name != v.bearer() {
			e, hers := l.entry(v.Name), l.entry(v.bearer())
			e.rename(hers.displayName, b.Roster, d.Now())
			e.doubted = hers.isNameInDoubt(b.Roster)
			l.putEntry(e)
		}
		mustWithdraw, err = l.isOfferedToAnother(v, d.Now())
		return err
	})
	if err == nil && mustWithdraw {
		var outcomes []Outcome
		v.Displaced = true
		if outcomes, err = d.Withdraw(ctx, b, []string{v.Name}); err == nil {
			err = Failures(outcomes)
		}
	}
	if err == nil && v.BridgesOnly {
		err = d.SetBridgesOnly(ctx, b, []string{v.Name}, true)
	}
	return err
}

// isOfferedToAnother reports whether a seat has an invitation that may be somebody else's, so that nobody could tell who has
// joined. It is an error if that is an open one of this desk's, which its holder may be about to use.
func (l *ledger) isOfferedToAnother(v *Vacancy, now time.Time) (bool, error) {
	seat, record := l.entry(v.Name).read(l.roster), l.invitation(v.Name)
	if !v.Duty || !seat.MayBeInvited() {
		return false, nil
	}
	if record != nil {
		record.follow(seat)
	}
	if record == nil || record.State(now) != "open" {
		return true, nil
	}
	if bearer := l.invitedFor(record); bearer != v.For {
		return false, fmt.Errorf("%s has an open invitation for %s: let that be used first, or run driftwood-ops withdraw %[1]s", v.Name, cmp.Or(bearer, "a dispatcher who was not named"))
	}
	return false, nil
}

// confirm follows the notice for a vacancy, and reads its people again. Whoever revokes one of them after that finds the notice.
func (d *Desk) confirm(ctx context.Context, b *roster.Bundle, v *Vacancy) error {
	people, err := d.People(ctx, b, slices.DeleteFunc([]string{v.Address, v.For}, func(name string) bool { return name == "" }))
	if err != nil {
		return err
	}
	for i, p := range people {
		isThere := func(device Device) bool {
			return device.Name != v.Name && device.silence == nil && (device.Works || i > 0 && device.Invited)
		}
		isNewAddress := i == 0 && len(v.Siblings) == 0
		if !isNewAddress && !slices.ContainsFunc(p.Devices, isThere) {
			_, _ = d.Withdraw(ctx, b, []string{v.Name}) // nothing is handed out, so this only tidies up
			return cmp.Or(p.Err, fmt.Errorf("%s: %w", p.Name, ErrNoFirstDevice))
		}
	}
	return nil
}

// InviteInto returns the invitation for a vacancy. One that is still open keeps its secret.
func (d *Desk) InviteInto(ctx context.Context, b *roster.Bundle, v *Vacancy, o Offer) (*invite.Invitation, error) {
	if o.Web && v.BridgesOnly {
		return nil, ErrOnlyBridges
	}
	if err := d.prepare(ctx, b, v); err != nil {
		return nil, err
	}
	o.role, o.bearer = v.role(), v.For
	invitations, err := d.InviteWith(ctx, b, []string{v.Name}, o, func(taken Taken) (bool, error) {
		if len(taken.Left) > 0 {
			return false, ErrLeft
		}
		if len(taken.Working) > 0 {
			return false, errors.New("another desk has just given it a device: run this again if it needs one more")
		}
		return len(taken.Joining) == 0, nil
	})
	if err == nil && v.For != "" {
		err = d.ShareSeats(ctx, b, v.For)
	}
	if err == nil {
		err = d.confirm(ctx, b, v)
	}
	if err != nil {
		return nil, err
	}
	return invitations[0], nil
}

// EnrolInto is Enrol for a request that is to be a further device. It must have the name of its address's vacancy, unless it is repeated.
func (d *Desk) EnrolInto(ctx context.Context, b *roster.Bundle, request *card.Request) ([]Outcome, error) {
	found, _, err := d.Recipients(ctx, b, []string{request.Name})
	if err != nil {
		return nil, err
	}
	if len(found) > 0 && found[0].Card != nil && request.Matches(found[0].Card) {
		return d.Enrol(ctx, b, []*card.Request{request}, Leave{})
	}
	of, _ := address.Split(request.Name)
	v, err := d.Vacancy(ctx, b, of)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", of, err)
	}
	if v.Name != request.Name {
		return nil, fmt.Errorf("the next device of %s must be called %s: run driftwood init with that name, in an empty folder", of, v.Name)
	}
	leave := Leave{role: v.role()}
	if err := d.prepare(ctx, b, v); err != nil {
		return nil, err
	}
	err = d.signFor(ctx, b, []string{v.Name}, func(c *command, _ *ledger, e *entry) []*card.Card {
		n := e.read(c.roster)
		leave.vacantAt = new(n.Moment())
		if notice := n.NoticeAs(leave.role); notice != nil {
			return []*card.Card{notice}
		}
		return nil
	})
	if err == nil {
		err = d.confirm(ctx, b, v)
	}
	if err != nil {
		return nil, err
	}
	return d.Enrol(ctx, b, []*card.Request{request}, leave)
}

// checkRole keeps a further device's name from going to anyone but by its address, and the reverse.
func checkRole(name string, n *holder.Name, wished card.Role) error {
	switch {
	case name == settingsName:
		return errors.New("desks keep their settings under that name: choose another")
	case n.Known() && n.IsSlot() && !wished.IsSlot():
		return ErrIsSlot
	case n.Taken() && !n.IsSlot() && wished.IsSlot():
		return holder.ErrTaken
	}
	return keepsRole(n, wished)
}
