package endpoint

import (
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Inject sends a message with any field, as a changed program could.
func (e *Endpoint) Inject(to string, body []byte, field label.Field) {
	e.outbox.SendAutomatic([]string{to}, body, field)
}

// Bring has the device's relays push it a letter.
func (e *Endpoint) Bring(f *wire.Deliver) {
	for _, p := range e.links.Ranked() {
		e.inbox.Received(p, f)
	}
}

// BringByOne has one of the device's relays send it a frame.
func (e *Endpoint) BringByOne(f wire.Frame) { e.inbox.Received(e.links.Ranked()[0], f) }
