package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// show is the only way from a letter to the user and the hooks, however it has come. Only its place among its sender's mail depends on that.
func (in *Inbox) show(h *held, place func(*held, *correspondent)) {
	m, name := &h.message, h.letter.From
	from := in.ledger.correspondent(name)
	was := from
	place(h, &from)
	in.noteWay(h)
	in.attribute(m, address.Of(h.from))
	if readable(m) {
		in.hooks.Taking(m, h.from.KeyID())
	}
	from.noteProtection(h, was)
	in.ledger.putCorrespondent(name, from)
	m.KeyChanged = !m.Fields.Automatic() && in.cards.Heard(name, h.from.Key) // an automatic one is never shown
	last, unproved := in.counts.LastMessage(), h.unproved && !m.MayRepeat
	m.MayRepeat = m.MayRepeat || unproved
	if in.admit(m, h.from); unproved && in.counts.LastMessage() != last {
		in.history.noteUnproved(in.counts.LastMessage())
	}
	in.markErased(h)
}

// admit acts on a whole message that is new. The card of its sender may be nil.
func (in *Inbox) admit(m *rows.Message, sender *card.Card) {
	if plate, found := m.Fields.Get(label.Nameplate); found {
		in.cards.TakeNameplate(m.Peer, plate)
	}
	if readable(m) && !m.Blocked && sender != nil && in.hooks.Timer != nil && !in.cards.View(m.Peer).Excludes(sender.KeyID()) {
		in.hooks.Timer(m)
	}
	news, isNews := m.Fields.Team(label.TeamNews)
	sealed, isDeal := m.Fields.Get(label.Deal)
	switch value, isReport := m.Fields.Get(label.Unread); {
	case !readable(m):
		in.addUnreadable(m)
	case isReport && (m.Fields.Has(label.Timer) || m.Fields.Has(label.Devices) || m.Fields.Has(label.Duty) || m.Fields.Has(label.Finder) || m.Fields.Has(label.Choices)):
	case isReport:
		var r label.Report
		record.Read(value, &r)
		in.hooks.Reported(m.Peer, r)
	case isNews:
		in.hooks.TeamNews(m.Peer, sender != nil && in.cards.View(m.Peer).Excludes(sender.KeyID()), news, m.Body, m.Fields.Question())
	case m.Fields.Has(label.Erased):
		in.noteErased(m, in.counts.LastMessage())
	case isDeal:
		in.hooks.Deal(m.Peer, sealed)
	case !m.Fields.Automatic():
		in.add(m)
	}
}

// noteErased reports a gap after a position for the message that a notice names, unless that has come.
func (in *Inbox) noteErased(notice *rows.Message, after uint64) {
	if erased, _ := notice.Fields.ErasedID(); !in.ledger.knows(notice.Peer, erased) {
		in.addGapAfter(after, notice.Peer, true)
	}
}

// add gives a message the next position.
func (in *Inbox) add(m *rows.Message) (pos uint64) {
	m.ReceivedMs = max(in.env.Keeper.Now().UnixMilli(), 1)
	if ref, isPost := m.Fields.Team(label.Post); isPost {
		m.Unlisted, m.Private = in.hooks.Post(m.Peer, ref)
		in.namePost(m)
	}
	if !m.Unparsed {
		m.Salt = [8]byte{} // or a guess at the text could be tested against its id
	}
	pos = in.nextPosition(m)
	in.index.Add(rows.InboxTable, pos, m)
	in.files.hold(pos, m)
	in.noteGist(gistKey(m), pos, in.sendOf(m))
	in.noteOld(m)
	in.put(pos, m)
	return pos
}

// put stores a message that has its position, and tells the program.
func (in *Inbox) put(pos uint64, m *rows.Message) {
	in.planExpiry(pos, m)
	in.env.Store.Put(rows.PositionKey(rows.InboxTable, pos), wire.Marshal(make([]byte, 0, len(m.Body)+128), m))
	if m.IsAside() {
		in.answers.tell(report.Event{Kind: report.ConversationChanged, Conversation: m.Conversation()})
	} else {
		in.answers.tell(report.Event{Kind: report.Received, Incoming: in.describe(pos, m), Conversation: m.Conversation()})
	}
}

// namePost works out the id that all members give a post. Their letters share a salt or, before release 3, an id.
// One that lacks its text has the id that its sender gave, unless that is another message's.
func (in *Inbox) namePost(m *rows.Message) {
	if id, found := m.Fields.CarriedPostID(); found && m.Fate == label.Incomplete && m.PostID == (label.PostID{}) && !in.index.Shows(m.Conversation(), id[:]) {
		m.PostID = id
	}
	shared := proof.MessageID(m.Salt)
	if m.LongID == [16]byte{} {
		shared = m.ID
	}
	if m.PostID == (label.PostID{}) {
		m.PostID = label.NamePost(m.Peer, shared, m.Fields, m.Body)
	}
}

func (in *Inbox) find(pos uint64, m *rows.Message) bool {
	return record.Get(in.env.Store, rows.PositionKey(rows.InboxTable, pos), m)
}

// findShown is find for a message that the user may see.
func (in *Inbox) findShown(pos uint64, m *rows.Message) bool {
	return pos <= in.synced && in.find(pos, m) && !in.expiry.Hides(rows.InboxTable, pos, m)
}

// revealed follows a timed message that a wrong clock had hidden.
func (in *Inbox) revealed(table byte, pos uint64) {
	if table == rows.InboxTable {
		in.files.changed(pos)
	}
}

// List returns at most limit messages after a position. It shows only what is on disk, so a
// position never changes its meaning.
func (in *Inbox) List(after uint64, limit int) (received []report.Incoming) {
	for more := true; more; {
		more = false
		in.expiry.Page(rows.InboxTable, after, in.synced, limit-len(received), func(pos uint64, m *rows.Message) {
			if after = pos; m.IsAside() {
				more = true
			} else {
				received = append(received, in.describe(pos, m))
			}
		})
	}
	return received
}

// Find returns one message.
func (in *Inbox) Find(pos uint64) (report.Incoming, bool) {
	var m rows.Message
	if !in.findShown(pos, &m) {
		return report.Incoming{}, false
	}
	return in.describe(pos, &m), true
}

func (in *Inbox) describe(pos uint64, m *rows.Message) report.Incoming {
	described := m.Incoming(pos)
	described.Cursor, described.Attachments, described.Expires = in.cursorOf(pos, m), in.files.describe(m), in.expiry.OnWall(described.Expires)
	if life := m.Life(); life > 0 && m.ExpiresMs == 0 { // the soonest that it could go
		described.Expires = in.env.Host.Clock().Wall.Add(life).Truncate(time.Millisecond)
	}
	in.hooks.Annotate(&described)
	described.RollCall = in.hooks.RollCall(m)
	return described
}

// Delete takes a message out of the inbox. Its position is not used again.
func (in *Inbox) Delete(pos uint64, done func(found bool)) {
	var m rows.Message
	found := pos <= in.synced && in.find(pos, &m)
	if found {
		in.erase(pos, &m)
	} else if pos <= in.synced {
		in.eraseUnread(pos)
	}
	in.env.Store.Sync(func() { done(found) })
}

// eraseUnread is for a row that reads as absent. Its file may only be away, and must be of no use when it comes back.
func (in *Inbox) eraseUnread(pos uint64) { in.env.Store.Delete(rows.PositionKey(rows.InboxTable, pos)) }

// erase is the only way in which a message that can be read leaves the inbox.
func (in *Inbox) erase(pos uint64, m *rows.Message) {
	in.env.Store.Delete(rows.PositionKey(rows.InboxTable, pos))
	in.leaveTrace(pos, m)
	in.files.release(pos, m)
	in.index.Remove(rows.InboxTable, pos, m)
	if m.ExpiresMs != 0 {
		in.expiry.Remove(m.ExpiresMs, rows.InboxTable, pos)
	}
	if m.Kept() {
		in.env.Store.Delete(keptKey(m.Peer, pos))
	}
}

// lifeWaits reports whether a message's life waits for an attachment. It does not wait for one that is put off if the user has
// another device: that one's ack makes the message delivered, so nobody would see that this copy lingers.
func (in *Inbox) lifeWaits(m *rows.Message) bool {
	for i, a := range m.Fields.Attachments() {
		if !m.Skips(i) && in.files.Awaits(a.Blob) && !(in.files.PutsOff(a.Blob) && (m.IsOwnCopy() || in.hooks.HasSiblings())) {
			return true
		}
	}
	return false
}

// planExpiry starts a message's life, unless some of its attachments are still to come.
func (in *Inbox) planExpiry(pos uint64, m *rows.Message) {
	life := m.Life()
	if life == 0 || in.lifeWaits(m) {
		m.ExpiresMs = 0
		return
	}
	if m.ExpiresMs == 0 {
		m.ExpiresMs = in.expiry.Begin(life)
	}
	in.expiry.Add(m.ExpiresMs, rows.InboxTable, pos)
}

// reviewLife follows an attachment that has ceased to be awaited, or is awaited again.
func (in *Inbox) reviewLife(pos uint64) {
	if in.files.standIns(pos) != nil {
		in.files.judgeLater(pos)
	}
	var m rows.Message
	if !in.find(pos, &m) || m.Life() == 0 || (m.ExpiresMs == 0) == in.lifeWaits(&m) {
		return
	}
	if m.ExpiresMs != 0 {
		in.expiry.Remove(m.ExpiresMs, rows.InboxTable, pos)
	}
	in.planExpiry(pos, &m)
	record.Put(in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m)
}

// Expire erases a message whose time is up. Release 2.0.0 started a life without waiting for attachments.
func (in *Inbox) Expire(pos uint64) {
	var m rows.Message
	switch {
	case !in.find(pos, &m):
		in.eraseUnread(pos)
		in.env.Store.Sync(func() {})
	case in.lifeWaits(&m):
		in.reviewLife(pos)
	default:
		in.erase(pos, &m)
		in.env.Store.Sync(func() {
			in.env.Notify(report.Event{Kind: report.Expired, Incoming: report.Incoming{Pos: pos, ID: m.Incoming(pos).ID, From: m.Person()}})
		})
	}
}
