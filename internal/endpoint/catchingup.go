package endpoint

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// What a device shows is behind while its relays hold mail for it. They say so of a long line. A short one comes within moments of a new link.

// service is whether a home relay serves the device, and has only just begun to.
type service struct {
	isOn    bool
	settles host.Alarm
}

// followService follows any change to the links.
func (e *Endpoint) followService() {
	isOn := false
	for _, p := range e.links.Ranked() {
		isOn = isOn || (p.AtHome() && p.Ready())
	}
	if isOn && !e.service.isOn {
		const toBegin = time.Second
		e.env.After(&e.service.settles, toBegin+e.links.Budget().RetryTimeout(), e.reportStatus)
	}
	e.service.isOn = isOn
}

// isCatchingUp reports whether mail may be waiting at relays that the device can reach.
func (e *Endpoint) isCatchingUp() bool {
	if e.service.isOn {
		return e.service.settles.IsSet() || e.hasBacklog()
	}
	return e.hasBacklog() || (e.links.Connected() && !e.standIn.Homeless())
}

func (e *Endpoint) hasBacklog() bool { return false }
