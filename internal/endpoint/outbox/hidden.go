package outbox

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
)

// These are the outbox's rules for messages that no person wrote. label.Hidden says which apply to each kind.

// isTransient reports whether a message is the program's own, and of no interest once it has ended. A team's or a roll call's stays
// if it was cancelled, since those look for that.
func isTransient(row *rows.Message) bool {
	kind := row.Fields.Hidden()
	return kind.Kind != 0 && !kind.Listed && (row.Fields.Has(label.Unread) || !row.Cancelled)
}

// dropPerished keeps notices for a name without a phone from waiting for good. But a conversation's timer waits for
// her next phone, since this device would otherwise not hear of that before she writes.
func (o *Outbox) dropPerished(s *stream) {
	for _, m := range s.all() {
		timer, setsOne := m.row.Fields.Timer()
		isAwaited := setsOne && timer.Team == "" && !m.row.Fields.Has(label.OwnCopy) && o.parts.Cards.Known(s.to)
		if m.row.Fields.Hidden().Perishes && !isAwaited && !m.left && o.parts.Cards.HasNoPhone(s.to) && o.isChecked(m.pos, &m.row) {
			o.cancel(m)
		}
	}
}

// EraseNotices takes back or erases those that wait for a device and that match, once what they say must not be kept.
func (o *Outbox) EraseNotices(name string, matches func(label.Fields) bool) {
	if s := o.streams[name]; s != nil {
		for _, m := range s.all() {
			switch {
			case !m.row.Fields.Automatic() || !s.has(m) || !matches(m.row.Fields):
			case m.left:
				o.erase(m)
			default:
				o.cancel(m)
			}
		}
	}
}
