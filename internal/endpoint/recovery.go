package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/recovery"
	"tideline.example/driftwood/internal/endpoint/report"
)

// Recover takes into the inbox the mail that relays keep for a former phone of the device's name. It calls done once,
// and sooner if stop is called.
func (e *Endpoint) Recover(backup *recovery.Backup, done func(report.Recovered, error)) (stop func(cause error)) {
	switch own := e.env.Identity; {
	case backup.Keys.Identity.Name != own.Name || backup.Keys.Identity.KeyID() == own.KeyID():
		done(report.Recovered{}, report.ErrNotFormer)
	case e.recovery.Running():
		done(report.Recovered{}, report.ErrRecovering)
	default:
		e.recovery = recovery.Start(e.env, e.links, e.inbox, backup, done)
		return e.recovery.Stop
	}
	return func(error) {}
}
