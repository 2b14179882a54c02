package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAListThatWaitsForTheRelaysHidesNoLaterRemoval(t *testing.T) {
	w := startCrew(t)
	old := w.list(w.b)
	w.Confine(w.b)
	w.Run(2 * minute)
	give := func(from *sim.Device, batch team.Batch) {
		w.On(w.b, func() { w.b.Endpoint.Teams().TakeNews(from.Identity.Name, false, w.list(from).Ref, batch.Bytes(), 0) })
		w.Run(second)
	}
	w.save(w.manager, team.Update{Appoint: just(w.a)})
	w.awaitList(w.manager, w.a)
	appointed := w.list(w.a)
	give(w.a, team.Batch{Changes: appointed.Changes})
	give(w.manager, team.Batch{Changes: appointed.Beyond(old), Partial: true})
	w.save(w.a, team.Update{Remove: just(w.c)})
	give(w.a, team.Batch{Changes: w.list(w.a).Beyond(appointed), Partial: true})
	w.Await("the removal", minute, func() bool { return !w.includes(w.b, w.c) })
}

func TestAListOfTwoManagersComesByStick(t *testing.T) {
	for _, founder := range []string{"in office", "revoked"} {
		t.Run(founder, func(t *testing.T) {
			v := newValley(t, sim.Config{})
			for _, d := range v.Devices {
				d.Unwatched = true
			}
			w := &crew{Network: v.Network, id: "north@" + v.town.Identity.Name, manager: v.town, a: v.poster}
			w.save(w.manager, team.Update{Replace: true, Appoint: just(w.a)})
			w.awaitList(w.manager, w.a)
			if founder == "revoked" {
				w.manager.Destroy()
				w.PublishCards(w.manager.Revoke())
			}
			w.Must(w.update(w.a, team.Update{Add: membersOf(v.member)}))
			v.trips(v.member, 2, 0)
			w.awaitList(w.a, v.member)
		})
	}
}
