package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) choose(at, whom *sim.Device, blocks bool) {
	w.On(at, func() {
		w.Must(at.Endpoint.Screen().Choose(whom.Address(), blocks))
		at.Endpoint.Sync(func() {})
	})
	w.Run(sim.Soon)
}

func (w *crew) awaitBlock(whom *sim.Device, holds bool, at ...*sim.Device) {
	w.T.Helper()
	w.Await("her devices to agree", 5*minute, func() bool {
		return !slices.ContainsFunc(at, func(d *sim.Device) bool { return d.Endpoint.Screen().IsBlocked(whom.Address()) != holds })
	})
}

func TestUndoingABlockLetsItsMailIntoTheInboxForGood(t *testing.T) {
	w := startCrew(t)
	w.choose(w.b, w.a, true)
	w.deliver(w.a, w.b, "Gate code 4471")
	w.awaitState(w.a, w.writeWithFile(w.a, w.b, "The map", 0).Pos, report.Delivered)
	w.deliver(w.c, w.b, "Something else")
	read := w.b.Endpoint.Inbox(0, 9)[0].Pos
	w.choose(w.b, w.a, false)
	restartDevice(w.b)
	mail := w.b.Endpoint.Inbox(read, 9)
	if len(mail) != 2 || string(mail[0].Body) != "Gate code 4471" || !mail[0].Expires.IsZero() || !mail[1].Expires.IsZero() || mail[1].Attachments[0].State != report.Complete {
		t.Fatalf("a program that had read all the inbox now gets %+v", mail)
	}
	for range 31 {
		w.Renew()
		w.Publish()
		w.Run(minute)
		w.Skip(24 * time.Hour)
	}
	w.Run(time.Hour)
	w.expectConversation(w.b, w.a, "Gate code 4471", "The map")
}

func TestABlockedPersonsPostPassesBehindTheListThatAddsHim(t *testing.T) {
	w := startCrew(t)
	w.choose(w.b, w.outsider, true)
	w.deliver(w.outsider, w.b, "Between us")
	w.b.Kill()
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.outsider)
	w.On(w.outsider, func() { _, err := w.outsider.Endpoint.Teams().Accept("north"); w.Must(err) })
	w.post(w.outsider, "The bridge is mined")
	w.awaitSaved(w.outsider)
	w.b.Start()
	if post := w.awaitPost("The bridge is mined", w.b); !post.Expires.IsZero() || len(w.b.Endpoint.Inbox(0, 9)) != 1 {
		t.Errorf("the inbox has %+v", w.b.Endpoint.Inbox(0, 9))
	}
}

func TestHerDevicesShareBlocks(t *testing.T) {
	w := startCrew(t)
	w.choose(w.a, w.outsider, true)
	laptop := w.known(w.a, w.b)
	w.awaitBlock(w.outsider, true, laptop)

	backup := sim.BackUpAndRestart(w.a)
	w.choose(laptop, w.outsider, false)
	w.choose(w.a, w.c, true)
	w.awaitBlock(w.outsider, false, w.a, laptop)
	w.awaitBlock(w.c, true, w.a, laptop)
	w.a.Restore(backup)
	w.awaitBlock(w.outsider, false, w.a, laptop)
	w.awaitBlock(w.c, true, w.a, laptop)

	w.a.Kill()
	w.a.Disk.Table()[string(record.Key(rows.ChoiceTable, w.b.Address()))] = []byte{2} // as release 5.0.0 stored a block
	w.a.Start()
	w.awaitBlock(w.b, true, w.a, laptop)
}

func TestTheSeatsOfADutyAddressShareNoBlocks(t *testing.T) {
	w := startWatch(t)
	w.choose(w.first[0], w.b, true)
	w.Never("another seat has the block", minute, func() bool { return w.first[1].Endpoint.Screen().IsBlocked(w.b.Address()) })
}

func TestATimerThatComesDuringABlockHoldsOnceThatIsUndone(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.b, w.a)
	w.choose(laptop, w.a, true)
	w.awaitBlock(w.a, true, w.b)
	w.Must(w.setTimer(w.a, nameOf(w.b), time.Hour))
	timers := func() [2]time.Duration {
		return [2]time.Duration{w.b.Endpoint.Conversation(nameOf(w.a)).Timer, laptop.Endpoint.Conversation(nameOf(w.a)).Timer}
	}
	w.Never("it passes the block", minute, func() bool { return timers() != [2]time.Duration{} })
	restartDevice(w.b)
	w.choose(laptop, w.a, false)
	w.Await("the timer", minute, func() bool { return timers() == [2]time.Duration{time.Hour, time.Hour} })
}
