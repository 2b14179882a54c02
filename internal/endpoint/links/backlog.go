package links

import "tideline.example/driftwood/internal/protocol/wire"

// TakePing takes the lead's word on whether mail waits in line for the device. Another relay's may be from when it led.
func (l *Set) TakePing(p *Path, f *wire.Ping) {
	if p == l.mailLead() && l.backlog != f.Backlog {
		l.backlog = f.Backlog
		l.hooks.Changed()
	}
}

// Backlog reports whether a lead has said that mail waits in line, and none has said since that all of it is sent. The loss of a link does not end that.
func (l *Set) Backlog() bool { return l.backlog }
