package send

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A recipient that cannot read a message says so in one of its own (rule 24).

// mostBeforeReport keeps a sender of garbage from filling this device's outbox with reports.
const mostBeforeReport = 1024

// Report tells a sender what became of its message.
func (o *Outbox) Report(to string, r label.Report) {
	s := o.streamTo(to)
	if len(s.messages) >= mostBeforeReport || o.cards.Revoked() {
		return
	}
	m := o.enter(s, reportOf(r))
	o.releases.release(s, func() { o.synced = m.pos })
}

func reportOf(r label.Report) parcel {
	return parcel{fields: label.Fields{{Kind: label.Unread, Value: wire.Marshal(nil, &r)}}}
}

// noteLetter notes the id that follows from a message's place alone, and reports whether that has changed. A recipient
// that cannot open the letter has no other: the salt, or the true id, is inside.
func (s *stream) noteLetter(m *pending) (changed bool) {
	seg, was := s.segmentOf(m.Last), m.Letter
	if m.Letter = seg.key.MessageID(int(m.Last - seg.base)); m.Letter == m.ID {
		m.Letter = proof.MessageID{}
	}
	return m.Letter != was
}

// fateKey is a hash, so that the row says nothing once its message is deleted.
func fateKey(to string, id proof.MessageID) []byte {
	sum := sha256.Sum256(slices.Concat(id[:], []byte(to)))
	return record.Key(rows.FateTable, sum[:16])
}

// TakeReport notes what a recipient says. Listings show it for any message, and an event for a
// recent one: the outbox has no index by id.
func (o *Outbox) TakeReport(from string, r label.Report) {
	const recent = 256
	o.env.Store.Put(fateKey(from, r.Message), []byte{byte(r.Fate)})
	o.env.Store.Sync(func() {
		rows.Page(o.env.Store, rows.OutboxTable, o.synced-min(o.synced, recent), o.synced, recent, func(pos uint64, m *rows.Message) {
			if (m.ID == r.Message || m.Letter == r.Message && r.Fate != label.Readable) && m.Peer == from {
				o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: o.describe(pending{pos, *m})})
			}
		})
	})
}

var fateReasons = [...]string{
	label.Kept:    "the recipient's Driftwood cannot read this message, and keeps it until it is upgraded",
	label.Dropped: "the recipient's Driftwood cannot read this message, and had no room to keep it",
	label.Garbled: "the message was damaged on this device, and its recipient cannot read it: send it again",
}

// withFate adds what the recipient has reported of a message.
func (o *Outbox) withFate(sent report.Outgoing, m *pending) report.Outgoing {
	fate := o.env.Store.Get(fateKey(m.Peer, m.ID))
	if fate == nil && m.Letter != (proof.MessageID{}) {
		fate = o.env.Store.Get(fateKey(m.Peer, m.Letter))
	}
	if fate != nil && label.Fate(fate[0]) != label.Readable {
		sent.Unreadable, sent.Reason = report.Unreadable(fate[0]), fateReasons[fate[0]]
	}
	return sent
}
