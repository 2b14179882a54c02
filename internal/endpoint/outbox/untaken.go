package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// That this device has seen no ack does not show that a message is untaken: it may have been asleep, restored or cut off. So before
// old mail goes to a person's new device, two owners of each of her other devices must say that they have none. One true ack is enough against.

// AskWhichUntaken asks about the first few of some leads, and gives done the word on each of those. It waits for the owners however long that takes.
func (o *Outbox) AskWhichUntaken(leads []uint64, done func(untaken map[uint64]bool)) {
	type parts struct {
		lead uint64
		ids  []wire.ID // that one device must have acknowledged
	}
	var names []string
	byName, untaken, count := make(map[string][]parts), make(map[uint64]bool), 0
	for _, pos := range leads {
		if count >= idsInAQuestion {
			break
		}
		lead, _ := o.rowAt(pos)
		untaken[pos] = true
		for _, e := range o.family(pos, &lead) {
			if e.IsOwnCopy() {
				continue
			}
			if byName[e.Peer] == nil {
				names = append(names, e.Peer)
			}
			ids := o.provingIDs(e)
			byName[e.Peer], count = append(byName[e.Peer], parts{pos, ids}), count+len(ids)
		}
	}
	x, open := o.inquirer, len(names)
	for _, name := range names {
		s := o.streamTo(name)
		ask := x.newQuestion(s)
		for _, p := range byName[name] {
			ask.IDs = append(ask.IDs, p.ids...)
		}
		q := &inquiry{stream: s, oneIsEnough: true, conclude: func(acks []wire.Answer) {
			for _, p := range byName[name] {
				lacks := func(id wire.ID) bool {
					return !slices.ContainsFunc(acks, func(a wire.Answer) bool { return a.Ref.ID == id })
				}
				untaken[p.lead] = untaken[p.lead] && slices.ContainsFunc(p.ids, lacks)
			}
			if open--; open == 0 {
				done(untaken)
			}
		}}
		x.pose(q, ask)
		x.line = append(x.line, q)
	}
	x.serveSoon()
}

// provingIDs is the id of a message. For a device that is gone it adds those of the claims, since its files must still reach her.
func (o *Outbox) provingIDs(e entry) []wire.ID {
	ids := []wire.ID{e.LongID}
	if m := o.waiting[e.pos]; m != nil {
		ids[0] = m.ref.ID
	}
	if !o.parts.People.Counts(e.Peer) {
		for _, b := range e.Fields.Blobs() {
			ids = append(ids, letter.ClaimID(o.key(), ids[0], b))
		}
	}
	return ids
}
