package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestATableWarnsFromItsFirstLinkUntilItHasItsMail(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.caller.Kill()
	s.answer(rollcall.Help)
	s.Run(time.Minute)
	sim.Radio(s.caller, 30, 600*time.Millisecond)
	s.caller.Start()
	for s.row().State != rollcall.Help {
		if status := s.caller.Status(); len(status.Connected) > 0 && !(status.CatchingUp && s.at(s.caller).Backlog) {
			t.Fatalf("with a link, and no warning, her row is %+v", s.row())
		}
		if s.Run(5 * time.Millisecond); s.Elapsed() > time.Hour {
			t.Fatal("her answer does not come")
		}
	}
	s.Await("the end of the warning", 20*time.Second, func() bool { return !s.at(s.caller).Backlog && !s.caller.Status().CatchingUp })
}

func TestABacklogPutsAWarningOnTheTableAndOnItsCopies(t *testing.T) {
	d := newDesk(t)
	d.startAndBeSafe(0)
	d.caller.Kill()
	d.On(d.stranger, func() {
		for range 300 {
			d.stranger.RollCalls.Outbox.SendFields([8]byte{}, d.caller.Identity.Name, make([]byte, 1000), nil)
		}
		d.stranger.Endpoint.Sync(func() {})
	})
	d.Await("all to be saved", time.Minute, func() bool { return d.stranger.Status().Unsaved == 0 })
	sim.Radio(d.caller, 30, 300*time.Millisecond)
	d.caller.Start()
	began, copied := d.Time(), d.seats[1]
	d.Await("the copy's warning", 20*time.Second, func() bool { return d.at(copied).Backlog })
	var refresh func() (isOver, isFresh bool)
	d.On(copied, func() { refresh = copied.RollCalls.Refresh(d.id) })
	for d.stranger.Status().Undelivered > 50 {
		_, isFresh := refresh()
		if own, copy := d.at(d.caller), d.at(copied); !own.Backlog || !copy.Backlog || copy.AsOf.After(began) || isFresh {
			t.Fatalf("the table is %+v, and its copy %+v", own, copy)
		}
		if d.Run(time.Second); d.Elapsed() > time.Hour {
			t.Fatal("the backlog does not end")
		}
	}
	d.Await("the end of the warnings", time.Minute, func() bool {
		return !d.at(d.caller).Backlog && !d.at(copied).Backlog && d.at(copied).AsOf.After(began)
	})
}

func TestARestoredCallersWarningLastsWhileItPutsItsMailOff(t *testing.T) {
	d := newDesk(t)
	d.startAndBeSafe(0)
	backup := d.caller.Backup()
	d.caller.Kill()
	d.On(d.stranger, func() {
		for range 300 {
			d.stranger.RollCalls.Outbox.SendFields([8]byte{}, d.caller.Identity.Name, make([]byte, 1000), nil)
		}
		d.stranger.Endpoint.Sync(func() {})
	})
	d.Await("all to be saved", time.Minute, func() bool { return d.stranger.Status().Unsaved == 0 })
	for _, r := range d.caller.Home()[1:] { // it waits for their word on what it has lost
		r.Kill()
	}
	d.ByCommand = true
	d.caller.Restore(backup)
	d.Await("the warning", 10*time.Second, func() bool { return d.at(d.caller).Backlog })
	d.Never("a table with no warning", 20*time.Second, func() bool { return !d.at(d.caller).Backlog && len(d.caller.Endpoint.Inbox(0, 300)) < 250 })
}
