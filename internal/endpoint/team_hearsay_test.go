package endpoint_test

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The removal waits at the relays for a, who has had no link since before it. B had it before he was restored.
func TestAMemberWithNoLinkEndsNoRestoredPhonesDoubt(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	camp := w.NewCamp(w.a, w.b)
	w.post(w.a, "Here")
	w.post(w.b, "And here")
	w.Run(minute)
	backup := sim.BackUpAndRestart(w.b)
	camp.Isolate(w.a)
	w.Run(2 * minute)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.awaitList(w.manager, w.b)
	w.Run(sim.Soon)
	w.manager.Kill()
	w.c.Kill()
	uplink := camp.Isolate(w.b)
	w.b.Restore(backup)
	w.Run(2 * spread)
	uplink.Heal()
	w.Run(minute)
	w.expectNoPostTo(w.c)
	w.manager.Start()
	w.awaitList(w.manager, w.b)
	w.Must(w.tryPost(w.b))
}

func TestANewPhonePostsByNoOldListThatOnlyAnotherUserHasAccepted(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.a)
	w.c.Kill()
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.awaitList(w.manager, w.a, w.b)
	w.Run(sim.Soon)
	w.manager.Kill()
	w.b.Destroy()
	w.b = w.replace(w.b)
	w.a.Restore(backup)
	accept := func(d *sim.Device) { w.On(d, func() { _, err := d.Endpoint.Teams().Accept(w.id); w.Must(err) }) }
	accept(w.a)
	w.post(w.a, "Hello")
	w.awaitList(w.a, w.b)
	restartDevice(w.b)
	if w.team(w.b).State == report.Invited {
		accept(w.b)
	}
	if err := w.tryPost(w.b); !errors.Is(err, report.ErrOldList) {
		t.Errorf("a post by that list gave %v", err)
	}
	w.manager.Start()
	w.awaitList(w.manager, w.b)
	w.Await("a post", spread, func() bool { return w.tryPost(w.b) == nil })
}

// Her farewell comes with a removal that only she has, from a phone that is gone. The poster doubts that, and must still answer her.
func TestAMemberWhoIsPutBackToBetweenHerRemovalAndHerReturnGetsTheListAfterAPost(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	crossing := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.b)
	w.inject(w.a, w.c, team.Batch{Changes: []*team.Change{crossing}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: crossing.Team}))
	w.Await("the change", minute, func() bool { return !w.includes(w.c, w.b) })
	w.a.Destroy()
	w.PublishCards(w.a.Revoke())
	w.Must(w.update(w.manager, team.Update{Remove: append(just(w.c), just(w.a)...)}))
	w.expectOut(w.c, w.b)
	w.Run(sim.Soon)
	backup := w.c.Backup()
	w.Must(w.update(w.manager, team.Update{Add: membersOf(w.c)}))
	w.Await("her return", spread, func() bool { return w.includes(w.c, w.c) })
	w.Run(sim.Soon)
	w.c.Restore(backup)
	w.Run(minute)
	w.post(w.manager, "Hello")
	w.Await("her return", spread, func() bool { return w.includes(w.c, w.c) })
}
