package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
)

// The sender's other devices show what she has sent, as soon as she has. A message that has no device to go to can be cancelled
// even so, and they are then told to drop it. The own copies of a post belong to its first message that is not cancelled.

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
	o.addCopy(pos, &lead, name, shared, unplaced)
}

// ownCopiesBind reports whether a lead can no longer be cancelled once an own copy has left.
func (o *Outbox) ownCopiesBind(lead *message) bool {
	mayGo := func(e entry) bool { return !e.IsOwnCopy() && o.parts.Cards.Usable(e.Peer) != nil }
	return !o.postGoesOn(&lead.row) && slices.ContainsFunc(o.family(lead.pos, &lead.row), mayGo)
}

// retractOwnCopy follows the cancelling of a message whose own copy may have left.
func (o *Outbox) retractOwnCopy(lead, own *rows.Message) {
	o.report(own.Peer, label.Report{}, label.Field{Kind: label.Retracted, Value: lead.ShownID()}, label.Field{Kind: label.OwnCopy, Value: []byte(lead.Conversation())})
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
