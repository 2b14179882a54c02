package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Everyone stands for all the addresses that have no duty addresses of their own.
const Everyone = "*"

// A dutyRow is where some address's calls for help go.
type dutyRow struct {
	nameplate.Profile
	setAt time.Time // zero for Everyone's
}

func (r *dutyRow) Code(c *wire.Coder) {
	if r.Profile.Code(c); c.More() {
		c.Time(&r.setAt)
	}
}

// isUndated is true of a row that release 5.0.0 wrote, until some desk marks it.
func (r *dutyRow) isUndated() bool { return r.setAt.Unix() <= 0 }

// An ownDuty is a mark on a person's devices that says when she was given duty addresses of her own. It leaves
// those out, since they may tell a relay where she works. So another desk learns only that it is behind.
type ownDuty struct{ setAt time.Time }

var ownDutyKind = wire.KeyID([]byte("duty-own"))

func (m *ownDuty) Code(c *wire.Coder) { c.Time(&m.setAt) }

func newestOwnDuty(records []*card.Card) (newest time.Time, found bool) {
	for _, record := range records {
		if m := (ownDuty{}); readMark(record, ownDutyKind, &m) && (!found || m.setAt.After(newest)) {
			newest, found = m.setAt, true
		}
	}
	return newest, found
}

func (l *ledger) dutyRow(of string) (row dutyRow, found bool) {
	found = l.decode(dutyPrefix+of, &row)
	return row, found
}

func (l *ledger) profiles() map[string]nameplate.Profile {
	profiles := make(map[string]nameplate.Profile)
	for _, of := range l.names(dutyPrefix) {
		row, _ := l.dutyRow(of)
		profiles[of] = row.Profile
	}
	return profiles
}

// addressOf is the person, or the duty address, whose device a name is.
func addressOf(name string, n *holder.Name) string {
	if of, slot := address.Split(name); slot > 1 && n.IsSlot() {
		return of
	}
	return name
}

// ownDutyOf returns the duty addresses that the bearer of a name has for herself, if the ledger has them. It is behind if
// another desk has given her some since.
func (c *command) ownDutyOf(l *ledger, e *entry, of string) (row dutyRow, found, isBehind bool) {
	records := c.believed(e, c.roster)
	if of != e.name {
		records = append(records, c.believed(l.entry(of), c.roster)...)
	}
	row, found = l.dutyRow(of)
	marked, isMarked := newestOwnDuty(records)
	isBehind = isMarked && (!found || marked.After(row.setAt))
	if found && row.isUndated() { // any newer nameplate may have had other addresses
		isBehind = isBehind || e.wasRenamedElsewhere(c.roster) || of != e.name && l.entry(of).wasRenamedElsewhere(c.roster)
	}
	return row, found && !isBehind, isBehind
}

// markOwnDuty drafts the mark that a name lacks, if any.
func (c *command) markOwnDuty(l *ledger, e *entry, of string) []*card.Card {
	row, found, _ := c.ownDutyOf(l, e, of)
	if found && row.isUndated() {
		row.setAt = time.Unix(c.Now().Unix(), 0)
		l.set(dutyPrefix+of, wire.Marshal(nil, &row))
	}
	if marked, isMarked := newestOwnDuty(c.believed(e, c.roster)); !found || isMarked && !row.setAt.After(marked) {
		return nil
	}
	return []*card.Card{draftMark(e.name, ownDutyKind, &ownDuty{row.setAt})}
}

// shareOwnDuty marks the people whose own duty addresses only the ledger knows of.
func (d *Desk) shareOwnDuty(ctx context.Context, b *roster.Bundle) error {
	var people []string
	err := inspect(d.folder, b, func(l *ledger) error {
		people = slices.DeleteFunc(l.names(dutyPrefix), func(of string) bool {
			row, _ := l.dutyRow(of)
			return of == Everyone || !row.isUndated()
		})
		return nil
	})
	if err != nil {
		return err
	}
	return d.signFor(ctx, b, people, func(c *command, l *ledger, e *entry) []*card.Card { return c.markOwnDuty(l, e, e.name) })
}

// profileOf has none for a seat, which calls nobody.
func (c *command) profileOf(l *ledger, e *entry, device *card.Card) (nameplate.Profile, bool) {
	if device.Terms().Role.Duty {
		return nameplate.Profile{}, false
	}
	row, found, _ := c.ownDutyOf(l, e, address.Of(device))
	if !found {
		row, found = l.dutyRow(Everyone)
	}
	return row.Profile, found
}

// Duty says whose calls for help go where, as far as the ledger knows.
func (d *Desk) Duty(b *roster.Bundle) (profiles map[string]nameplate.Profile, err error) {
	err = inspect(d.folder, b, func(l *ledger) error {
		profiles = l.profiles()
		return nil
	})
	return profiles, err
}

// SetDuty says where some people's calls for help go, or Everyone's, and tells the devices that have those addresses. It is also for
// those that are enrolled later. The outcome of a device that is told anything new has a Card.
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
	// The ledger needs their records, by which status sees when the last of their devices goes.
	if _, err := d.People(ctx, b, duty); err != nil {
		return nil, err
	}
	devices := func(r *Register, isWanted func(of string) bool) []string {
		return slices.DeleteFunc(slices.Clone(r.Holders), func(name string) bool {
			of := cmp.Or(r.Further[name], name)
			return slices.Contains(r.Duty, of) || !isWanted(of)
		})
	}
	if slices.Contains(people, Everyone) {
		return d.tellEveryone(ctx, b, dutySetting, wire.Marshal(nil, &nameplate.Profile{Duty: duty}), func(r *Register) ([]Outcome, error) {
			return d.signNameplates(ctx, b, devices(r, func(string) bool { return true }), unlessTold(leaveOwnDuty))
		})
	}
	if err := d.noteUntold(b, people, true); err != nil {
		return nil, err
	}
	names := append(devices(r, func(of string) bool { return slices.Contains(people, of) }), people...)
	if err := d.noteOwnDuty(ctx, b, duty, people, names); err != nil {
		return nil, err
	}
	outcomes, err := d.signNameplates(ctx, b, names, keepWhatIsUnknown)
	return outcomes, d.closeUntold(b, people, r, outcomes, err)
}

// noteOwnDuty dates some people's duty addresses after every mark on their names and their devices.
func (d *Desk) noteOwnDuty(ctx context.Context, b *roster.Bundle, duty, people, devices []string) error {
	c, err := d.readOnly(ctx, b, devices)
	if err != nil {
		return err
	}
	return c.transact(func(l *ledger) error {
		marked := make(map[string]int64)
		for _, name := range c.names {
			e := c.entries[name]
			if at, found := newestOwnDuty(c.believed(e, c.roster)); found {
				of := addressOf(name, e.read(c.roster))
				marked[of] = max(marked[of], at.Unix())
			}
		}
		for _, of := range people {
			if row, found := l.dutyRow(of); !found || row.isUndated() || !slices.Equal(row.Duty, duty) || marked[of] > row.setAt.Unix() {
				at := time.Unix(max(c.Now().Unix(), marked[of]+1), 0)
				l.set(dutyPrefix+of, wire.Marshal(nil, &dutyRow{nameplate.Profile{Duty: duty}, at}))
			}
		}
		return nil
	})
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
