package desk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Everyone stands for all the addresses that have no duty addresses of their own.
const Everyone = "*"

var errNamedElsewhere = errors.New("another desk has signed its display name or its duty addresses: run this there, or first run driftwood-ops names here")

func (l *ledger) profiles() map[string]nameplate.Profile {
	profiles := make(map[string]nameplate.Profile)
	for _, of := range l.names(dutyPrefix) {
		var p nameplate.Profile
		l.decode(dutyPrefix+of, &p)
		profiles[of] = p
	}
	return profiles
}

// profileOf has none for a seat, which calls nobody.
func (c *command) profileOf(device *card.Card) (p nameplate.Profile, found bool) {
	if device.Terms().Role.Duty {
		return p, false
	}
	if p, found = c.profiles[address.Of(device)]; !found {
		p, found = c.profiles[Everyone]
	}
	return p, found
}

// Duty says whose calls for help go where, as far as this desk has set that.
func (d *Desk) Duty(b *roster.Bundle) (profiles map[string]nameplate.Profile, err error) {
	return profiles, inspect(d.folder, b, func(l *ledger) error {
		profiles = l.profiles()
		return nil
	})
}

// SetDuty notes where some people's calls for help go, or Everyone's, and tells the devices that have those addresses. It is also for
// those that this desk enrols later. The outcome of a device that is told anything new has a Card.
func (d *Desk) SetDuty(ctx context.Context, b *roster.Bundle, duty, people []string, r *Register) ([]Outcome, error) {
	for _, of := range duty {
		if !slices.Contains(r.Duty, of) || !r.isWorking(of) {
			return nil, fmt.Errorf("%s is no duty address with a working device: give it one with driftwood-ops add-device --duty", of)
		}
	}
	for _, of := range people {
		if of != Everyone && (r.Further[of] != "" || slices.Contains(r.Duty, of) || (!r.isWorking(of) && !slices.Contains(r.Unsure, of))) {
			return nil, fmt.Errorf("%s is no person who has a device or an invitation", of)
		}
	}
	err := transact(d.folder, b, func(l *ledger) error {
		for _, of := range people {
			l.set(dutyPrefix+of, wire.Marshal(nil, &nameplate.Profile{Duty: duty}))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	names := slices.DeleteFunc(slices.Clone(r.Holders), func(name string) bool {
		of := name
		if r.Further[name] != "" {
			of = r.Further[name]
		}
		return slices.Contains(r.Duty, of) || !(slices.Contains(people, Everyone) || slices.Contains(people, of))
	})
	return d.signNameplates(ctx, b, names, keepDisplayName)
}

// keepDisplayName refuses a new plate that would withdraw a display name which this desk cannot read.
func keepDisplayName(c *command, e *entry) error {
	if e.wasRenamedElsewhere(c.roster) {
		return errNamedElsewhere
	}
	return nil
}

func (r *Register) isWorking(of string) bool {
	return slices.ContainsFunc(r.Holders, func(name string) bool { return name == of || r.Further[name] == of })
}

// DutyVacancy is Vacancy for a duty address, which may be a new one.
func (d *Desk) DutyVacancy(ctx context.Context, b *roster.Bundle, of string) (*Vacancy, error) {
	v, err := d.Vacancy(ctx, b, of)
	switch {
	case errors.Is(err, ErrNoFirstDevice):
		return &Vacancy{Address: of, Name: of, Duty: true}, nil
	case err == nil && !v.Duty:
		return nil, errIsPerson
	}
	return v, err
}

var errIsPerson = errors.New("it has been a person's name, so it cannot become a duty address")

// keepsRole refuses to give a duty address to a person.
func keepsRole(n *holder.Name, wished card.Role) error {
	switch {
	case n.Known() && wished.Duty && !n.Role().Duty:
		return errIsPerson
	case n.Known() && !wished.Duty && n.Role().Duty:
		return errors.New("it is a duty address: give it a device with driftwood-ops add-device --duty")
	}
	return nil
}
