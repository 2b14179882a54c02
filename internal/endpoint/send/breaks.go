package send

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
)

// breakMarks marks the first message to each name after a restore or a replacement, so that its
// recipient first takes what the lost store had sent.
type breakMarks struct {
	env   *env.Env
	count func() uint64 // of the device's restores and replacements
}

// mark adds the mark to a new message's fields, if the stream owes one.
func (b *breakMarks) mark(s *stream, fields label.Fields) label.Fields {
	if s.breaks >= b.count() {
		return fields
	}
	s.breaks = b.count()
	return append(slices.Clip(fields), label.Field{Kind: label.AfterBreak})
}

// date adds the relays' time to what a user writes after any break. This phone's clock may be behind the lost one's,
// and its mail would then seem to have come late. A post must have the field before it is named.
func (b *breakMarks) date(fields label.Fields) label.Fields {
	if b.count() == 0 {
		return fields
	}
	told := b.env.Keeper.Told()
	if dated := append(slices.Clip(fields), label.WrittenAfter(told)); !told.IsZero() && dated.Fit() {
		return dated
	}
	return fields
}

// passOn gives a cancelled message's mark to the one at the given place, or to the next that is sent.
func (b *breakMarks) passOn(s *stream, cancelled pending, at int) {
	if !cancelled.Fields.Has(label.AfterBreak) {
		return
	}
	s.breaks = 0
	if at < len(s.messages) {
		m := &s.messages[at]
		m.Fields = b.mark(s, m.Fields)
		record.Put(b.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
	}
}
