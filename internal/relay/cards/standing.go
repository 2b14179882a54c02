package cards

import (
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// What operators are told of names. Nothing here decides who is served.

func (d *Directory) read(name string) *holder.Name {
	return holder.Read(name, d.table.open(name).records, d.node.Roster())
}

// standingOf also returns the card of the name's device, or of its last one, if that is plain.
func standingOf(n *holder.Name) (wire.Standing, *card.Card) {
	switch {
	case n.Holder != nil:
		return wire.Enrolled, n.Holder
	case len(n.Live()) == 0:
		return wire.Revoked, nil
	case !n.Given():
		return wire.Unadopted, n.Void.Holder
	}
	return wire.Disputed, nil
}

// Enrolment says whether a name has a device. It is false for one that has never had any.
func (d *Directory) Enrolment(name string) (e wire.Enrolment, known bool) {
	known = d.View(name).Holder != nil
	if !known {
		n := d.read(name)
		e.Standing, _ = standingOf(n)
		known = n.Taken()
	}
	if noted := d.node.Store.Get(record.Key(node.ArrivalTable, name)); noted != nil {
		e.Since = binary.BigEndian.Uint64(noted)
	}
	return e, known
}

// noteArrival keeps the roster under which a name's first record came. No row means the first, or an earlier release.
func (d *Directory) noteArrival(name string) {
	if version := d.node.Version(); version > 1 && len(d.table.rows(name)) == 1 {
		d.node.Store.Put(record.Key(node.ArrivalTable, name), record.Numbered(nil, version))
	}
}

// Device names one of a name's devices, so that what was seen of it is not credited to the next.
func (d *Directory) Device(c *card.Card) node.Device {
	if holder.Plain(d.table.open(c.Name).records...) {
		return node.Device{Name: c.Name}
	}
	n := d.read(c.Name)
	if slices.ContainsFunc(append(n.Keys(), n.Void.Keys()...), func(id wire.KeyID) bool { return id != c.KeyID() }) {
		return node.Device{Name: c.Name, Key: c.KeyID()}
	}
	return node.Device{Name: c.Name}
}

// PresentDevice is the device that has a name, or would have it if it were adopted. It is false if there is none.
func (d *Directory) PresentDevice(name string) (node.Device, bool) {
	if c := d.View(name).Holder; c != nil {
		return d.Device(c), true
	}
	if _, c := standingOf(d.read(name)); c != nil {
		return d.Device(c), true
	}
	return node.Device{}, false
}
