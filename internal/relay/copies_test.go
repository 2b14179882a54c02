package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// awaitLeftFile requires the living copy to be asked about a file within a limit. It fetches the file only
// once the other copy has been gone for a day, since that may just be asleep.
func awaitLeftFile(n *sim.Network, from, living *sim.Device, limit time.Duration) {
	notices := sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if _, isNotice := f.(*wire.ClaimNotice); isNotice && to == living.Node {
			return 1
		}
		return 0
	})
	n.Await("the living copy to be asked", limit, func() bool { return *notices > 0 })
	living.Skew = 25 * time.Hour
	living.SetFetchLimit(0)
	n.Await("the sender to hear that the file has come", limit, func() bool { return from.Status().Undelivered == 0 })
	if in := living.Endpoint.Inbox(0, 2); len(in) != 1 || !in[0].MayRepeat || in[0].Attachments[0].State != report.Complete {
		n.Failf("the living copy shows %+v", in)
	}
}

// The copy that has the text dies before it fetches the file, and the owners' reminders have slowed by then.
func TestTheLivingCopyIsAskedAboutAFileAsSoonAsItHasTheMail(t *testing.T) {
	// After long, only the three minutes of silence end the dead copy's links.
	for lived, limit := range map[time.Duration]time.Duration{second: 80 * second, 15 * minute: 210 * second} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Unwatched, from.Unwatched = true, true
		copies := []*sim.Device{to, to.Copy(sim.BackUpAndRestart(to))}
		n.Run(minute)
		for _, c := range copies {
			c.SetFetchLimit(1000)
		}
		from.SendFile(to, 5000)
		hasText := func(c *sim.Device) bool { return len(c.Endpoint.Inbox(0, 1)) > 0 }
		n.Await("one copy to have the text", sim.Soon, func() bool { return slices.ContainsFunc(copies, hasText) })
		n.Run(lived)
		copies[slices.IndexFunc(copies, hasText)].Destroy()
		awaitLeftFile(n, from, copies[slices.IndexFunc(copies, (*sim.Device).Up)], limit)
	}
}

// Owners give the mail to one dead copy after another before they reach the living one.
func TestSeveralDeadCopiesDoNotEachKeepTheLivingOneWaiting(t *testing.T) {
	for living := range 3 {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Unwatched, from.Unwatched = true, true
		copies := []*sim.Device{to}
		for range 3 {
			copies = append(copies, to.Copy(sim.BackUpAndRestart(to)))
		}
		n.Run(minute)
		for _, c := range copies {
			c.SetFetchLimit(1000)
		}
		from.SendFile(to, 5000)
		hasText := func(c *sim.Device) bool { return len(c.Endpoint.Inbox(0, 1)) > 0 }
		n.Await("one copy to have the text", sim.Soon, func() bool { return slices.ContainsFunc(copies, hasText) })
		n.Run(second)
		others := slices.DeleteFunc(slices.Clone(copies), hasText)
		for _, c := range copies {
			if c != others[living] {
				c.Destroy()
			}
		}
		awaitLeftFile(n, from, others[living], 100*second)
	}
}

func copiesAtHome(d *sim.Device) (copies int64) {
	for _, r := range d.Home() {
		copies += r.Status().CopiedDevices
	}
	return copies
}

func TestOwnersReportTwoCopiesWhileBothAnswerAndForAnHourAfter(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 2})
	to.Unwatched = true
	twin := to.Copy(sim.BackUpAndRestart(to))
	n.Await("all owners to say so", minute, func() bool { return copiesAtHome(to) == 3 })
	n.Never("an owner forgot it", 2*time.Hour, func() bool { return copiesAtHome(to) != 3 })
	twin.Destroy()
	n.Await("the owners to forget it", time.Hour+minute, func() bool { return copiesAtHome(to) == 0 })
}

// The link looks alive, and is of a start that the phone's store knows nothing of.
func TestADeadLinkOfAnotherStartDelaysNoMailAndIsNoCopy(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	var dead []*sim.Rogue
	for _, r := range to.Home() {
		dead = append(dead, sim.DialAs(n, to.Key, r))
		dead[len(dead)-1].Say(&wire.Hello{Card: to.Card.Bytes(), Greeting: &wire.Greeting{Start: wire.StartID{7: 1}}}, &wire.Prefer{RetryTimeout: minute})
	}
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	to.Start()
	n.AwaitReceived(2*second, m)
	n.Never("a copy was reported", minute, func() bool { return copiesAtHome(to) > 0 || to.Status().Copied })
	if slices.ContainsFunc(dead, func(r *sim.Rogue) bool { return !r.Dropped }) {
		t.Error("a dead link is still open")
	}
}

func TestOwnersStillReportTwoCopiesAfterARestart(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	to.Unwatched = true
	twin := to.Copy(sim.BackUpAndRestart(to))
	n.Await("all owners to say so", minute, func() bool { return copiesAtHome(to) == 3 })
	n.Run(minute)
	twin.Kill()
	for _, r := range to.Home() {
		r.Kill()
		r.Start()
	}
	n.Await("them to say so again", minute, func() bool { return copiesAtHome(to) == 3 })
}
