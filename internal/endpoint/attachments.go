package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
)

// Attachments is what a program does with the files of its messages.
type Attachments struct{ e *Endpoint }

// Attachments returns that part of the endpoint.
func (e *Endpoint) Attachments() Attachments { return Attachments{e} }

// Shelf is where files are put before they are sent, and read from.
func (a Attachments) Shelf() *shelf.Shelf { return a.e.shelf }

// SetLimit puts off the attachments that are larger than so many bytes, or with zero none.
func (a Attachments) SetLimit(bytes int64) {
	a.e.inbox.Files().SetLimit(bytes)
	a.e.links.TellPreference()
}

// Decline gives up an attachment in the inbox, and erases what has come of it. A Sync must follow.
func (a Attachments) Decline(pos uint64, index int) error {
	return a.e.inbox.Files().Decline(pos, index)
}

// Fetch asks for an attachment in the inbox, whatever the limit.
func (a Attachments) Fetch(pos uint64, index int) error { return a.e.inbox.Files().Fetch(pos, index) }

// Received finds an attachment in the inbox that is whole.
func (a Attachments) Received(pos uint64, index int) (label.Attachment, error) {
	return a.whole(rows.InboxTable, pos, index)
}

// Sent finds an attachment in the outbox.
func (a Attachments) Sent(pos uint64, index int) (label.Attachment, error) {
	return a.whole(rows.OutboxTable, pos, index)
}

func (a Attachments) whole(table byte, pos uint64, index int) (label.Attachment, error) {
	var m rows.Message
	if !record.Get(a.e.env.Store, rows.PositionKey(table, pos), &m) || m.Erased || a.e.expiry.Hides(table, pos, &m) {
		return label.Attachment{}, report.ErrNoMessage
	}
	found, err := m.Attachment(index)
	switch {
	case err != nil:
	case table == rows.InboxTable && m.Skips(index):
		err = report.ErrDeclined
	case !a.e.shelf.Whole(found.Blob):
		err = report.ErrIncomplete
	}
	return found, err
}
