package duty

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
)

// A call passes other mail, so "all is well" can come after it and yet be older.

// isOlder reports whether a new message at a seat was written before a call of its sender's that is known here.
func (s *Set) isOlder(m *rows.Message) bool {
	if len(s.calls) == 0 || !s.IsSeat() || m.Fields.Automatic() {
		return false
	}
	for n := 1; n <= address.Slots; n++ {
		if c := s.calls[address.Name(m.Person(), n)]; c != nil && c.press != (id{}) && c.from == m.Person() && s.precedes(m, c) {
			return true
		}
	}
	return false
}

// precedes goes by her device's clock, unless the relays' time shows that it has been set in between.
func (s *Set) precedes(m *rows.Message, c *call) bool {
	const marginMs = int64(2 * time.Second / time.Millisecond)
	now, isTimed := s.env.Keeper.Agreed()
	written := m.FirstWritten()
	if written == 0 || !isTimed {
		return m.SentMs <= c.calledMs
	}
	writtenMs, calledMs := written.Time().UnixMilli(), now.UnixMilli()-(s.nowMs()-c.addedMs)
	if m.Peer != c.device {
		return writtenMs <= calledMs
	}
	return writtenMs < calledMs-marginMs || m.SentMs <= c.calledMs && writtenMs <= c.spokeMs+marginMs
}
