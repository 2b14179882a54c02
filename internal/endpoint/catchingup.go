package endpoint

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// What a device shows is behind while its relays hold mail for it. They say so of a long line, and a short one comes within moments
// of a new link. But their word may itself wait behind letters, as when the lead changes. So a device is behind until those pause.

// An intake is how far the device is with the mail at its relays.
type intake struct {
	isServed   bool // by a home relay
	hasBacklog bool // by its lead's last word
	hadBacklog bool // and its letters have not paused since
	settling   host.Alarm
}

// followIntake follows any change to the links.
func (e *Endpoint) followIntake() {
	const longestSettling = 30 * time.Second // a busy device's mail never pauses
	in, isServed := &e.intake, false
	for _, p := range e.links.Ranked() {
		isServed = isServed || (p.AtHome() && p.Ready())
	}
	if (isServed && !in.isServed) || (in.hasBacklog && !e.links.Backlog()) {
		e.awaitPause(e.env.Now() + longestSettling)
	}
	in.isServed, in.hasBacklog = isServed, e.links.Backlog()
	in.hadBacklog = in.hasBacklog || (in.hadBacklog && in.settling.IsSet())
}

func (e *Endpoint) awaitPause(latest time.Duration) {
	const toBegin = time.Second
	// A line also ends at the relays when the inbox has put its letters off, as after a restore. It forms again once those are taken.
	pushed, isPutOff := e.inbox.Pushed(), func() bool { return e.intake.hadBacklog && e.inbox.HoldsNews() }
	wasPutOff := isPutOff()
	e.env.After(&e.intake.settling, toBegin+e.links.Budget().RetryTimeout(), func() {
		if (e.inbox.Pushed() != pushed || wasPutOff || isPutOff()) && e.env.Now() < latest {
			e.awaitPause(latest)
		} else {
			e.reportStatus()
		}
	})
}

// isCatchingUp reports whether mail may be waiting at relays that the device can reach.
func (e *Endpoint) isCatchingUp() bool {
	if e.intake.isServed {
		return e.intake.hadBacklog || e.intake.settling.IsSet()
	}
	return e.intake.hadBacklog || (e.links.Connected() && !e.standIn.Homeless())
}

func (e *Endpoint) hasBacklog() bool { return e.intake.hadBacklog }
