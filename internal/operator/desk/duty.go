package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	return row, found && !isBehind, isBehind
}

// markOwnDuty drafts the mark that a name lacks, if any.
func (c *command) markOwnDuty(l *ledger, e *entry, of string) []*card.Card {
	row, found, _ := c.ownDutyOf(l, e, of)
	if marked, isMarked := newestOwnDuty(c.believed(e, c.roster)); !found || isMarked && !row.setAt.After(marked) {
		return nil
	}
	return []*card.Card{draftMark(e.name, ownDutyKind, &ownDuty{row.setAt})}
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
			return d.signNameplates(ctx, b, devices(r, func(string) bool { return true }), leaveOwnDuty)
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
			if row, found := l.dutyRow(of); !found || !slices.Equal(row.Duty, duty) || marked[of] > row.setAt.Unix() {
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

// dutyInUse lists, in order, the addresses that somebody's calls for help go to.
func (l *ledger) dutyInUse() []string {
	var all []string
	for p := range maps.Values(l.profiles()) {
		all = append(all, p.Duty...)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

// isUnstaffed reports whether the ledger knows an address, and no device of it that works.
func (l *ledger) isUnstaffed(of string) bool {
	for slot := 1; slot <= address.Slots; slot++ {
		name := address.Name(of, slot)
		if n := l.entry(name).read(l.roster); n.Holder != nil && addressOf(name, n) == of {
			return false
		}
	}
	return len(l.entry(of).records) > 0
}

// unstaffed has a warning for each address that devices are told to call, and that has none itself.
func (l *ledger) unstaffed() (warnings []string) {
	for _, of := range slices.DeleteFunc(l.dutyInUse(), func(of string) bool { return !l.isUnstaffed(of) }) {
		warnings = append(warnings, fmt.Sprintf("calls for help go to %s, which has NO working device: give it one with driftwood-ops add-device --duty, or name other addresses with driftwood-ops duty", of))
	}
	if of, _ := l.directory(); of != "" && l.isUnstaffed(of) {
		warnings = append(warnings, fmt.Sprintf("the directory, %s, has no working device: invite it again, or run driftwood-ops directory --none", of))
	}
	return warnings
}

// Unstaffed asks the relays about the duty addresses that are in use and the directory, and has a warning for each that has no working device.
// Given the names that a command has ended, it does nothing unless one of those was such a device.
func (d *Desk) Unstaffed(ctx context.Context, b *roster.Bundle, ended ...string) (warnings []string, err error) {
	var addresses []string
	err = inspect(d.folder, b, func(l *ledger) error {
		addresses = l.dutyInUse()
		if of, _ := l.directory(); of != "" {
			addresses = append(addresses, of)
		}
		return nil
	})
	isInUse := func(name string) bool {
		of, _ := address.Split(name)
		return slices.Contains(addresses, of)
	}
	if err != nil || ended != nil && !slices.ContainsFunc(ended, isInUse) {
		return nil, err
	}
	if _, err := d.People(ctx, b, addresses); err != nil {
		return nil, err
	}
	err = inspect(d.folder, b, func(l *ledger) error {
		warnings = l.unstaffed()
		return nil
	})
	return warnings, err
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
