package outbox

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

// A recipient that cannot read a message, because a newer program wrote it, says so in one of its own.

// mostBeforeReport keeps a sender of garbage from filling this device's outbox with reports.
const mostBeforeReport = 1024

// Report tells a sender what became of its message.
func (o *Outbox) Report(to string, r label.Report) {
	if len(o.streamTo(to).queue) < mostBeforeReport {
		o.report(to, r)
	}
}

// reportGivenUp tells a recipient not to await a text any longer.
func (o *Outbox) reportGivenUp(m *message) {
	id := m.ref.ID
	o.report(m.row.Peer, label.Report{}, label.Field{Kind: label.GivenUp, Value: id[:]})
}

func (o *Outbox) report(to string, r label.Report, more ...label.Field) {
	if !o.parts.Cards.Revoked() {
		o.enter(to, parcel{fields: append(label.Fields{{Kind: label.Unread, Value: wire.Marshal(nil, &r)}}, more...)})
	}
}

// fateKey is a hash, so that the row says nothing once its message is deleted.
func fateKey(to string, id proof.MessageID) []byte {
	sum := sha256.Sum256(slices.Concat(id[:], []byte(to)))
	return record.Key(rows.FateTable, sum[:16])
}

// fateKeys lists where a message's fate may be. Release 2.1.0 reported a letter that did not open under another id.
func fateKeys(row *rows.Message) [][]byte {
	if row.Letter == (proof.MessageID{}) {
		return [][]byte{fateKey(row.Peer, row.ID)}
	}
	return [][]byte{fateKey(row.Peer, row.ID), fateKey(row.Peer, row.Letter)}
}

// TakeReport notes what a recipient says. Listings show it for any message, and an event for a
// recent one, since the outbox has no index by id.
func (o *Outbox) TakeReport(from string, r label.Report) {
	const recent = 256
	o.env.Store.Put(fateKey(from, r.Message), []byte{byte(r.Fate)})
	o.env.Store.Sync(func() {
		rows.Page(o.env.Store, rows.OutboxTable, o.synced-min(o.synced, recent), o.synced, recent, func(pos uint64, row *rows.Message) {
			if row.ID == r.Message && row.Peer == from {
				o.notify(report.Progressed, o.describeOne(pos, row), row)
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
func (o *Outbox) withFate(sent report.Outgoing, row *rows.Message) report.Outgoing {
	for _, key := range fateKeys(row) {
		fate := o.env.Store.Get(key)
		if fate == nil {
			continue
		}
		if label.Fate(fate[0]) != label.Readable {
			sent.Unreadable, sent.Reason = report.Unreadable(fate[0]), fateReasons[fate[0]]
		}
		break
	}
	return sent
}

func (o *Outbox) forgetFate(row *rows.Message) {
	for _, key := range fateKeys(row) {
		o.env.Store.Delete(key)
	}
}
