package receive

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/roster"
)

// isRepeat reports whether the message has come before, and otherwise notes that it has now.
//
// A segment's count can't catch a message that is sealed again in another segment. A restored sender
// does that for a replacement phone, and any sender after an impostor has held this name. A thief of
// the sender's phone knows the id too, so a message is known by a hash of all that it says, and of its salt.
// The salt is not kept, so no guess can be tested against that hash.
//
// Release 2.0.0 sends no salt, and either release may send again what the other has sent.
func (in *Inbox) isRepeat(from roster.Key, m *rows.Message) (repeat bool) {
	key, positions := rows.SeenKey(from, m.ID), []uint64{in.counts.Inbox() + 1}
	if m.Fields.Automatic() && readable(m) {
		positions = nil // it takes none
	}
	var seen rows.Trace
	found := record.Get(in.env.Store, key, &seen)
	if m.Salt != (proof.Salt{}) {
		key, m.Salt = rows.SaltedKey(from, m), proof.Salt{}
		if in.env.Store.Get(key) != nil {
			return true
		}
		// Release 2.0.0 passed over salts, and left no note.
		repeat = found && len(seen.Note) == 0 && in.mayBeAmong(seen.Positions, m) || in.isAmong(seen.Positions, from, m)
		if repeat {
			positions = seen.Positions
		}
		in.env.PutTrace(key, rows.Trace{Positions: positions}, nil)
		return repeat
	}
	if in.mayHaveCome(from, m) {
		return true
	}
	if positions != nil {
		positions = append(seen.Positions[:min(len(seen.Positions), rows.MostTraced-1)], positions...)
	}
	in.env.PutTrace(key, rows.Trace{Positions: positions, Note: hadNoSalt}, nil)
	return false
}

var hadNoSalt = []byte{1}

// mayHaveCome looks for a message without a salt among those that had its id, with a salt or not.
func (in *Inbox) mayHaveCome(from roster.Key, m *rows.Message) bool {
	var traces []rows.Trace
	in.env.Store.Scan(rows.SeenPrefix(from, m.ID), nil, func(_, value []byte) bool {
		traces = append(traces, rows.Trace{})
		record.Read(value, &traces[len(traces)-1])
		return len(traces) < rows.MostTraced
	})
	return slices.ContainsFunc(traces, func(t rows.Trace) bool { return in.mayBeAmong(t.Positions, m) })
}

// isAmong reports whether the inbox still has a message that says all the same. A thief gains nothing by sending that.
func (in *Inbox) isAmong(positions []uint64, from roster.Key, m *rows.Message) bool {
	return slices.ContainsFunc(positions, func(pos uint64) bool {
		var earlier rows.Message
		return in.find(pos, &earlier) && earlier.Fate <= label.Kept && bytes.Equal(rows.SaltedKey(from, &earlier), rows.SaltedKey(from, m))
	})
}

// mayBeAmong is for messages that are known only by their id. Their bodies are compared while the inbox has them.
func (in *Inbox) mayBeAmong(positions []uint64, m *rows.Message) bool {
	return len(positions) == 0 || slices.ContainsFunc(positions, func(pos uint64) bool {
		var earlier rows.Message
		held := in.find(pos, &earlier) && earlier.ID == m.ID && earlier.Fate != label.Dropped
		return !held || bytes.Equal(earlier.Body, m.Body) && slices.Equal(earlier.Fields.Blobs(), m.Fields.Blobs())
	})
}

func (in *Inbox) find(pos uint64, m *rows.Message) bool {
	return record.Get(in.env.Store, rows.PositionKey(rows.InboxTable, pos), m)
}

// planExpiry starts a message's life, unless some of its attachments are still to come.
func (in *Inbox) planExpiry(pos uint64, m *rows.Message) {
	life := m.Fields.Life()
	if life == 0 || in.blobs.awaited(m) {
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
	var m rows.Message
	if !in.find(pos, &m) || m.Fields.Life() == 0 || m.ExpiresMs != 0 && !in.blobs.awaited(&m) {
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
	case in.blobs.awaited(&m):
		in.reviewLife(pos)
	default:
		in.remove(pos, &m)
		in.env.Store.Sync(func() {
			in.env.Notify(report.Event{Kind: report.Expired, Incoming: report.Incoming{Pos: pos, ID: m.Incoming(pos).ID, From: m.Peer}})
		})
	}
}

// forget takes what else the store has of a message that leaves the inbox.
func (in *Inbox) forget(pos uint64, m *rows.Message) {
	in.blobs.release(pos, m)
	in.index.Remove(rows.InboxTable, pos, m)
	if m.ExpiresMs != 0 {
		in.expiry.Remove(m.ExpiresMs, rows.InboxTable, pos)
	}
	if pos > rows.RememberedIDs {
		in.env.Store.Delete(rows.PositionKey(rows.DeletedTable, pos-rows.RememberedIDs))
	}
}
