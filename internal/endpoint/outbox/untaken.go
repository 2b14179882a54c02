package outbox

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// That this device has seen no ack does not show that a message is untaken: it may have been asleep, restored or cut off. So before
// old mail goes to a person's new device, two owners of each of her other devices must say that they have none. One true ack is enough against.
//
// A backup may be from before such a copy was made, and cannot work out its id. So its delivery leaves a mark with the sender's own
// relays, as a cancel does, and a store that has gone back asks for that too.

func takenMark(lead wire.ID) wire.ID {
	sum := sha256.Sum256(append([]byte("driftwood/6 taken\x00"), lead[:]...))
	return wire.MarkOf(wire.StartID(sum[:]))
}

// markTaken follows the end of a message. An ack from nearby may be a thief's, and is not enough.
func (o *Outbox) markTaken(m *message, row *rows.Message) {
	if !m.isOldMail || !o.isWhole(row) || row.Superseded || len(m.nearbyAcks) > 0 {
		return
	}
	if lead, found := o.rowAt(row.Lead); found && !lead.Delivered {
		o.parts.LeaveMark(takenMark(lead.LongID))
	}
}

// takeMarkOf follows such a mark. The lead is then delivered, as it was in the lost store.
func (o *Outbox) takeMarkOf(pos uint64) {
	lead, found := o.rowAt(pos)
	if !found || lead.Gone.Whole {
		return
	}
	lead.Gone = lead.Gone.With(rows.Reach{Reached: true, Whole: true})
	o.putRow(pos, &lead)
	o.followDelivery(pos, &rows.Message{Delivered: true, Shared: rows.Shared{Lead: pos}})
	o.env.Store.Sync(func() { o.notify(report.Progressed, report.Outgoing{}, &rows.Message{Shared: rows.Shared{Lead: pos}}) })
}

// AskWhichUntaken asks about the first few of some leads, and gives done the word on each of those. It waits for the owners however long that takes.
func (o *Outbox) AskWhichUntaken(leads []uint64, done func(untaken map[uint64]bool)) {
	type parts struct {
		lead uint64
		ids  []wire.ID // that one device must have acknowledged
	}
	const ownMarks = "" // in place of a name
	var names []string
	byName, untaken, count := make(map[string][]parts), make(map[uint64]bool), 0
	askOf := func(name string, p parts) {
		if byName[name] == nil {
			names = append(names, name)
		}
		byName[name], count = append(byName[name], p), count+len(p.ids)
	}
	for _, pos := range leads {
		if count >= idsInAQuestion {
			break
		}
		lead, _ := o.rowAt(pos)
		untaken[pos] = true
		for _, e := range o.family(pos, &lead) {
			if !e.IsOwnCopy() {
				askOf(e.Peer, parts{pos, o.provingIDs(e)})
			}
		}
		if o.parts.Breaks() > 0 {
			askOf(ownMarks, parts{pos, []wire.ID{takenMark(lead.LongID)}})
		}
	}
	x, open := o.inquirer, len(names)
	for _, name := range names {
		s := o.streamTo(cmp.Or(name, o.env.Identity.Name))
		ask := x.newQuestion(s)
		for _, p := range byName[name] {
			ask.IDs = append(ask.IDs, p.ids...)
		}
		q := &inquiry{stream: s, oneIsEnough: true, forMarks: name == ownMarks, conclude: func(acks []wire.Answer) {
			for _, p := range byName[name] {
				lacks := func(id wire.ID) bool {
					return !slices.ContainsFunc(acks, func(a wire.Answer) bool { return a.Ref.ID == id })
				}
				isTaken := !slices.ContainsFunc(p.ids, lacks)
				if untaken[p.lead] = untaken[p.lead] && !isTaken; isTaken && name == ownMarks {
					o.takeMarkOf(p.lead)
				}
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
