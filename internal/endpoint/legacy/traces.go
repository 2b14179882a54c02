package legacy

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The old programs kept a trace of each message that they took, for 180 days at least. It outlasted the message.
// A message with a salt was known by a hash of all that it said, and one without only by its id.

// traceDays is short of that by a margin for clocks.
const traceDays = 170

func seenKey(from roster.Key, id messageID) []byte {
	sum := sha256.Sum256(slices.Concat(from[:], id[:]))
	return record.Key(seenTable, sum[:16])
}

// seenPrefix begins both the seenKey and the saltedKey of every message with an id.
func seenPrefix(from roster.Key, id messageID) []byte { return slices.Clip(seenKey(from, id)[:1+8]) }

func saltedKey(from roster.Key, m *rows.Message, s salt) []byte {
	sum := sha256.Sum256(wire.Marshal(slices.Concat(from[:], s[:]), saying{m}))
	return append(seenPrefix(from, m.ID), sum[:10]...)
}

// A saying is the layout that saltedKey hashes.
type saying struct{ *rows.Message }

func (m saying) Code(c *wire.Coder) {
	fields, body := without(m.Fields, label.AfterBreak), new(sha256.Sum256(m.Body))[:]
	c.Fixed(m.ID[:])
	c.Count(&m.SentMs)
	c.Bytes(&body)
	fields.Code(c)
	c.Flags(&m.Unparsed)
}

// hasTrace reports whether the store took a message before its conversion. A thief of the sender's phone
// knows the id, so the text is compared wherever that is possible.
func hasTrace(store host.Store, from roster.Key, m *rows.Message, s salt) bool {
	if s == (salt{}) {
		var traces []rows.Trace
		store.Scan(seenPrefix(from, m.ID), nil, func(_, value []byte) bool {
			traces = append(traces, rows.Trace{})
			record.Read(value, &traces[len(traces)-1])
			return len(traces) < rows.MostTraced
		})
		return slices.ContainsFunc(traces, func(t rows.Trace) bool { return mayBeAmong(store, t.Positions, m) })
	}
	if store.Get(saltedKey(from, m, s)) != nil {
		return true
	}
	var seen rows.Trace
	if !record.Get(store, seenKey(from, m.ID), &seen) {
		return false
	}
	if len(seen.Note) == 0 { // 2.0.0 took it, and passed over its salt
		return mayBeAmong(store, seen.Positions, m)
	}
	return slices.ContainsFunc(seen.Positions, func(pos uint64) bool {
		earlier, held := inInbox(store, pos, m.ID)
		return held && saysTheSame(earlier, m)
	})
}

// mayBeAmong is for messages that are known only by their id. One that has been deleted is taken to be the same.
func mayBeAmong(store host.Store, positions []uint64, m *rows.Message) bool {
	return len(positions) == 0 || slices.ContainsFunc(positions, func(pos uint64) bool {
		earlier, held := inInbox(store, pos, m.ID)
		return !held || saysTheSame(earlier, m)
	})
}

func inInbox(store host.Store, pos uint64, id messageID) (m *rows.Message, held bool) {
	m = new(rows.Message)
	return m, record.Get(store, rows.PositionKey(rows.InboxTable, pos), m) && m.ID == id && m.Fate != label.Dropped
}

func saysTheSame(one, other *rows.Message) bool {
	return bytes.Equal(one.Body, other.Body) && slices.Equal(one.Fields.Blobs(), other.Fields.Blobs())
}
