package endpoint_test

import (
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/known"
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

func TestKnownAListFromAnEarlierCutBringsNoRemovedPhoneBack(t *testing.T) {
	known.Bug(t, "After two cuts of a team's history, a removed phone can show itself in the team", "she is in the team again")
	w := startCrew(t)
	old := w.ageTwice()
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.c)
	w.lengthen(10, w.manager, w.c)
	w.save(w.manager, team.Update{Remove: just(w.outsider)})
	w.awaitList(w.manager, w.c)
	w.expectOutDespite(old)
}

func TestKnownARemovalThatACutMissedWinsOverAnAppointment(t *testing.T) {
	known.Bug(t, "After a team's history is cut, a removal can lose to an appointment", "she posts to someone whom she has removed")
	w := startCrewOfTwoManagers(t)
	w.aloneAcrossACut("all at once", team.Update{Remove: just(w.c)}, team.Update{Appoint: just(w.c)})
	if w.Run(minute); w.tryPost(w.a) == nil && w.lists(w.a, w.c) {
		w.Failf("she posts to someone whom she has removed")
	}
}

// A manager of release 3.0.0 who has only the cut list marks her change as gapped. A phone of that release merges as if no change were a cut.
func TestKnownOldPhonesListWhomAnOldManagerAddsAgainAfterACut(t *testing.T) {
	known.Bug(t, "After a cut, phones of 3.0.0 can leave out a member", "a phone that cuts nothing leaves her out")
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
	if whole := team.Merge(list.ID, history...); whole.Fits() && !whole.Has(w.c.Identity.Name) {
		w.Failf("a phone that cuts nothing leaves her out")
	}
}
