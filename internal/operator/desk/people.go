package desk

import (
	"context"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every command that is given a person learns here which names are hers.

// A Person is an address, with every name by which its bearer may read or write.
type Person struct {
	Name string
	// Devices has her own name first, whatever its state. Then come her further devices and her duty devices, past and present.
	Devices []Device
	Err     error // why she may have more

	slots []Device // every one, also those that are free or somebody else's
}

// A Device is what has become of one of a person's names.
type Device struct {
	Name    string
	Works   bool
	Invited bool

	view      *holder.Name
	silence   error // why its owners could not be read, so that only the ledger speaks for it
	used      bool  // it has some record
	unsettled bool  // it is being revoked, or its owners lack a record that ends it
}

// InUse lists her names that have a device or an invitation, apart from her own.
func (p *Person) InUse() []string {
	return namesOf(p.Devices[1:], func(d Device) bool { return d.Works || d.Invited })
}

// Working lists her names that have a device, apart from her own.
func (p *Person) Working() []string {
	return namesOf(p.Devices[1:], func(d Device) bool { return d.Works })
}

func namesOf(devices []Device, wanted func(Device) bool) (names []string) {
	for _, d := range devices {
		if wanted(d) {
			names = append(names, d.Name)
		}
	}
	return names
}

func (d Device) isUnwiped() bool {
	return slices.ContainsFunc(d.view.Keys(), func(id wire.KeyID) bool { return !d.view.Wipes(id) })
}

// People reads some addresses from their owners, in the order given. A further device's own name stands for that device alone.
func (d *Desk) People(ctx context.Context, b *roster.Bundle, names []string) ([]Person, error) {
	var tenures map[string][]tenure
	err := inspect(d.folder, b, func(l *ledger) error {
		tenures = l.unmarkedTenures()
		return nil
	})
	if err != nil {
		return nil, err
	}
	firsts, err := d.readDevices(ctx, b, names)
	if err != nil {
		return nil, err
	}
	var more []string
	for name, first := range firsts {
		more = append(more, slotsBeside(first)...)
		tenures[name] = append(tenures[name], tenuresIn(first.view.Records())...)
		for _, t := range slices.Concat(tenures[name], tenuresIn(first.view.Void.Records())) {
			more = append(more, t.seat)
		}
	}
	others, err := d.readDevices(ctx, b, more)
	if err != nil {
		return nil, err
	}
	people := make([]Person, len(names))
	for i, name := range names {
		people[i] = gather(firsts[name], others, tenures[name])
	}
	return people, nil
}

// slotsBeside lists the names that may be further devices of an address. One that has never had a device has none.
func slotsBeside(first Device) (names []string) {
	if len(first.Name) > address.LongestWithSlots || first.view.IsSlot() || first.silence == nil && !first.view.Taken() {
		return nil
	}
	for slot := 2; slot <= address.Slots; slot++ {
		names = append(names, address.Name(first.Name, slot))
	}
	return names
}

func gather(first Device, others map[string]Device, tenures []tenure) Person {
	p := Person{Name: first.Name, Devices: []Device{first}, Err: first.silence, slots: []Device{first}}
	// A true desk fills no slot beyond one that was never used, so a silent cell there hides none of hers.
	pastUnused := false
	for _, name := range slotsBeside(first) {
		slot := others[name]
		if p.slots = append(p.slots, slot); slot.view.IsSlot() {
			p.Devices = append(p.Devices, slot)
		}
		if p.Err == nil && !pastUnused {
			p.Err = slot.silence
		}
		pastUnused = pastUnused || slot.silence == nil && !slot.used
	}
	for _, t := range tenuresIn(first.view.Void.Records()) {
		if tied, awaits := t.awaitsAdoption(others[t.seat].view); awaits {
			tenures = append(tenures, tied)
		}
	}
	for _, t := range tenures {
		seat := others[t.seat]
		if t.isLast(seat.view) && !slices.ContainsFunc(p.Devices, func(d Device) bool { return d.Name == t.seat }) {
			p.Devices = append(p.Devices, seat)
		}
		if id, found := t.device(&seat.view.View); p.Err == nil && !(found && seat.view.Gone(id)) {
			p.Err = seat.silence
		}
	}
	return p
}

// readDevices also leaves in the ledger what the owners show.
func (d *Desk) readDevices(ctx context.Context, b *roster.Bundle, names []string) (map[string]Device, error) {
	if len(names) == 0 {
		return nil, nil
	}
	c, err := d.readOnly(ctx, b, names)
	if err != nil {
		return nil, err
	}
	c.askElsewhere()
	devices := make(map[string]Device, len(c.results))
	for name, result := range c.results {
		e := c.entries[name]
		e.add(c.learned[name]...)
		n := e.read(c.roster)
		unstored := func(record *card.Card) bool { return endsSomething(record) && !c.shownAtHome(record).quorate() }
		devices[name] = Device{
			Name: name, Works: len(n.Live()) > 0, Invited: n.MayBeInvited(), view: n, silence: result.Err, used: len(e.records) > 0,
			unsettled: e.note != nil || e.unconfirmed && len(n.Live()) == 0 || result.Err == nil && slices.ContainsFunc(n.Records(), unstored),
		}
	}
	c.names = slices.DeleteFunc(slices.Sorted(maps.Keys(c.results)), func(name string) bool { return c.learned[name] == nil })
	if len(c.names) == 0 {
		return devices, nil
	}
	return devices, c.transact(func(*ledger) error { return nil })
}

// askElsewhere asks the other cells about the names whose owners are silent. They may have those cards too, and can pass their ends on.
func (c *command) askElsewhere() {
	var unread []string
	for name, result := range c.results {
		if result.Err != nil {
			unread = append(unread, name)
		}
	}
	slices.Sort(unread)
	errands := c.everywhere(errand{names: unread})
	for _, name := range unread {
		delete(errands, c.roster.Home(name))
	}
	if len(unread) > 0 && len(errands) > 0 {
		c.visit(errands)
	}
}
