package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
)

// The sender's other devices show what she has sent, and an own copy that has left cannot be taken back. So that of a message to an
// unknown name keeps its place until the name has been looked up. If nobody has ever had the name, it makes way for later ones, and is
// made again if somebody gets it. The own copies of a post belong to its first message that is not cancelled.

// AddOwnCopy is AddCopy for another of the sender's devices, which share an address. That gets one copy of a post, and none of
// a message to a list that is in no conversation.
func (o *Outbox) AddOwnCopy(pos uint64, name, address string, unplaced bool) {
	lead, ok := o.Copyable(pos)
	shared := rows.Shared{Address: address, To: lead.Conversation()}
	switch isPost := lead.Fields.Has(label.Post); {
	case !ok, isPost && o.parts.Index.FirstGoingOfPost(lead.Post, 0) != pos:
		return
	case shared.To == shared.Address:
		shared.To = "" // she has written to herself
	case !isPost && lead.Post != noPost && !o.parts.Index.Wrote(shared.To):
		return
	}
	m := o.waiting[pos]
	if o.isForUnknown(m) && m.stream.standing == denied {
		o.oweOwnCopies(m)
		return
	}
	o.addCopy(pos, &lead, name, shared, unplaced)
}

// isForUnknown reports whether a lead, which may be nil, is to a name of which the device has seen no record.
func (o *Outbox) isForUnknown(m *message) bool {
	return m != nil && m.stream.has(m) && !m.row.Fields.Has(label.Post) && !m.row.Fields.Urgent() && !o.parts.Cards.Known(m.row.Peer)
}

// awaitsLookUp reports whether a message is an own copy that must not leave yet.
func (o *Outbox) awaitsLookUp(m *message) bool {
	return m.row.IsOwnCopy() && !m.left && o.isForUnknown(o.waiting[m.row.Lead])
}

func (o *Outbox) oweOwnCopies(lead *message) {
	lead.owesOwnCopies = true
	lead.save(o.env.Store)
}

// followLookUp follows a record of a stream's name, or the word that it has none.
func (o *Outbox) followLookUp(s *stream) {
	for _, lead := range slices.Clone(s.queue) {
		if lead.owesOwnCopies && !o.isForUnknown(lead) {
			o.env.Host.After(0, func() { o.makeOwedCopies(lead) }) // the messages of one send must lie side by side
		}
		for _, pos := range slices.Clone(lead.row.Copies) {
			own := o.waiting[pos]
			if own == nil || !own.row.IsOwnCopy() || !own.stream.has(own) || own.left {
				continue
			}
			if o.awaitsLookUp(own) && s.standing == denied {
				o.dropOwnCopy(lead, own)
			}
			o.env.Host.After(0, func() { o.transmitter.proceed(own.stream) })
		}
	}
}

func (o *Outbox) dropOwnCopy(lead, own *message) {
	o.cancel(own)
	cancelled, _ := o.rowAt(own.pos)
	o.remove(own.pos, &cancelled)
	row := lead.row
	row.Copies = slices.DeleteFunc(slices.Clone(row.Copies), func(pos uint64) bool { return pos == own.pos })
	o.putRow(lead.pos, &row)
	o.oweOwnCopies(lead)
}

func (o *Outbox) makeOwedCopies(lead *message) {
	siblings := o.parts.People.Readers()
	if !lead.owesOwnCopies || !lead.stream.has(lead) || o.MayKeep(lead.row.TextSize(), max(len(siblings), 1)) != nil {
		return
	}
	lead.owesOwnCopies = false
	lead.save(o.env.Store)
	for _, name := range siblings {
		o.AddOwnCopy(lead.pos, name, o.parts.Cards.Address(), true)
	}
	o.env.Store.Sync(func() {})
}

// handOnOwnCopies follows the cancelling of one message of a post, whose others still go.
func (o *Outbox) handOnOwnCopies(cancelled uint64) {
	lead, _ := o.rowAt(cancelled)
	own := slices.DeleteFunc(o.family(cancelled, &lead), func(e entry) bool { return !e.IsOwnCopy() })
	if len(own) == 0 || !o.postGoesOn(&lead) {
		return
	}
	heir, found := o.entryAt(o.parts.Index.FirstGoingOfPost(lead.Post, cancelled))
	if !found {
		heir, found = o.entryAt(o.parts.Index.FirstGoingOfPost(lead.Post, 0))
	}
	if !found {
		return
	}
	for _, e := range own {
		e.Lead, heir.Copies = heir.pos, append(heir.Copies, e.pos)
		lead.Copies = slices.DeleteFunc(lead.Copies, func(pos uint64) bool { return pos == e.pos })
		o.putRow(e.pos, &e.Message)
	}
	o.putRow(heir.pos, &heir.Message)
	o.putRow(cancelled, &lead)
}

// postGoesOn reports whether a message is to one member of a team, and that to another is not cancelled.
func (o *Outbox) postGoesOn(lead *rows.Message) bool {
	itself := 1
	if lead.Cancelled {
		itself = 0
	}
	return lead.Fields.Has(label.Post) && o.parts.Index.Uncancelled(lead.Post) > itself
}
