package device

import (
	"context"

	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/report"
)

type (
	// A HelpCall is one device's latest call for help.
	HelpCall = report.HelpCall
	// A HelpState is how far that has come.
	HelpState = report.HelpState
	// A HelpHindrance is something known that keeps the user's call from every dispatcher.
	HelpHindrance = report.HelpHindrance
)

// The hindrances of a HelpCall. She should use the radio.
const (
	HelpNoDuty       = report.HelpNoDuty
	HelpNoDispatcher = report.HelpNoDispatcher
	HelpExpired      = report.HelpExpired
	HelpRevoked      = report.HelpRevoked
)

// The states of a HelpCall. Only HelpTaken and HelpClosed say that a person knows of it.
const (
	HelpNotSent   = report.HelpNotSent
	HelpSaved     = report.HelpSaved
	HelpDelivered = report.HelpDelivered
	HelpTaken     = report.HelpTaken
	HelpClosed    = report.HelpClosed
)

// HelpChanged is the kind of an Event after which HelpCalls.List should be read again.
const HelpChanged = report.HelpChanged

// ErrNoDuty says that the device has no duty address. Unless it is a dispatcher's, the call is stored, and leaves once it is given one.
var ErrNoDuty = duty.ErrNoDuty

// ErrCallStands is for a Cancel of a message that is part of a call for help.
var ErrCallStands = report.ErrCallStands

// Other errors of calls for help. Nothing is stored.
var (
	ErrNotSeat     = duty.ErrNotSeat
	ErrNoHelpCall  = duty.ErrNotFound
	ErrHelpChanged = duty.ErrChanged
	ErrBadHelpText = duty.ErrBadText
)

// HelpCalls are the user's calls for help. On a device of a duty address, they are everyone's.
type HelpCalls struct{ d *Device }

// HelpCalls returns them.
func (d *Device) HelpCalls() HelpCalls { return HelpCalls{d} }

// List has those that ring first. A closed one stays for a day.
func (h HelpCalls) List() ([]HelpCall, error) {
	return read(h.d, func() []HelpCall { return h.d.core.Duty().List() })
}

// Call sends a call to the user's duty addresses, and returns once it is on disk. Under an expired roster, or with no address, it waits there.
// While her call is open, a text or a place adds to it, and a call with neither rings everywhere again.
func (h HelpCalls) Call(ctx context.Context, text string, place *Location) (HelpCall, error) {
	return change(context.WithoutCancel(ctx), h.d, func() (HelpCall, error) { return h.d.core.Duty().Call(text, place) })
}

// Take tells the caller and the other dispatchers that a person attends to a call. No program should call it by itself.
func (h HelpCalls) Take(ctx context.Context, id, text string) (HelpCall, error) {
	return change(ctx, h.d, func() (HelpCall, error) { return h.d.core.Duty().Answer(id, false, text) })
}

// Close ends a call. Its caller can end only one that has had no address to go to. It fails with ErrHelpChanged if the id is no longer its latest.
func (h HelpCalls) Close(ctx context.Context, id, text string) (HelpCall, error) {
	return change(ctx, h.d, func() (HelpCall, error) { return h.d.core.Duty().Answer(id, true, text) })
}

// PutAway notes that the user has read of a call's close.
func (h HelpCalls) PutAway(ctx context.Context, id string) (HelpCall, error) {
	return change(ctx, h.d, func() (HelpCall, error) { return h.d.core.Duty().PutAway(id) })
}
