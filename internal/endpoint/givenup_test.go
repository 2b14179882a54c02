package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestTextsThatWereGivenUpHoldUpNoLaterMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Rate = 20_000
	for range 10 {
		long := from.Send(to, 1<<20)
		n.Await("its letter to go up the link", minute, func() bool { return to.Home()[0].Holds(long) })
		long.GiveUp()
	}
	from.Rate = 0
	mail := []*sim.Message{from.Send(to, 600_000), from.Send(to, 100)}
	n.AwaitSaved(2*minute, mail...)
	n.AwaitReceived(2*minute, mail...)
}

func giveUpOnALink(from, to *sim.Device, size int) *sim.Message {
	from.Rate = 20_000
	long := from.Send(to, size)
	from.Net.Await("its letter to go up the link", minute, func() bool { return to.Home()[0].Holds(long) })
	long.GiveUp()
	from.Rate = 0
	return long
}

func expectNothingQueued(t *testing.T, to *sim.Device) {
	t.Helper()
	for _, r := range to.Home() {
		if queued := r.Status().Queued; queued > 0 {
			t.Errorf("%s counts %d letters as queued", r, queued)
		}
	}
}

func TestRelaysStopCountingATextThatWasGivenUp(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	giveUpOnALink(from, to, 1<<20)
	n.Run(5 * minute)
	expectNothingQueued(t, to)
	sim.AwaitDelivered(n, from.Send(to, 100))
	if gaps := to.Gaps(); len(gaps) > 0 {
		t.Errorf("the recipient reports %v", gaps)
	}
}

func TestACampStopsAwaitingTextsThatWereGivenUp(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	giveUpOnALink(v.town, v.member, 400_000)
	giveUpOnALink(v.town, v.member, 1<<20)
	later := v.town.Send(v.member, 100)
	v.AwaitSaved(minute, later)
	for range 5 {
		restartDevice(v.member)
		v.member.Swap(v.stick)
		v.town.Swap(v.stick)
	}
	v.member.Swap(v.stick)
	if warning := v.member.Status().Pouches.Warning; warning != "" || !later.Received {
		t.Errorf("the later text has come: %v, and the warning is %q", later.Received, warning)
	}
	expectNothingQueued(t, v.member)
}

func TestGivingUpRecallsNoTextThatTheRelaysHave(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	poster := sim.Bystander(v.Network, v.member, v.second, v.courier, v.town)
	v.town.Kill()
	long := v.member.Send(v.town, 400_000)
	for range 2 {
		v.member.Swap(v.stick)
		poster.Swap(v.stick)
	}
	long.GiveUp()
	v.member.Swap(v.stick)
	poster.Swap(v.stick)
	sim.Thin(v.town)
	v.town.Start()
	v.AwaitReceived(60*minute, long)
}

// The relays have all of the text, but its body takes a second trip. No wait may run out between the two.
func TestATextThatWasGivenUpKeepsItsPlaceIfTheRelaysHaveIt(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	n, from, to := v.Network, v.town, v.member
	long := from.Send(to, 600_000)
	isGivenUp := false
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if status, is := f.(*wire.ClaimStatus); is && !isGivenUp { // so its sender does not learn that it is saved
			status.Claim = wire.ID{}
		}
		return 0
	})
	n.Run(10 * second)
	long.GiveUp()
	isGivenUp = true
	trip := func() {
		to.Swap(v.stick)
		n.Run(2 * minute)
		sim.Bystander(n, v.member, v.second, v.courier, v.town).Swap(v.stick)
	}
	trip()
	later := from.Send(to, 100)
	n.AwaitSaved(minute, later)
	for range 3 {
		trip()
	}
	n.AwaitReceived(minute, later, long)
}

// The same holds for a saved text that a restored sender's later mail cannot name.
func TestASavedTextKeepsItsPlaceOverTripsThoughItsSenderIsRestored(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	v.ByCommand = true
	from, to := v.town, v.member
	backup := sim.BackUpAndRestart(from)
	long := from.Send(to, 3<<20)
	v.AwaitSaved(minute, long)
	from.Restore(backup)
	later := from.Send(to, 100)
	v.AwaitSaved(minute, later)
	for range 8 {
		to.Swap(v.stick)
		v.Run(10 * minute)
		from.Swap(v.stick)
	}
	sim.WantInbox(t, to, long, later)
}

// A text that the relays lack costs later mail no trip.
func TestATextThatWasGivenUpHoldsNoMailForATrip(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	giveUpOnALink(v.town, v.member, 1<<20)
	later := v.town.Send(v.member, 100)
	v.AwaitSaved(minute, later)
	v.member.Swap(v.stick)
	v.town.Swap(v.stick)
	v.member.Swap(v.stick)
	v.AwaitReceived(2*minute, later)
}

func TestGivingUpStopsANearbyText(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	v.AwaitReceived(2*minute, v.member.Send(v.second, 100))
	long, later := v.member.Send(v.second, 4<<20), v.member.Send(v.second, 100)
	v.Await("its letter to leave", minute, func() bool { return len(long.Letters) > 0 })
	long.GiveUp()
	v.AwaitReceived(minute, later)
	v.Run(minute)
	if long.Received {
		t.Error("all of it was sent")
	}
}

func TestATextThatWasGivenUpIsNoGapAtANewPhone(t *testing.T) {
	for _, away := range []time.Duration{0, 5 * minute} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Kill()
		giveUpOnALink(from, to, 1<<20)
		n.Run(minute)
		next := breaks["replaced"](to, sim.Backup{})
		if away > 0 {
			next.Kill()
			n.AwaitSaved(minute, from.Send(next, 100))
			n.Run(away)
			next.Start()
		}
		n.AwaitReceived(5*minute, from.Send(next, 100))
		n.Run(5 * minute)
		restartDevice(next)
		n.Run(minute)
		if len(next.Gaps()) > 0 {
			t.Errorf("after %v away, the new phone reports a gap though it has all its mail", away)
		}
	}
}

func TestANoticeHidesNoGapOfMailThatWasSaved(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	saved := from.Send(to, 100)
	n.AwaitSaved(minute, saved)
	thief := sim.Steal(n, from)
	next := breaks["replaced"](to, sim.Backup{})
	n.Run(sim.Soon)
	notice := label.Label{Fields: label.Fields{
		{Kind: label.Unread, Value: wire.Marshal(nil, new(label.Report))}, {Kind: label.GivenUp, Value: saved.Letters[0].Ref.ID[:]},
	}}
	thief.Say(thief.Seal(next, wire.Letter{Date: wire.DateOf(n.Time())}, notice.Bytes()))
	n.Await("the notice", sim.Soon, func() bool { return rowsIn(next, rows.GivenUpTable) > 0 })
	n.Await("the gap", 5*minute, func() bool { return len(next.Gaps()) > 0 })
}

// The sender's backup has the later message but not the earlier one, so only one chain of its two comes again.
func TestAChainThatComesAgainHidesNoGapOfAnother(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	n.AwaitSaved(minute, from.Send(to, 100))
	from.Restore(backup)
	n.AwaitSaved(minute, from.Send(to, 100))
	next := breaks["replaced"](to, sim.Backup{})
	next.Kill()
	n.AwaitSaved(minute, from.Send(next, 100))
	n.Run(5 * minute)
	next.Start()
	n.Await("the gap", minute, func() bool { return len(next.Gaps()) > 0 })
}

func TestARecoveryCountsNeitherATextThatWasGivenUpNorItsNotice(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.BackUpAndRestart(to)
	to.Kill()
	giveUpOnALink(from, to, 1<<20)
	n.AwaitSaved(minute, from.Send(to, 100))
	from.Destroy()
	next := breaks["replaced"](to, sim.Backup{})
	n.Run(minute)
	if found, err := next.Recover(to, backup); err != nil || found != (report.Recovered{Taken: 1}) {
		t.Errorf("it finds %+v: %v", found, err)
	}
}

func TestATextCanBeGivenUpTwiceAtOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Rate = 20_000
	long := from.Send(to, 1<<20)
	n.Await("its letter to go up the link", minute, func() bool { return to.Home()[0].Holds(long) })
	n.On(from, func() {
		for range 2 {
			from.Endpoint.GiveUp(long.Outgoing().Pos, func(_ report.Outgoing, err error) { n.Must(err) })
		}
	})
	long.GiveUp()
	from.Rate = 0
	sim.AwaitDelivered(n, from.Send(to, 100))
}
