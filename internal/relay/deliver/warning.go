package deliver

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A device cannot see how much mail waits behind its lead's window, and a roll call's table would pass for up to date. So the lead
// says when a line has formed, and again when the last of it is on the link.

type warning struct {
	given bool
	alarm host.Alarm
}

// Backlogged reports whether the device has been told that mail waits in line. The feed may be nil.
func (f *Feed) Backlogged() bool { return f != nil && f.warning.given }

func (f *Feed) hasLine() bool {
	return f.leads() && (f.inLine(mail) > 0 || f.sweeps.start.IsSet() || f.sweeps.promotion.IsSet())
}

// warnOfMailbox comes before a new lead's first letter.
func (f *Feed) warnOfMailbox() {
	if f.leads() && f.mailbox.Bytes() > smallBacklog {
		f.warn(true)
	}
}

func (f *Feed) reviewLine() {
	switch w := &f.warning; {
	case !f.hasLine():
		w.alarm.Stop()
		f.warn(false)
	case !w.given && !w.alarm.IsSet():
		w.alarm.Set(f.host, f.host.Now()+timers.LineWarning, func() { f.warn(f.hasLine()) })
	}
}

func (f *Feed) warn(backlog bool) {
	if f.warning.given != backlog && f.leads() {
		f.link.Send(&wire.Ping{Backlog: backlog})
	}
	f.warning.given = backlog
}
