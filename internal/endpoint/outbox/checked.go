package outbox

import (
	"cmp"
	"iter"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

// Receipts prove that one device's letter is safe, but a message is for a person. So it is shown as saved, or as having no
// device, only once it is checked: relays have said which devices she has, and each has its copy here. Package people sees to that.

const unsavedReason = "one of the recipient's devices has it, but it is not yet known to be saved for all of them"

// isChecked is for a lead or a copy.
func (o *Outbox) isChecked(pos uint64, row *rows.Message) bool {
	return row.IsOwnCopy() || o.parts.People.IsChecked(row.Person(), cmp.Or(row.Lead, pos))
}

// IsCutOffInCamp reports whether neighbours are all that the device can reach. Their acks are then all that a user can wait for.
func (o *Outbox) IsCutOffInCamp() bool { return !o.parts.Links.Connected() && o.parts.InCamp() }

// Queued yields the position and address of each of the user's messages that has yet to be shown as saved for some device.
func (o *Outbox) Queued() iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		for _, s := range o.active {
			for _, m := range s.all() {
				if m.shown == report.Queued && !m.row.Fields.Automatic() && !m.row.IsOwnCopy() && !yield(cmp.Or(m.row.Lead, m.pos), m.row.Person()) {
					return
				}
			}
		}
	}
}

// noteSole follows receipts. Two owners may have said in them that neither end of the letter has a further device.
func (o *Outbox) noteSole(m *message) {
	owners := 0
	for _, r := range m.receipts {
		if r.sole {
			owners++
		}
	}
	if owners >= 2 {
		o.parts.People.TakeSole(m.row.Peer, m.pos)
	}
}

// FollowCheck tells the user how an address's mail now stands, whose check from one position up to another is on disk. The names are of her slots.
func (o *Outbox) FollowCheck(address string, names []string, from, upTo uint64) {
	for _, name := range names {
		s := o.streams[name]
		if s == nil || s.empty() {
			continue
		}
		last := upTo
		if len(names) > 1 { // copies come after their leads
			last = o.parts.Counts.Outbox()
		}
		for m := s.nextOfAll(from - 1); m != nil && m.pos <= last; m = s.nextOfAll(m.pos) {
			switch {
			case m.shown != report.Queued || !o.isChecked(m.pos, &m.row):
			case m.awaitsCheck:
				o.showSaved(m)
			case s.standing == denied:
				o.announce(m, report.Progressed)
			}
		}
		if s.standing == denied {
			o.dropPerished(s)
		}
	}
	if _, any := o.endedUnchecked[address]; any || from <= o.loaded {
		o.announceEnded(address, from, upTo)
	}
}

// announceEnded is for the messages that were delivered before their check.
func (o *Outbox) announceEnded(address string, from, upTo uint64) {
	const atOnce = 256
	if o.endedUnchecked[address] <= upTo {
		delete(o.endedUnchecked, address)
	}
	for after, more := from-1, true; more && after < upTo; {
		positions := o.parts.Index.SentTo(address, after, atOnce)
		more = len(positions) == atOnce
		for _, after = range positions {
			if sent, found := o.Find(after); after <= upTo && found && sent.State == report.Delivered && !sent.Unsaved {
				o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: sent})
			}
		}
	}
}

// noteEnded follows the end of a message, once that is on disk.
func (o *Outbox) noteEnded(pos uint64, row *rows.Message) {
	if !o.isChecked(pos, row) && !row.Cancelled {
		o.endedUnchecked[row.Person()] = max(o.endedUnchecked[row.Person()], cmp.Or(row.Lead, pos))
		o.parts.People.Hurry(row.Person())
	}
}

// markUnsaved marks a delivered message that relays could not yet bring to each of her devices. Counted are its copies for those.
func (o *Outbox) markUnsaved(sent report.Outgoing, row *rows.Message, counted []report.Outgoing) report.Outgoing {
	isQueued := func(one report.Outgoing) bool { return one.State == report.Queued }
	if sent.State == report.Delivered && row.Lead == 0 && (!o.isChecked(sent.Pos, row) || slices.ContainsFunc(counted, isQueued)) && !o.IsCutOffInCamp() {
		sent.Unsaved, sent.Reason = true, cmp.Or(sent.Reason, unsavedReason)
	}
	return sent
}
