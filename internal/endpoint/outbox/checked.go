package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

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

// CheckAgain has the relays asked again about all mail that is checked, but that is neither saved nor delivered yet.
func (o *Outbox) CheckAgain() {
	for _, s := range o.active {
		o.checkAgain(s, "")
	}
}

// CheckAgainFor is CheckAgain for the mail to some names.
func (o *Outbox) CheckAgainFor(names []string) {
	for _, name := range names {
		if s := o.streams[name]; s != nil {
			o.checkAgain(s, "")
		}
	}
}

// checkAgain is that for one stream. It may name the cell to ask. A doubt covers all later mail, so it begins after the last
// message that is shown as saved. The word that checked that one was given after all earlier mail had been written.
func (o *Outbox) checkAgain(s *stream, cell string) {
	all, lastSaved := s.all(), uint64(0)
	for _, m := range all {
		if m.shown == report.Saved && !m.row.Fields.Automatic() && !m.row.IsOwnCopy() {
			lastSaved = max(lastSaved, cmp.Or(m.row.Lead, m.pos))
		}
	}
	for _, m := range all {
		if m.shown != report.Queued || m.row.Fields.Automatic() || m.row.IsOwnCopy() {
			continue
		}
		pos := cmp.Or(m.row.Lead, m.pos)
		if lead, found := o.rowAt(pos); found && pos > lastSaved && !o.HasReached(pos, &lead) && !o.isSavedForOthers(pos, &lead) {
			o.parts.People.Doubt(m.row.Person(), pos, cell)
		}
	}
}

// isSavedForOthers is for a lead that has a queued message in its family. That may be for a revoked device, which does not count.
func (o *Outbox) isSavedForOthers(pos uint64, lead *rows.Message) bool {
	return len(lead.Copies) > 0 && o.describeRow(pos, lead).State == report.Saved
}

// noteSaved marks a message's lead if that is shown as saved. A later check then gives it to none of its writer's new devices.
// A lead without copies needs this only before it is queued again, which spares most mail a write.
func (o *Outbox) noteSaved(m *message) {
	pos := cmp.Or(m.row.Lead, m.pos)
	if lead, found := o.rowAt(pos); found && o.needsSavedMark(pos, &lead) && o.env.Store.Take(int64(len(lead.Body))+markedRowBytes) {
		lead.WasSaved = true
		o.putRow(pos, &lead)
	}
}

// markedRowBytes is more than a listed row takes beside its body.
const markedRowBytes = 8 << 10

func (o *Outbox) needsSavedMark(pos uint64, lead *rows.Message) bool {
	return !lead.WasSaved && !lead.Fields.Automatic() && o.describeRow(pos, lead).State == report.Saved
}

// followSilence follows receipts or an ack, before they are shown. If they were long in coming, the cell that checked the mail
// meanwhile may have been cut off from the others, and from news of a device. So these owners are asked too.
func (o *Outbox) followSilence(s *stream) {
	const longEnough = 3 * time.Second
	if s.wait.tries > 0 && o.env.Now()-s.wait.since > longEnough {
		o.checkAgain(s, o.env.CellOf(s.to).Name)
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
	for _, pos := range slices.Sorted(maps.Keys(o.erasedUnsaved)) {
		o.followErased(pos)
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
	if sent.State == report.Delivered && row.Lead == 0 && (o.parts.People.IsChecking(row.Person(), sent.Pos) || slices.ContainsFunc(counted, isQueued)) && !o.IsCutOffInCamp() {
		sent.Unsaved, sent.Reason = true, cmp.Or(sent.Reason, o.parts.People.WhyUnchecked(row.Person()), unsavedReason)
	}
	return sent
}

// An erasedLead is a delivered message that has left the outbox while it was unsaved. Its sender may still wait for that.
type erasedLead struct {
	sent report.Outgoing
	row  rows.Message // only its address and its copies
}

// noteErasing comes before a lead's row is removed.
func (o *Outbox) noteErasing(pos uint64, row *rows.Message) {
	if row.Lead != 0 || !row.Delivered || row.Fields.Automatic() || o.waiting[pos] != nil {
		return
	}
	if sent := o.describeRow(pos, row); sent.Unsaved {
		sent = report.Outgoing{Pos: pos, ID: sent.ID, To: sent.To, State: sent.State, Sent: sent.Sent, Post: sent.Post, Team: sent.Team, Reason: unsavedReason}
		sent.Erased, sent.Unsaved = true, true
		o.erasedUnsaved[pos] = &erasedLead{sent, rows.Message{Peer: row.Peer, Shared: rows.Shared{Address: row.Address, Copies: row.Copies}}}
	}
}

// followErased ends such a wait once it can. The message is still found for a moment, since one call may wait twice.
func (o *Outbox) followErased(pos uint64) {
	const foundFor = 10 * time.Second
	e := o.erasedUnsaved[pos]
	isQueued := func(at uint64) bool {
		m := o.waiting[at]
		return m != nil && m.shown == report.Queued && !m.row.IsOwnCopy() && o.parts.People.Counts(m.row.Peer)
	}
	if e == nil || !e.sent.Unsaved || o.parts.People.IsChecking(e.row.Person(), pos) || slices.ContainsFunc(e.row.Copies, isQueued) {
		return
	}
	e.sent.Unsaved, e.sent.Reason = false, ""
	o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: e.sent})
	o.env.Host.After(foundFor, func() { delete(o.erasedUnsaved, pos) })
}
