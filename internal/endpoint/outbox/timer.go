package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// fieldsIn is fieldsOf for a message to a conversation, whose timer may shorten its life. The message also tells of that
// timer, so that a new or restored phone learns it.
func (o *Outbox) fieldsIn(conversation string, terms report.Terms) label.Fields {
	timer := o.parts.Index.Timer(conversation)
	if timer.Version == 0 && timer.Own == 0 {
		return fieldsOf(terms)
	}
	note := label.TimerNote{Setting: timer.Setting, Asked: terms.ExpiresIn}
	terms.ExpiresIn = label.Shorter(terms.ExpiresIn, timer.ForSending())
	return append(fieldsOf(terms), note.Field())
}

// TimerNotice is the fields of a notice of a conversation's timer.
func TimerNotice(note label.TimerNote) label.Fields {
	return label.Fields{{Kind: label.Unread, Value: wire.Marshal(nil, new(label.Report))}, note.Field()}
}

// TellTimer queues a notice of a conversation's timer, unless the same is on its way.
func (o *Outbox) TellTimer(to string, note label.TimerNote, more ...label.Field) {
	isSame := func(m *message) bool {
		told, _ := m.row.Fields.Timer()
		return m.row.Fields.Hidden().Kind == label.Timer && told == note && m.row.Fields.OwnCopyTo() == label.Fields(more).OwnCopyTo()
	}
	if s := o.streams[to]; s != nil && slices.ContainsFunc(s.queue, isSame) {
		return
	}
	o.report(to, label.Report{}, append(more, note.Field())...)
}
