package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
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

// aloneAcrossACut has the second manager make a change that nobody gets, while the founder makes some others and then cuts the history.
func (w *crew) aloneAcrossACut(how string, hers team.Update, founders ...team.Update) {
	w.lengthen(70, w.manager, w.a)
	if how == "after a gap" {
		w.lengthen(3, w.manager)
	}
	list := w.list(w.manager)
	for _, d := range []*sim.Device{w.manager, w.b, w.c, w.outsider} {
		d.Kill()
	}
	w.Must(w.update(w.a, hers))
	give := func(batch team.Batch) {
		w.On(w.a, func() { w.a.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, list.Ref, batch.Bytes(), 0) })
	}
	for turn := 0; !team.IsCutVersion(list.Version); turn++ {
		var u team.Update
		for i := range 500 {
			u.Add = append(u.Add, team.Member{Name: fmt.Sprint("staff", i), DisplayName: fmt.Sprintf("%0120d", turn)})
		}
		if turn < len(founders) {
			u = founders[turn]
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
	if how != "step by step" {
		give(team.Batch{Changes: list.Changes})
	}
	w.Await("the cut", minute, func() bool { return team.IsCutVersion(w.team(w.a).Version) })
}

func eachWayOfHearing(t *testing.T, test func(w *crew, how string)) {
	for _, how := range []string{"step by step", "all at once", "after a gap"} {
		t.Run(how, func(t *testing.T) { test(startCrewOfTwoManagers(t), how) })
	}
}

func TestAManagerWhoWasAwayAcrossACutRepeatsHerOwnRemoval(t *testing.T) {
	eachWayOfHearing(t, func(w *crew, how string) {
		if w.aloneAcrossACut(how, team.Update{Remove: just(w.c)}); w.list(w.a).Has(w.c.Identity.Name) {
			w.Failf("she lists someone whom she has removed")
		}
	})
}

func TestACutLosesNoAdditionThatItHasNotSeen(t *testing.T) {
	eachWayOfHearing(t, func(w *crew, how string) {
		w.aloneAcrossACut(how, team.Update{Add: membersOf(w.outsider), Appoint: just(w.b)})
		if how == "after a gap" { // a removal may have been cut too, so she is asked
			w.Run(second)
			restartDevice(w.a)
			if w.includes(w.a, w.outsider) {
				w.Failf("her device has added someone who may have been removed")
			}
			w.settleDoubt(w.a, w.awaitDoubt(w.a), true)
		}
		if got := w.team(w.a); !w.includes(w.a, w.outsider) || len(got.Managers) != 3 || got.Doubts != nil {
			w.Failf("her change is lost: the managers are %v, and the doubts %v", got.Managers, got.Doubts)
		}
	})
}

func TestAnAdditionThatMissedACutUndoesNoRemoval(t *testing.T) {
	eachWayOfHearing(t, func(w *crew, how string) {
		adding := team.Update{Add: membersOf(w.outsider)}
		if w.aloneAcrossACut(how, adding, adding, team.Update{Remove: just(w.outsider)}); w.includes(w.a, w.outsider) || w.team(w.a).Doubts != nil {
			w.Failf("someone who was removed is back, or she is asked about him")
		}
	})
}

func TestAMemberPostsToNobodyWhoseRemovalMissedACut(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	late := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.c)
	w.a.Kill()
	w.lengthen(70, w.manager, w.b)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.b)
	w.lengthen(10, w.manager, w.b)
	w.save(w.manager, team.Update{Remove: just(w.outsider)})
	w.awaitList(w.manager, w.b)
	w.manager.Kill()
	w.On(w.b, func() {
		w.b.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, team.Ref{ID: late.Team, Version: 1}, team.Batch{Changes: []*team.Change{late}, Partial: true}.Bytes(), 0)
	})
	w.Run(minute)
	restartDevice(w.b)
	w.post(w.b, "We leave at six")
	w.neverPosted("We leave at six", w.c)
}

// cutWithout has the founder cut the history while the second manager makes some changes with no link, and then brings her back.
func (w *crew) cutWithout(hers ...team.Update) {
	away := w.Confine(w.a)
	for _, u := range hers {
		w.Must(w.update(w.a, u))
		w.Run(second)
	}
	for _, times := range []int{70, 10} {
		w.lengthen(times, w.manager, w.b, w.c)
		w.save(w.manager, team.Update{Add: []team.Member{{Name: w.b.Identity.Name, DisplayName: fmt.Sprint(times)}}})
		w.awaitList(w.manager, w.b, w.c)
	}
	away.Heal()
	w.Run(spread)
}

func TestARemovalAndItsUndoingBothOutlastACut(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.cutWithout(team.Update{Remove: just(w.c)}, team.Update{Add: []team.Member{{Name: w.c.Identity.Name, DisplayName: "Chen"}}})
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.expectNoDoubts(w.manager, w.a)
	if chen, _ := w.list(w.b).Find(w.c.Identity.Name); !w.lists(w.b, w.c) || chen.DisplayName != "Chen" {
		t.Errorf("a member has %+v", w.team(w.b))
	}
}

func TestAFarewellAfterACutNamesNobodyWhoCameLater(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	backup := sim.BackUpAndRestart(w.c)
	for _, u := range []team.Update{{Remove: just(w.c)}, {Add: membersOf(w.outsider)}, {Remove: just(w.outsider)}} {
		w.save(w.manager, u)
	}
	for _, times := range []int{70, 10} {
		w.lengthen(times, w.manager, w.a, w.b)
		w.save(w.manager, team.Update{Add: []team.Member{{Name: w.b.Identity.Name, DisplayName: fmt.Sprint(times)}}})
		w.awaitList(w.manager, w.a, w.b)
	}
	w.c.Restore(backup)
	w.Await("her to be out", spread, func() bool { return w.team(w.c).State == report.Removed })
	w.awaitList(w.manager, w.a, w.b)
	if slices.ContainsFunc(w.list(w.c).Changes, func(c *team.Change) bool { return c.Removes(w.outsider.Identity.Name) }) {
		t.Error("she has been told of someone who joined after her")
	}
}

// returnAcrossACut removes c, cuts the history, and adds her again. It returns the removal, which only a phone of release 3.0.0 would still hold.
func (w *crew) returnAcrossACut() *team.Change {
	w.save(w.manager, team.Update{Remove: just(w.c)})
	removal := w.list(w.manager).Farewell(w.c.Identity.Name)[0]
	w.expectOut(w.c, w.a, w.b)
	w.lengthen(70, w.manager, w.a, w.b)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.a, w.b)
	w.lengthen(10, w.manager, w.a, w.b)
	w.save(w.manager, team.Update{Add: membersOf(w.c)})
	w.awaitList(w.manager, w.a, w.b, w.c)
	if w.list(w.b).Holds(removal.Hash()) {
		w.Failf("the cut has kept the removal")
	}
	return removal
}

func TestAFarewellFromBeforeACutIsUndoneOnceForPhonesThatCutNothing(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	removal := w.returnAcrossACut()
	w.a.Kill()
	before := len(w.list(w.b).Changes)
	for range 2 {
		w.inject(w.c, w.manager, team.Batch{Changes: []*team.Change{removal}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: removal.Team}))
		w.Run(minute)
	}
	list := w.list(w.b)
	undoes := func(c *team.Change) bool { return c.Gives() && slices.Contains(c.Parents, removal.Hash()) }
	if len(list.Changes) != before+1 || !slices.ContainsFunc(list.Heads(), undoes) || !w.lists(w.b, w.c) {
		t.Errorf("a member has %d changes more, and lists %v", len(list.Changes)-before, w.team(w.b).Members)
	}
}

func TestAChangeMayNameAParentThatACutHasDropped(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	removal := w.returnAcrossACut()
	w.a.Kill()
	list := w.list(w.b)
	dismissal := w.signAfter(append(list.Heads(), removal), w.a, team.Remove, w.manager)
	w.On(w.b, func() {
		packed := team.Batch{Changes: []*team.Change{dismissal}, Partial: true}.Bytes()
		w.b.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, team.Ref{ID: list.ID, Version: 1}, packed, 0)
	})
	w.Await("the dismissal", minute, func() bool { return !w.includes(w.b, w.manager) })
	w.Must(w.tryPost(w.b))
}
