package desk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Only a desk gives an address another device, and always in the lowest slot that is free. Senders count on that: they
// look no further than the first that has never been used.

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

	displayName string
}

func (v *Vacancy) role() card.Role {
	if v.Name == v.Address {
		return card.Role{Duty: v.Duty}
	}
	return holder.Further(v.Duty)
}

// readSlots reads the slots of some addresses, as far as any has been used. It has an error for each address whose owners did not all answer.
func (d *Desk) readSlots(ctx context.Context, b *roster.Bundle, addresses []string) (slots map[string][]*holder.Name, unread map[string]error, err error) {
	slots, unread = make(map[string][]*holder.Name), make(map[string]error)
	open := slices.DeleteFunc(slices.Clone(addresses), func(of string) bool { return len(of) > address.LongestWithSlots })
	for n := 2; n <= address.Slots && len(open) > 0; n++ {
		names := make([]string, len(open))
		for i, of := range open {
			names[i] = address.Name(of, n)
		}
		c, err := d.readOnly(ctx, b, names)
		if err != nil {
			return nil, nil, err
		}
		open = slices.DeleteFunc(open, func(of string) bool {
			name := address.Name(of, n)
			if failure := c.results[name].Err; failure != nil {
				unread[of] = failure
			}
			e := c.entries[name]
			e.add(c.learned[name]...)
			slots[of] = append(slots[of], e.read(c.roster))
			return len(e.records) == 0
		})
	}
	return slots, unread, nil
}

// Vacancy asks the relays which slot of an address is the lowest that is free.
func (d *Desk) Vacancy(ctx context.Context, b *roster.Bundle, of string) (*Vacancy, error) {
	if len(of) > address.LongestWithSlots {
		return nil, fmt.Errorf("only a name of up to %d letters can have further devices", address.LongestWithSlots)
	}
	c, err := d.read(ctx, b, []string{of})
	if err != nil {
		return nil, err
	}
	slots, unread, err := d.readSlots(ctx, b, []string{of})
	if err = errors.Join(err, c.unread(), unread[of]); err != nil {
		return nil, fmt.Errorf("%w\nOnly the relays know which devices a name has, so try again when they answer", err)
	}
	e := c.entries[of]
	e.add(c.learned[of]...)
	first := e.read(c.roster)
	if first.IsSlot() {
		return nil, errors.New("that is itself a further device: give the name that it belongs to")
	}
	v := &Vacancy{Address: of, Duty: first.Role().Duty, BridgesOnly: first.BridgesOnly()}
	if !v.Duty && !e.wasRenamedElsewhere(c.roster) {
		v.displayName = e.displayName
	}
	for i, n := range append([]*holder.Name{first}, slots[of]...) {
		switch name := address.Name(of, i+1); {
		case i > 0 && !n.IsSlot() && (n.Taken() || n.MayBeInvited()): // it is somebody else's
		case len(n.Live()) > 0:
			v.Siblings = append(v.Siblings, name)
		case v.Name == "":
			v.Name = name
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

// prepare has a new device inherit what its person has been given.
func (d *Desk) prepare(ctx context.Context, b *roster.Bundle, v *Vacancy) error {
	if v.BridgesOnly {
		if err := d.SetBridgesOnly(ctx, b, []string{v.Name}, true); err != nil {
			return err
		}
	}
	if v.displayName == "" {
		return nil
	}
	return d.NoteDisplayNames(b, map[string]string{v.Name: v.displayName})
}

// InviteInto returns the invitation for a vacancy. One that is still open keeps its secret.
func (d *Desk) InviteInto(ctx context.Context, b *roster.Bundle, v *Vacancy, o Offer) (*invite.Invitation, error) {
	if o.Web && v.BridgesOnly {
		return nil, ErrOnlyBridges
	}
	if err := d.prepare(ctx, b, v); err != nil {
		return nil, err
	}
	o.role = v.role()
	invitations, err := d.InviteWith(ctx, b, []string{v.Name}, o, func(taken Taken) (bool, error) {
		if len(taken.Working) > 0 {
			return false, errors.New("another desk has just given it a device: run this again if it needs one more")
		}
		return len(taken.Joining) == 0, nil
	})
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
	if err := d.prepare(ctx, b, v); err != nil {
		return nil, err
	}
	return d.Enrol(ctx, b, []*card.Request{request}, Leave{vacant: true, role: v.role()})
}

// checkRole keeps a further device's name from going to anyone but by its address, and the reverse.
func checkRole(n *holder.Name, wished card.Role) error {
	switch {
	case n.Known() && n.IsSlot() && !wished.IsSlot():
		return ErrIsSlot
	case n.Taken() && !n.IsSlot() && wished.IsSlot():
		return holder.ErrTaken
	}
	return keepsRole(n, wished)
}

// FurtherDevices lists the further devices of some addresses that work, or are invited. Unread has the addresses that may have more.
func (d *Desk) FurtherDevices(ctx context.Context, b *roster.Bundle, addresses []string, wipe bool) (names []string, unread error, err error) {
	slots, failures, err := d.readSlots(ctx, b, addresses)
	for _, of := range addresses {
		for i, n := range slots[of] {
			isUnwiped := wipe && slices.ContainsFunc(n.Keys(), func(id wire.KeyID) bool { return !n.Wipes(id) })
			if n.IsSlot() && (len(n.Live()) > 0 || n.MayBeInvited() || isUnwiped) {
				names = append(names, address.Name(of, i+2))
			}
		}
	}
	var wrong problems
	for _, of := range slices.Sorted(maps.Keys(failures)) {
		wrong.add(of, fmt.Errorf("any further device of it may NOT be revoked, so run this again: %w", failures[of]))
	}
	return names, wrong.err(), err
}

// withKnownSlots gives the further devices that the ledger knows the display names of their people.
func (d *Desk) withKnownSlots(b *roster.Bundle, displayNames map[string]string) (all map[string]string, err error) {
	all = maps.Clone(displayNames)
	return all, inspect(d.folder, b, func(l *ledger) error {
		for _, name := range l.names(entryPrefix) {
			of, slot := address.Split(name)
			if _, renamed := displayNames[of]; slot > 1 && renamed {
				if role := l.entry(name).read(b.Roster).Role(); role.IsSlot() && !role.Duty {
					all[name] = displayNames[of]
				}
			}
		}
		return nil
	})
}
