package admit

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// Requests wait at the relay that their senders chose, so an owner may have no line though its cell is overloaded. The relay
// that has the line tells it. That one may lie, so the owner believes it only while it is itself kept busy storing letters.

// busyRate is how many letters a second bear out a report.
const busyRate = 40

// A tally is how many letters the relay had stored at some time.
type tally struct {
	at     time.Duration
	stored uint64
}

// tellOwners says that requests wait here for their cell.
func (l *line) tellOwners() {
	if !l.reports.Take(l.gate.node.Host.Now(), timers.OverloadReport, 1) {
		return
	}
	for _, w := range l.windows {
		if w.peer != nil {
			w.peer.Send(&wire.SlowDown{Wait: timers.OverloadReport})
		} else {
			l.gate.TakeSlowDown(nil)
		}
	}
}

// TakeSlowDown takes a report that requests wait for this cell, at the relay on a link, or with nil here.
func (g *Gate) TakeSlowDown(link host.Link) {
	if e := g.entryOn(link); e != nil {
		e.hasLine = true
	}
	last, now := g.reported, tally{g.node.Host.Now(), g.node.Counters.Stored}
	span := now.at - last.at
	if span < timers.OverloadReport/2 {
		return
	}
	g.reported = now
	if float64(now.stored-last.stored) >= busyRate*span.Seconds() {
		g.busyUntil = min(max(g.busyUntil, now.at)+timers.ReportedOverload, now.at+timers.LongestReportedOverload)
		g.node.NoteLine(g.busyUntil)
	}
}
