package people

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Letters keep their order from device to device, but a person is one sender. So a text is marked late if one that she wrote
// afterwards, on another device, has been shown, and as of unknown order if that may be so. A device that has since been revoked
// counts too, since its saved mail is still shown. Calls for help and roll calls carry an order of their own.

// shownTexts says when the latest of a device's texts that have been shown was written.
type shownTexts struct {
	written wire.Date // by the relays' time
	atMost  wire.Date // for those that have no such time
}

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
		switch shown := s.correspondent(name).shown; {
		case written != 0 && written < shown.written:
			m.Late, m.OrderUnknown = true, false
		case cmp.Or(written, wire.DateOf(time.UnixMilli(m.SentMs))) < max(shown.written, shown.atMost):
			m.OrderUnknown = true
		}
	}
	// No time above now is kept, or a thief's could make all her true mail late.
	shown, now := s.correspondent(m.Peer).shown, wire.DateOf(s.env.Keeper.Latest())
	if shown.written = max(shown.written, min(written, now)); written == 0 {
		shown.atMost = now
	}
	s.noteShown(m.Peer, shown)
}

// recallFirst takes over from the inbox what her first device wrote while it seemed to be her only one.
func (s *Set) recallFirst(of string) {
	var wrote time.Time
	for name, last := range s.Senders(of) {
		if name == of {
			wrote = last
		}
		break
	}
	if shown := s.correspondent(of).shown; !wrote.IsZero() {
		shown.atMost = max(shown.atMost, wire.DateOf(wrote))
		s.noteShown(of, shown)
	}
}

func (s *Set) noteShown(name string, shown shownTexts) {
	if row := s.correspondent(name); row.shown != shown {
		row.shown = shown
		record.Put(s.env.Store, record.Key(rows.ToldTable, name), &row)
	}
}
