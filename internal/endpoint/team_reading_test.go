package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// tapHome lets a test change what a device's home relays say.
func (w *crew) tapHome(d *sim.Device) (taps []*sim.Tap) {
	for _, r := range d.Home() {
		taps = append(taps, r.Tap())
	}
	w.Await("the relays to settle again", minute, w.Settled)
	return taps
}

// expectCaughtUpWithout waits as a post does, and then requires that b's list lacks someone.
func (w *crew) expectCaughtUpWithout(removed *sim.Device) {
	w.Await("a link", minute, func() bool { return len(w.b.Status().Connected) >= 2 })
	var done func() bool
	w.On(w.b, func() { done = w.b.Endpoint.Teams().CatchUp("north", false) })
	for over, until := false, w.Elapsed()+2*minute; !over; w.On(w.b, func() { over = done() }) {
		if w.Run(10 * milli); w.Elapsed() > until {
			w.Failf("he never catches up")
		}
	}
	if w.lists(w.b, removed) {
		w.Failf("he has caught up, and would post to someone who was removed")
	}
}

// Any one owner may be the only honest one that has the mail. Its notices are dropped, since they come only when it has time.
func TestAMemberCatchesUpWithARemovalThatOneOwnerHas(t *testing.T) {
	for honest := range 3 {
		t.Run(fmt.Sprint("owner ", honest), func(t *testing.T) {
			w := startCrew(t)
			taps := w.tapHome(w.b)
			w.b.Kill()
			w.save(w.manager, team.Update{Remove: just(w.c)})
			w.Run(minute)
			for i, tap := range taps {
				tap.Speak = func(l host.Link, f wire.Frame) {
					if _, isNotice := f.(*wire.Offer); l.Peer() != w.b.Card.Key || !isNotice && (i == honest || !isMail(f)) {
						l.Send(f)
					}
				}
			}
			w.b.Delay = 200 * milli
			w.b.Start()
			w.expectCaughtUpWithout(w.c)
		})
	}
}

func TestAMemberCatchesUpWithARemovalThatIsStillAtHerFormerHome(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	taps := w.tapHome(w.b)
	w.b.Kill()
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.manager.Kill()
	slowUntil := w.Elapsed() + 15*second
	for i, r := range w.b.Home() {
		taps[i].Speak = func(l host.Link, f wire.Frame) {
			if _, isParcel := f.(*wire.Parcel); (isParcel || isMail(f)) && w.Elapsed() < slowUntil {
				w.After(slowUntil-w.Elapsed(), func() { r.Do(func() { l.Send(f) }) })
			} else {
				l.Send(f)
			}
		}
	}
	w.RetireCell(w.b.Home()[0].Cell)
	w.Publish()
	w.b.Start()
	w.Await("the roster", minute, func() bool { return w.b.Endpoint.Bundle().Roster.Version == w.Bundle.Roster.Version })
	w.expectCaughtUpWithout(w.c)
}

func TestAPostWaitsForNoSecondOwnerWhileHerCellIsDown(t *testing.T) {
	w := startCrew(t)
	w.b.Kill()
	for _, r := range w.b.Home()[1:] {
		r.Pause()
	}
	w.Run(minute)
	w.b.Start()
	w.Await("word of the outage", minute, func() bool { return w.b.Status().HomeDown })
	var done func() bool
	var over bool
	w.On(w.b, func() { done = w.b.Endpoint.Teams().CatchUp("north", false); done() })
	w.Run(2 * second)
	if w.On(w.b, func() { over = done() }); !over {
		t.Error("he still waits")
	}
}

// She is added, removed, added and removed while she is away. The last removal comes first, from a manager who was appointed after the first.
func TestAFarewellThatComesEarlyOutlastsAnOlderOne(t *testing.T) {
	for _, was := range []string{"a member", "a stranger"} {
		t.Run("the second manager was "+was, func(t *testing.T) {
			w := startCrew(t)
			away := w.outsider
			away.Kill()
			w.backlog(w.manager, away)
			if was == "a stranger" {
				w.save(w.manager, team.Update{Remove: just(w.a)})
			}
			for _, u := range []team.Update{{Add: membersOf(away)}, {Remove: just(away)}, {Appoint: just(w.a)}, {Add: membersOf(away)}} {
				w.save(w.manager, u)
			}
			w.awaitList(w.manager, w.a)
			w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Accept(w.id); w.Must(err) })
			w.save(w.a, team.Update{Remove: just(away)})
			w.Run(minute)
			away.Start()
			if w.Run(spread); w.team(away).State != report.Removed {
				t.Errorf("she has %+v", w.team(away))
			}
		})
	}
}

// The last manager's mail comes first. Without the change before it, her farewell would seem to cross the team's earlier end.
func TestChangesThatComeEarlyOutlastAnOlderRemoval(t *testing.T) {
	w := startCrew(t)
	away := w.outsider
	away.Kill()
	w.backlog(w.manager, away)
	everyone, end := only(w.a, w.b, w.c, away), team.Update{Replace: true, Remove: just(w.manager)}
	for _, u := range []team.Update{everyone, end, everyone, {Appoint: just(w.a)}, {Remove: just(w.manager)}} {
		w.save(w.manager, u)
		w.Run(sim.Soon)
	}
	w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Accept(w.id); w.Must(err) })
	w.save(w.a, team.Update{Remove: just(w.c)})
	w.save(w.a, team.Update{Remove: just(away)})
	w.Run(minute)
	away.Start()
	if w.Run(spread); w.team(away).State != report.Removed {
		t.Errorf("she has %+v", w.team(away))
	}
}
