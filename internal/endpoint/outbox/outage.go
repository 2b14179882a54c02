package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
)

// While a name's cell is down, package standin carries its letters as a neighbour would (carry.go). They go on being
// offered to the owners too.

// MayLeave reports whether the links, the roster and the time let letters go to a relay.
func (o *Outbox) MayLeave() bool { return o.transmitter.mayUpload() }

// MayPass reports whether a name has mail that may go through a relay now.
func (o *Outbox) MayPass(name string) bool {
	s := o.streams[name]
	if s == nil || s.empty() || s.standing != addressed || !o.MayLeave() {
		return false
	}
	return len(o.marks.unwelcomed) == 0 || !slices.ContainsFunc(s.queue, func(m *message) bool { return m.awaitsWelcome })
}

// LacksHome reports whether a name's cell is down.
func (o *Outbox) LacksHome(name string) bool { return o.parts.LacksHome(name) }

// FollowOutage follows the news that a cell is down, or is back.
func (o *Outbox) FollowOutage(cell string, down bool) {
	for _, s := range o.active {
		if m := s.nextOfAll(0); m != nil && o.env.CellOf(s.to).Name == cell {
			o.announce(m, report.Progressed)
		}
	}
	if !down {
		o.Wake(cell)
		o.parts.People.OtherCellAnswers()
	}
}

// describeOutage also takes the place of the word of a relay that has restarted, and has no cellmate to catch up with.
func (o *Outbox) describeOutage(m *message, sent *report.Outgoing) {
	saysLess := sent.Reason == "" || sent.OldReason || sent.Reason == wire.CatchingUp.String()
	if to := m.stream.to; saysLess && m.shown < report.Delivered && to != o.env.Identity.Name && o.parts.LacksHome(to) {
		sent.Reason, sent.OldReason = report.CellDownReason, false
	}
}

// askAboutKeptIn spares the link the questions that no owner could answer.
func (o *Outbox) askAboutKeptIn(s *stream, wait time.Duration) {
	const whileDown = 30 * time.Second
	s.keeping.alarm.NoLater(o.env.Host, o.env.Now()+wait, func() {
		if o.parts.LacksHome(s.to) {
			o.askAboutKeptIn(s, whileDown)
		} else {
			o.askAboutKept(s, idsInAQuestion)
		}
	})
}
