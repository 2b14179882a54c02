package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/known"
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
