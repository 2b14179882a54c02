package endpoint

import "tideline.example/driftwood/internal/protocol/label"

// Inject sends a message with any field, as a changed program could.
func (e *Endpoint) Inject(to string, body []byte, field label.Field) {
	e.outbox.SendAutomatic([]string{to}, body, field)
}
