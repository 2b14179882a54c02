package people

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Letters keep their order from device to device, but a person is one sender. So a text is marked late if one that she wrote
// afterwards, on another device, has been shown. Calls for help and roll calls carry an order of their own.

// markOrder follows a new message from someone who has, or has had, several devices.
func (s *Set) markOrder(m *rows.Message) {
	if m.Fields.Automatic() || m.Fields.Has(label.RollCall) || m.Fields.Has(label.Duty) {
		return
	}
	written := m.FirstWritten()
	for n := 1; n <= address.Slots && !m.IsOwnCopy() && !m.Late; n++ {
		name := address.Name(m.Person(), n)
		if name == m.Peer {
			continue
		}
		switch shown := s.correspondent(name).written; {
		case written != 0 && written < shown:
			m.Late, m.OrderUnknown = true, false
		case written == 0 && time.UnixMilli(m.SentMs).Before(shown.Time()): // only its device's clock has timed it
			m.OrderUnknown = true
		}
	}
	// No time above now is kept, or a thief's could make all her true mail late.
	if row, now := s.correspondent(m.Peer), wire.DateOf(s.env.Keeper.Latest()); min(written, now) > row.written {
		row.written = min(written, now)
		record.Put(s.env.Store, record.Key(rows.ToldTable, m.Peer), &row)
	}
}
