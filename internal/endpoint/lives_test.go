package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// timed returns a pair whose messages all disappear after life.
func timed(t *testing.T, life time.Duration) (n *sim.Network, from, to *sim.Device) {
	n, from, to = sim.Script(t, sim.Config{Cells: 2})
	n.Life = func(*sim.Message) time.Duration { return life }
	return n, from, to
}

// deliverTimed leaves both ends unwatched, since the simulation expects mail to stay.
func deliverTimed(n *sim.Network, from, to *sim.Device) {
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(2 * second)
	from.Unwatched, to.Unwatched = true, true
}

func copiesLeft(from, to *sim.Device) int {
	return len(to.Endpoint.Inbox(0, 9)) + len(from.Endpoint.Outbox(0, 9))
}

func renewAhead(n *sim.Network, by time.Duration) {
	n.Sign(func(r *roster.Roster) { r.Issued = n.Time().Add(by).Truncate(second) })
	n.Publish()
	n.Await("the roster", minute, func() bool {
		return !slices.ContainsFunc(n.Devices, func(d *sim.Device) bool { return d.Status().Version != n.Bundle.Roster.Version })
	})
}

func TestALifeBeginsWhenTheLastFileHasComeOrIsDeclined(t *testing.T) {
	for _, ending := range []string{"fetched", "declined"} {
		t.Run(ending, func(t *testing.T) {
			n, from, to := timed(t, minute)
			to.SetFetchLimit(1000)
			m := from.SendFile(to, 50_000)
			n.AwaitReceived(minute, m)
			n.Never("the message went before its file came", 3*minute, func() bool { return len(to.Endpoint.Inbox(0, 9)) == 0 })
			if left := to.Endpoint.Inbox(0, 1)[0].Expires.Sub(to.Wall()); left.Round(second) != minute {
				t.Errorf("while its file is put off, the message shows %v left", left)
			}
			want := report.Complete
			if ending == "fetched" {
				to.SetFetchLimit(0)
			} else {
				to.Decline(m, 0)
				want = report.Lost
			}
			sim.AwaitDelivered(n, m)
			if got := m.Outgoing().Attachments[0].State; got != want {
				t.Errorf("the sender shows the file as %v", got)
			}
			from.Unwatched, to.Unwatched = true, true
			n.Never("a copy went early", 50*second, func() bool { return copiesLeft(from, to) < 2 })
			n.Await("both copies to go", sim.Soon, func() bool { return copiesLeft(from, to) == 0 })
		})
	}
}

func TestAFileThatIsDeletedBeforeItHasComeIsNotCompleteAtItsSender(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.SetFetchLimit(1000)
	m := from.SendFile(to, 50_000)
	n.AwaitReceived(minute, m)
	from.Unwatched, to.Unwatched = true, true
	n.On(to, func() { to.Endpoint.Delete(to.Places[0], func(bool) {}) })
	n.Await("the delivery", minute, func() bool { return m.Outgoing().State == report.Delivered })
	if got := m.Outgoing().Attachments[0]; got.State != report.Lost {
		t.Errorf("the sender shows %+v", got)
	}
}

func TestNoDateOrClockChangesALife(t *testing.T) {
	skew := func(by time.Duration) func(*sim.Network, ...*sim.Device) {
		return func(_ *sim.Network, ends ...*sim.Device) { ends[0].Skew, ends[1].Skew = by, by }
	}
	for name, slip := range map[string]func(*sim.Network, ...*sim.Device){
		"a roster from the future": func(n *sim.Network, _ ...*sim.Device) { renewAhead(n, 2*day) },
		"a clock put forward":      skew(2 * day),
		"a clock turned back":      skew(-2 * day),
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := timed(t, 20*minute)
			deliverTimed(n, from, to)
			end := n.Elapsed() + 20*minute
			slip(n, from, to)
			n.Run(2 * minute)
			for _, d := range []*sim.Device{from, to} {
				d.Kill()
				d.Start()
			}
			to.CutPower()
			n.Run(5 * minute)
			to.Start()
			n.Never("a copy went early", end-n.Elapsed()-sim.Soon, func() bool { return copiesLeft(from, to) < 2 })
			if left := to.Endpoint.Inbox(0, 1)[0].Expires.Sub(to.Wall()); left < 0 || left > sim.Soon+second {
				t.Errorf("by the recipient's clock, %v is left", left)
			}
			n.Await("both copies to go", 2*sim.Soon, func() bool { return copiesLeft(from, to) == 0 })
		})
	}
}

func TestALifeThatBeganUnderARosterFromTheFutureEndsOnTime(t *testing.T) {
	n, from, to := timed(t, 5*minute)
	renewAhead(n, 20*day)
	deliverTimed(n, from, to)
	n.Sign(func(r *roster.Roster) { r.ClockEpoch++ })
	n.Publish()
	n.Await("both copies to go", 5*minute, func() bool { return copiesLeft(from, to) == 0 })
}

func TestTheTimeThatAPhoneWasOffCountsOnceItsResetClockIsPutRight(t *testing.T) {
	n, from, to := timed(t, time.Hour)
	deliverTimed(n, from, to)
	to.CutPower()
	n.Skip(2 * time.Hour)
	to.Skew = -20 * 365 * day
	to.Start()
	n.Run(2 * minute)
	to.Skew = 0
	n.Await("the message to go", minute+sim.Soon, func() bool { return len(to.Endpoint.Inbox(0, 9)) == 0 })
}

func TestARosterFromTheFutureMakesNoDeviceForgetItsKeys(t *testing.T) {
	const texts = 200
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	from.Unwatched, to.Unwatched = true, true
	send := func(prefix string) {
		n.On(from, func() {
			for i := range texts {
				from.Endpoint.Send(to.Identity.Name, []byte("Stock report"), fmt.Sprint(prefix, i), func(_ report.Outgoing, err error) { n.Must(err) })
			}
		})
		n.Await("the delivery", minute, func() bool { return from.Status().Undelivered == 0 })
	}
	send("old")
	n.On(from, func() {
		for pos := range uint64(texts) {
			from.Endpoint.DeleteSent(pos+1, n.Must)
		}
	})
	renewAhead(n, 365*day)
	send("new")
	send("old")
	if got := len(to.Endpoint.Inbox(0, 3*texts)); got != 2*texts {
		t.Errorf("%d repeats were sent again", got-2*texts)
	}
}

func TestARosterFromTheFutureKeepsNoMessageOverAReboot(t *testing.T) {
	for name, c := range map[string]struct {
		restarted bool // so that it has never seen its clock agree with a roster
		off       time.Duration
	}{"a device that saw the roster come": {false, 4 * time.Hour}, "one that started under it": {true, 7 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			n, from, to := timed(t, 3*time.Hour)
			renewAhead(n, 3*time.Hour)
			if c.restarted {
				to.Kill()
				to.Start()
			}
			deliverTimed(n, from, to)
			to.CutPower()
			n.Skip(c.off)
			to.Start()
			if left := len(to.Endpoint.Inbox(0, 9)); left != 0 {
				t.Error("the message is there at the next start")
			}
		})
	}
}

func TestAClockThatLeapsTowardsAFutureRostersDateErasesNothing(t *testing.T) {
	n, from, to := timed(t, day)
	deliverTimed(n, from, to)
	renewAhead(n, 70*365*day)
	n.Run(minute)
	to.CutPower()
	to.Skew = 50 * 365 * day
	to.Start()
	if n.Run(minute); len(to.Endpoint.Inbox(0, 9)) != 1 {
		t.Error("the message is gone")
	}
}
