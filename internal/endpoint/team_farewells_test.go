package endpoint_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// ageTwice cuts the history, and makes it long enough to be restated again. It returns the list of a, who has missed the latter.
func (w *crew) ageTwice() *team.List {
	w.lengthen(70, w.manager, w.a, w.c)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.a, w.c)
	w.lengthen(10, w.manager, w.a, w.c)
	w.save(w.manager, team.Update{Remove: just(w.outsider)})
	w.awaitList(w.manager, w.a, w.c)
	old := w.list(w.a)
	w.a.Kill()
	w.b.Kill()
	w.lengthen(70, w.manager, w.c)
	return old
}

// expectOutDespite removes c, and then has a give her an old list.
func (w *crew) expectOutDespite(old *team.List) {
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.Await("her removal", spread, func() bool { return w.team(w.c).State == report.Removed })
	w.manager.Kill()
	w.On(w.c, func() {
		w.c.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, old.Ref, team.Batch{Changes: old.Changes}.Bytes(), 0)
	})
	if w.Run(minute); w.team(w.c).State != report.Removed {
		w.Failf("she is in the team again")
	}
}

func TestARemovalThatComesWithARestatementHoldsOnACutList(t *testing.T) {
	w := startCrew(t)
	w.expectOutDespite(w.ageTwice())
}

func TestAListFromAnEarlierCutBringsNoRemovedPhoneBack(t *testing.T) {
	w := startCrew(t)
	old := w.ageTwice()
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.c)
	w.lengthen(10, w.manager, w.c)
	w.save(w.manager, team.Update{Remove: just(w.outsider)})
	w.awaitList(w.manager, w.c)
	w.expectOutDespite(old)
}

func TestARemovalThatACutMissedWinsOverAnAppointment(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.aloneAcrossACut("all at once", team.Update{Remove: just(w.c)}, team.Update{Appoint: just(w.c)})
	if w.Run(minute); w.tryPost(w.a) != nil || w.includes(w.a, w.c) || w.team(w.a).Doubts != nil {
		w.Failf("she has %+v", w.team(w.a))
	}
}

// A manager of release 3.0.0 who has only the cut list marks her change as gapped. A phone of that release merges as if no change were a cut.
func TestOldPhonesListWhomAnOldManagerAddsAgainAfterACut(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.expectOut(w.c, w.a, w.b)
	w.lengthen(70, w.manager)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.lengthen(10, w.manager)
	history := w.list(w.manager).Changes
	w.a.Kill()
	w.save(w.manager, team.Update{Remove: just(w.outsider)})
	list := w.list(w.manager)
	removals := slices.DeleteFunc(slices.Clone(list.Changes), func(c *team.Change) bool { return !c.Removes(w.c.Identity.Name) })
	hers := w.signAfter(append(list.Heads(), removals...), w.a, team.Add, w.c)
	hers = &team.Change{Team: hers.Team, Serial: hers.Serial, Made: 1, Gapped: true, Parents: hers.Parents, Edits: hers.Edits, Card: hers.Card}
	hers.Sign(sim.NetworkName, w.a.Identity)
	w.On(w.manager, func() {
		w.manager.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, team.Ref{ID: list.ID, Version: 1}, team.Batch{Changes: []*team.Change{hers}, Partial: true}.Bytes(), 0)
	})
	w.Await("the addition", minute, func() bool { return w.lists(w.manager, w.c) })
	w.Run(spread)
	for _, c := range w.list(w.manager).Changes {
		uncut := *c // it keeps its hash
		uncut.Edits = slices.DeleteFunc(slices.Clone(c.Edits), func(e team.Edit) bool { return strings.HasPrefix(e.Name, "cut-") })
		history = append(slices.Clip(history), &uncut)
	}
	if whole := team.Merge(list.ID, history...); !whole.Fits() || !whole.Has(w.c.Identity.Name) {
		w.Failf("a phone that cuts nothing leaves her out")
	}
}

// cutNow has a manager restate the list and cut its history, in two changes that rename b.
func (w *crew) cutNow(by *sim.Device) {
	for range 2 {
		w.Must(w.update(by, team.Hastened(team.Update{Add: []team.Member{{Name: w.b.Identity.Name, DisplayName: fmt.Sprint(w.team(by).Version)}}})))
		w.Await("the change to reach b", minute, func() bool {
			return by.Status().Unsaved == 0 || (w.a.Destroyed && w.team(w.b).Version == w.team(by).Version)
		})
	}
	if !team.IsCutVersion(w.team(by).Version) {
		w.Failf("the history is not cut")
	}
}

func TestARemovalThatACutMissedPutsOutSomeoneWhoWasAppointedMeanwhileOnEveryPhone(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.a)
	w.Must(w.update(w.a, team.Update{Remove: just(w.c)}))
	w.save(w.manager, team.Update{Appoint: just(w.c)})
	w.cutNow(w.manager)
	w.awaitList(w.manager, w.b, w.c)
	away.Heal()
	w.expectOut(w.c, w.manager, w.a, w.b)
	w.Run(spread)
	w.expectNoDoubts(w.manager, w.a)
	w.save(w.manager, team.Update{Appoint: just(w.c)})
	w.awaitList(w.manager, w.a, w.b, w.c)
}

// Only her own phone has the removal, so no list will know of it unless a manager is shown it.
func TestAFarewellThatOnlyItsSubjectHasIsSettledByAManagerAfterACut(t *testing.T) {
	for _, signer := range []string{"silent", "revoked"} {
		t.Run(signer, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			farewell := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.c)
			w.inject(w.a, w.c, team.Batch{Changes: []*team.Change{farewell}}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: farewell.Team}))
			w.Await("her removal", minute, func() bool { return w.team(w.c).State == report.Removed })
			w.c.Kill()
			if w.a.Destroy(); signer == "revoked" {
				w.PublishCards(w.a.Revoke())
			}
			w.cutNow(w.manager)
			w.c.Start()
			w.post(w.manager, "Hello")
			if signer == "revoked" {
				w.settleDoubt(w.manager, w.awaitDoubt(w.manager), false)
			} else {
				w.expectOut(w.c, w.manager, w.b)
				w.save(w.manager, team.Update{Add: membersOf(w.c)})
			}
			w.awaitList(w.manager, w.b, w.c)
		})
	}
}

func TestAListFromBeforeHerLastRemovalBringsNoPhoneBack(t *testing.T) {
	w := startCrew(t)
	w.save(w.manager, team.Update{Remove: just(w.c)})
	w.save(w.manager, team.Update{Add: membersOf(w.c)})
	old := w.list(w.manager)
	w.save(w.manager, team.Update{Appoint: just(w.b)})
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.a.Kill()
	w.save(w.b, team.Update{Remove: just(w.c)})
	w.expectOut(w.c, w.b)
	w.On(w.c, func() {
		w.c.Endpoint.Teams().TakeNews(w.a.Identity.Name, false, old.Ref, team.Batch{Changes: old.Changes}.Bytes(), 0)
	})
	w.Never("her to be in the team again", minute, func() bool { return w.team(w.c).State != report.Removed })
}

// Her resignation and the change before it reach the others when she is already out, so they keep neither. Her phone keeps only the first.
func TestAManagerWhoResignedAsSheWasRemovedCanBeAppointedAgain(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.a)
	w.save(w.manager, team.Update{Remove: just(w.a), Posters: team.OnlyManagers})
	w.Must(w.update(w.a, team.Update{Remove: just(w.a), Posters: team.OnlyManagers}))
	w.Run(minute)
	away.Heal()
	w.Run(spread)
	w.save(w.manager, team.Update{Appoint: just(w.a)})
	w.settleDoubt(w.manager, w.awaitDoubt(w.manager), false)
	w.awaitList(w.manager, w.a, w.b, w.c)
}

func TestADismissedManagersRemovalThatMissedACutHoldsOnHerPhoneUntilAManagerAnswers(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	away := w.Confine(w.a)
	w.save(w.manager, team.Update{Demote: just(w.a)})
	w.cutNow(w.manager)
	w.Run(minute)
	w.Must(w.update(w.a, team.Update{Remove: just(w.c)}))
	away.Heal()
	w.Never("her phone to list him again", spread, func() bool { return w.lists(w.a, w.c) })
	w.awaitDoubt(w.a)
	w.settleDoubt(w.manager, w.awaitDoubt(w.manager), false)
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.expectNoDoubts(w.a, w.manager)
}
