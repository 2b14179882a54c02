package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownASlowClockMakesNoBackupsCorrectionLate(t *testing.T) {
	known.Bug(t, "A slow clock can make a message look late", "is marked late")
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Life: day})
	n.ByCommand = true
	n.Skip(2 * time.Hour)
	n.Run(minute)
	sim.AwaitDelivered(n, from.Send(to, 100))
	next := breaks["replaced"](from, sim.Backup{})
	cut := n.Confine(next)
	boot(next, -time.Hour)
	correction := next.Send(to, 100)
	backup := sim.BackUpAndRestart(next)
	next.Skew = 0
	next.Restore(backup)
	cut.Heal()
	n.AwaitReceived(2*minute, correction)
	if to.Endpoint.Inbox(1, 1)[0].Late {
		t.Error("the correction came in order, and is marked late")
	}
}

func TestKnownAPlainStartOnAThinLinkEarnsNoMark(t *testing.T) {
	known.Bug(t, "On a thin link, new mail can show as a possible repeat", "is marked as a possible repeat")
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.to.Kill()
		m := s.from.Send(s.to, 100)
		s.AwaitSaved(minute, m)
		s.start(thinnest, s.to)
		s.wait(m)
		if s.to.Endpoint.Inbox(0, 1)[0].MayRepeat {
			t.Error("the text is marked as a possible repeat")
		}
	})
}

func TestKnownATextThatWasGivenUpStaysSoAtARestoredPhone(t *testing.T) {
	known.Bug(t, "A text that was given up can count as waiting again", "letters as queued")
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	backup := sim.BackUpAndRestart(to)
	giveUpOnALink(from, to, 1<<20)
	n.Run(5 * minute)
	to.Restore(backup)
	n.Run(5 * minute)
	sim.AwaitDelivered(n, from.Send(to, 100))
	expectNothingQueued(t, to)
}

func TestKnownARestoredDevicesRepeatToItsOwnNameIsHiddenOrMarked(t *testing.T) {
	known.Bug(t, "A restored device's repeat to its own name comes again", "came again with no mark")
	n, d, _ := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand, d.Unwatched = true, true
	backup := sim.BackUpAndRestart(d)
	send := func() {
		n.On(d, func() {
			d.Endpoint.SendWith(d.Identity.Name, []byte("Order fuel"), report.Terms{Key: "fuel"}, func(_ report.Outgoing, err error) { n.Must(err) })
		})
		n.Run(2 * minute)
	}
	send()
	d.Restore(backup)
	send()
	for _, m := range d.Endpoint.Inbox(0, 9) {
		if !m.MayRepeat {
			t.Errorf("%q came again with no mark", m.Body)
		}
	}
}
