package endpoint_test

import (
	"fmt"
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

func TestAManagerWhoWasAwayAcrossACutRepeatsHerOwnRemoval(t *testing.T) {
	for _, how := range []string{"step by step", "all at once"} {
		t.Run(how, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			w.lengthen(70, w.manager, w.a)
			list := w.list(w.manager)
			for _, d := range []*sim.Device{w.manager, w.b, w.c} {
				d.Kill()
			}
			w.Must(w.update(w.a, team.Update{Remove: just(w.c)}))
			give := func(batch team.Batch) {
				w.On(w.a, func() { w.a.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, list.Ref, batch.Bytes()) })
			}
			for turn := 0; !team.IsCutVersion(list.Version); turn++ {
				var u team.Update
				for i := range 500 {
					u.Add = append(u.Add, team.Member{Name: fmt.Sprint("staff", i), DisplayName: fmt.Sprintf("%0120d", turn)})
				}
				changes, err := list.Plan(u, w.manager.Card, 1, 0)
				w.Must(err)
				for _, c := range changes {
					c.Sign(sim.NetworkName, w.manager.Identity)
				}
				if list = list.With(changes...); how == "step by step" {
					give(team.Batch{Changes: changes, Partial: true})
				}
			}
			if how == "all at once" {
				give(team.Batch{Changes: list.Changes})
			}
			w.Await("the cut", minute, func() bool { return team.IsCutVersion(w.team(w.a).Version) })
			if w.includes(w.a, w.c) {
				t.Error("she lists someone whom she has removed")
			}
		})
	}
}
