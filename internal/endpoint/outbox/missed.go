package outbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
)

// A message can be erased before its check has found all her devices. So a deletion gives the check a moment. A timer does not,
// nor does a device with no link, and one that is found afterwards gets a copy that is blank from the start. That is given up like
// any other, so the device reports a gap, and the message is never called saved.

// isForAllDevices reports whether a row is the lead of a user's message, which each of her devices is owed.
func isForAllDevices(row *rows.Message) bool {
	return row.Lead == 0 && !row.Cancelled && !row.Fields.Automatic() && !row.Fields.Has(label.RollCall)
}

// BeforeDeleting calls then once a message need not wait for its check any longer, which may be at once.
func (o *Outbox) BeforeDeleting(pos uint64, then func()) {
	row, found := o.rowAt(pos)
	m := o.waiting[pos]
	canBeCancelled := m != nil && !o.mayHaveLeft(m) && !o.hasLeft(row.Post)
	wentNearby := o.env.Store.Get(keptKey(row.Peer, pos)) != nil // so the relays are hardly in reach
	if !found || !isForAllDevices(&row) || row.Erased || canBeCancelled || wentNearby {
		then()
		return
	}
	o.parts.People.AwaitCheck(row.Person(), pos, then)
}

// ErasedLead returns the row at a position if it would be Copyable, but that it is erased.
func (o *Outbox) ErasedLead(pos uint64) (row rows.Message, ok bool) {
	row, ok = o.rowAt(pos)
	return row, ok && row.Erased && isForAllDevices(&row)
}

// AddGap is AddCopy for an erased message to an address, whose lead may have left the outbox.
func (o *Outbox) AddGap(pos uint64, address, name string) {
	lead, found := o.rowAt(pos)
	if found && o.HasCopy(pos, &lead, name) {
		return
	}
	p := parcel{shared: rows.Shared{Lead: pos}, blank: true}
	if address != name {
		p.shared.Address = address
	}
	if m := o.enter(name, p); found {
		lead.Copies = append(lead.Copies, m.pos)
		o.putRow(pos, &lead)
	}
}
