package endpoint_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// postAsAUser does what package device does: it catches up, and tries for 20 s while the list is old.
func (w *crew) postAsAUser(from *sim.Device, text string) (err error) {
	caughtUp, done := from.Endpoint.Teams().CatchUp(w.id, false), false
	for !done {
		w.On(from, func() { done = caughtUp() })
	}
	for range 20 {
		w.On(from, func() {
			from.Endpoint.Teams().Post(w.id, []byte(text), report.Terms{}, func(_ report.Outgoing, refusal error) { err = refusal })
		})
		if w.Run(second); !errors.Is(err, report.ErrOldList) {
			break
		}
	}
	return err
}

func (w *crew) neverPosted(text string, to *sim.Device) {
	w.Never("a post to the thief's newcomer", spread, func() bool { _, count := received(to, text); return count > 0 })
}

func (w *crew) revokeFounder() {
	w.manager.Destroy()
	w.PublishCards(w.manager.Revoke())
	w.Run(sim.Soon)
}

func TestWhomAStolenPhoneAddedInSecretGetsNoPostAfterItsRevocation(t *testing.T) {
	w := addInSecret(t)
	restartDevice(w.b)
	w.Must(w.postAsAUser(w.b, "Gate code"))
	w.awaitPost("Gate code", w.a, w.c)
	w.neverPosted("Gate code", w.outsider)
}

func TestATrueNewcomerGetsPostsThoughThePhoneThatAddedHerIsRevoked(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *crew{"one manager": startCrew, "two managers": startCrewOfTwoManagers} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
			w.awaitList(w.manager, w.a, w.b, w.c)
			w.revokeFounder()
			w.Must(w.postAsAUser(w.b, "Gate code"))
			w.awaitPost("Gate code", w.outsider)
			w.expectNoDoubts(w.b)
		})
	}
}

func TestAMemberWithNoWitnessToANewcomerDecides(t *testing.T) {
	for _, take := range []bool{false, true} {
		t.Run(fmt.Sprint(take), func(t *testing.T) {
			w := startCrew(t)
			w.offer(w.manager, w.b, w.signAfter(w.list(w.b).Heads(), w.manager, team.Add, w.outsider))
			w.revokeFounder()
			if err := w.postAsAUser(w.b, "Gate code"); !errors.Is(err, report.ErrOldList) {
				t.Fatalf("the post gave %v", err)
			}
			w.Run(spread)
			doubt := w.awaitDoubt(w.b)
			if !slices.Equal(doubt.Added(), just(w.outsider)) {
				t.Errorf("the doubt is %+v", doubt)
			}
			w.settleDoubt(w.b, doubt, take)
			restartDevice(w.b)
			w.Must(w.postAsAUser(w.b, "Gate code"))
			if take {
				w.awaitPost("Gate code", w.outsider)
			} else {
				w.neverPosted("Gate code", w.outsider)
			}
		})
	}
}

func TestAManagerWhoDeclinesHerOwnDismissalDoesSoForEveryMember(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	revenge := w.signAfter(w.list(w.a).Heads(), w.manager, team.Remove, w.a)
	w.save(w.a, team.Update{Demote: just(w.manager)})
	w.Run(sim.Soon)
	w.offer(w.manager, w.a, revenge)
	w.offer(w.manager, w.b, revenge)
	w.awaitDoubt(w.b)
	w.settleDoubt(w.a, w.awaitDoubt(w.a), false)
	w.awaitList(w.a, w.b, w.c)
	w.offer(w.manager, w.c, revenge) // it comes after the decline
	w.expectNoDoubts(w.a, w.b, w.c)
	if !w.includes(w.b, w.a) || !w.includes(w.c, w.a) {
		t.Error("the manager is out")
	}
}

func TestAManagerWhoIsRemovedAndAddedAgainStillKnowsWhomSheRemoved(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	start := w.list(w.a)
	out := w.signAfter(start.Heads(), w.manager, team.Remove, w.a)
	back := w.signAfter([]*team.Change{out}, w.manager, team.Add, w.a)
	w.manager.Kill()
	w.save(w.a, team.Update{Remove: just(w.c)})
	w.b.Kill()
	w.c.Kill()
	w.send(w.manager, w.a, out)
	w.Await("her to be out", minute, func() bool { return !w.includes(w.a, w.a) })
	w.On(w.a, func() {
		list := start.With(out, back)
		w.a.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, list.Ref, team.Batch{Changes: list.Changes}.Bytes(), 0)
	})
	w.Await("her to be back", minute, func() bool { return w.includes(w.a, w.a) })
	if w.includes(w.a, w.c) {
		t.Error("she lists someone whom she has removed")
	}
}

func TestARestoredManagerWhoHasSteppedDownTakesNoLateRemoval(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.ByCommand = true
	late := w.signAfter(w.list(w.a).Heads(), w.a, team.Remove, w.c)
	backup, away := sim.BackUpAndRestart(w.a), w.Confine(w.a)
	w.a.Restore(backup)
	w.Must(w.update(w.a, team.Update{Demote: just(w.a)}))
	away.Heal()
	w.awaitList(w.a, w.manager, w.b)
	w.offer(w.b, w.a, late)
	w.Never("the member to be out", minute, func() bool { return !w.includes(w.a, w.c) })
}

func TestOnlyAManagersListEndsAMembersDeclineOfANewcomer(t *testing.T) {
	w := startCrew(t)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider)})
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.revokeFounder()
	w.a.Kill()
	w.c.Kill()
	w.postAsAUser(w.b, "Gate code")
	w.settleDoubt(w.b, w.awaitDoubt(w.b), false)
	w.a.Start()
	w.Run(spread)
	w.Must(w.postAsAUser(w.b, "Gate code"))
	w.neverPosted("Gate code", w.outsider)

	w.manager = w.replace(w.manager)
	w.post(w.b, "Hello")
	w.awaitList(w.a, w.manager)
	w.save(w.manager, team.Update{Add: membersOf(w.outsider, w.b)})
	w.awaitList(w.manager, w.b)
}
