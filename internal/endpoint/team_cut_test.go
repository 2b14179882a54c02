package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// lengthen stores at some devices a history that is longer by so many times 30 kB, and has the same members.
func (w *crew) lengthen(times int, at ...*sim.Device) {
	list := w.list(w.manager)
	changes, heads := slices.Clone(list.Changes), list.Heads()
	for range times {
		heads = []*team.Change{w.signAfter(heads, w.manager, team.Add, slices.Repeat([]*sim.Device{w.b}, 2200)...)}
		changes = append(changes, heads...)
	}
	for _, d := range at {
		w.On(d, func() { d.Endpoint.PutTeamRow(report.Accepted, changes) })
		w.Run(second)
		restartDevice(d)
	}
	w.Run(sim.Soon)
}

func TestATeamAgreesAcrossACutOfItsHistory(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.ByCommand = true
	returner := w.Devices[5]
	w.save(w.manager, team.Update{Add: membersOf(returner)})
	w.awaitList(w.manager, w.a, w.b, returner)
	backup := sim.BackUpAndRestart(w.b)
	w.save(w.manager, team.Update{Remove: just(returner)})
	w.expectOut(returner, w.a, w.b)

	away := w.Confine(w.a) // for so long that her removal misses the cut
	w.Must(w.update(w.a, team.Update{Remove: just(w.c)}))
	w.lengthen(70, w.manager, w.b)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.b, w.outsider)
	w.lengthen(10, w.manager, w.b, w.outsider)
	w.save(w.manager, team.Update{Add: membersOf(returner)})
	w.awaitList(w.manager, w.b, w.outsider, returner)
	if kept := len(w.list(w.b).Changes); kept > 20 {
		t.Fatalf("a member still has %d changes", kept)
	}

	away.Heal()
	w.expectOut(w.c, w.manager, w.b, returner)
	w.awaitList(w.manager, w.a, w.b, w.outsider, returner)
	w.b.Restore(backup)
	w.awaitList(w.manager, w.b)
	for _, d := range []*sim.Device{w.a, w.b, returner} {
		w.Must(w.tryPost(d))
	}
}
