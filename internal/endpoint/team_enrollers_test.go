package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// disownAndAdopt gives the devices what adopt does after a disowning: cards whose serials start again, and the ends of their earlier keys.
func disownAndAdopt(n *sim.Network, devices ...*sim.Device) {
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitSettled(n)
	for _, d := range devices {
		for _, earlier := range n.Devices {
			if earlier != d && earlier.Identity.Name == d.Identity.Name {
				n.PublishCards(card.Revoke(sim.NetworkName, n.Enroller, earlier.Card, 0))
			}
		}
		d.Card = card.Reissue(sim.NetworkName, n.Enroller, d.Card, 1)
		n.PublishCards(d.Card)
	}
	n.Run(spread)
}

// startCrewOfASecondPhone has a manager whose serial will fall.
func startCrewOfASecondPhone(t *testing.T) *crew {
	w := startCrew(t)
	w.manager = w.replace(w.manager)
	w.Await("the new phone to be served", minute, func() bool { return w.manager.Status().CanSend })
	w.set(w.manager, w.a, w.b, w.c)
	w.awaitList(w.manager, w.a, w.b, w.c)
	return w
}

func (w *crew) disownAndAdopt() { disownAndAdopt(w.Network, w.manager, w.a, w.b, w.c, w.outsider) }

func TestARemovalThatWaitsThroughADisowningCounts(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *crew{"first phone": startCrew, "second phone": startCrewOfASecondPhone} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.a.Kill()
			w.On(w.manager, func() {
				_, err := w.manager.Endpoint.Teams().Update("north", only(w.a, w.b))
				w.Must(err)
			})
			w.Run(spread)
			w.manager.Kill()
			w.disownAndAdopt()
			w.a.Start()
			w.Run(spread)
			w.post(w.a, "the convoy leaves at six")
			w.awaitPost("the convoy leaves at six", w.b)
			w.Run(spread)
			if _, count := received(w.c, "the convoy leaves at six"); count > 0 {
				t.Error("the removed member gets the team's posts")
			}
		})
	}
}

func TestARemovedMemberCanComeBackAfterADisowning(t *testing.T) {
	w := startCrewOfASecondPhone(t)
	w.set(w.manager, w.a, w.b)
	w.disownAndAdopt()
	w.set(w.manager, w.a, w.b, w.c)
	w.awaitList(w.manager, w.a, w.b, w.c)
}

func TestANewPhoneGetsItsListAfterADisowning(t *testing.T) {
	w := startCrewOfASecondPhone(t)
	w.disownAndAdopt()
	next := w.replace(w.b)
	w.post(w.manager, "hello")
	w.awaitPost("hello", next)
	w.awaitList(w.manager, next, w.a)
}

func TestAnOlderListOfTheSameKeyUndoesNoRemovalAfterADisowning(t *testing.T) {
	w := startCrewOfASecondPhone(t)
	w.set(w.manager, w.a, w.b)
	w.disownAndAdopt()
	w.offer(w.manager, w.a, w.signAs(w.manager, team.Add, w.a, w.b, w.c))
	if members := w.team(w.a).Members; len(members) != 2 {
		t.Errorf("the members are %v", members)
	}
}

func TestAVoidCardOfAnotherKeyProvesNoList(t *testing.T) {
	w := startCrew(t)
	name, own := w.manager.Identity.Name, w.outsider.Identity.Public()
	own.Name = name
	forged := w.signAs(w.outsider, team.Add, w.outsider)
	forged.Card = card.Issue(sim.NetworkName, w.Enroller, own, 9)
	w.disownAndAdopt()
	w.offer(w.outsider, w.a, forged)
	w.offer(w.manager, w.a, forged)
	if members := w.team(w.a).Members; len(members) != 3 {
		t.Errorf("the members are %v", members)
	}
}

func TestARemovalCountsBeforeItsManagersAdoptedCardHasCome(t *testing.T) {
	w := startCrew(t)
	removal := w.signAs(w.manager, team.Remove, w.c)
	w.ChangeEnroller(false)
	w.Publish()
	w.Run(minute)
	w.On(w.a, func() {
		w.a.Endpoint.Teams().TakeNews(w.manager.Identity.Name, false, team.Ref{ID: removal.Team}, team.Batch{Changes: []*team.Change{removal}}.Bytes(), 0)
	})
	if w.lists(w.a, w.c) {
		t.Errorf("the members are %v", w.team(w.a).Members)
	}
}
