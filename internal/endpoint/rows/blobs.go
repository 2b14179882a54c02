package rows

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// BlobKey names the trace of a blob that a received letter has named.
func BlobKey(from roster.Key, b wire.Blob) []byte {
	return traceKey(NamedTable, wire.Marshal(from[:], &b))
}

// TextSize is how much of a sent message's body is in its letters.
func (m *Message) TextSize() int {
	if m.Fields.Has(label.LargeBody) {
		return 0
	}
	return m.Size
}

// Skips reports whether an attachment was declined or, in the outbox, missed by its recipient.
func (m *Message) Skips(index int) bool { return m.Skipped&(1<<index) != 0 }

// ShowsFiles is false for a message that this version cannot read. One that only lacks its long text has its attachments.
func (m *Message) ShowsFiles() bool { return m.Fate == label.Readable || m.Fate == label.Incomplete }

// Attachment finds one by its place in the message, from 0.
func (m *Message) Attachment(index int) (label.Attachment, error) {
	list := m.Fields.Attachments()
	if index < 0 || index >= len(list) || !m.ShowsFiles() {
		return label.Attachment{}, report.ErrNoAttachment
	}
	return list[index], nil
}

// sentAttachments describes those of a message that is wholly in one state.
func (m *Message) sentAttachments(state report.State) []report.Attachment {
	list := report.Describe(m.Fields)
	for i := range list {
		if a := &list[i]; m.Skips(i) {
			a.State, a.Reason = report.Lost, report.MissedReason
		} else if state == report.Delivered {
			a.State, a.Bytes = report.Complete, a.Size
		} else if state == report.Saved {
			a.Bytes = a.Size
		}
	}
	return list
}

// GivenUpKey names the trace of a blob that was declined or deleted before it had all come.
func GivenUpKey(b wire.Blob) []byte {
	return traceKey(NamedTable, wire.Marshal([]byte("given up"), &b))
}
