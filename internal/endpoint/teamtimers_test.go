package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) teamsTimerAt(d *sim.Device) time.Duration {
	return d.Endpoint.Conversation(w.id).SharedTimer
}

// dismissUnheard has the founder dismiss a, who does not hear of it, and who then does something.
func (w *crew) dismissUnheard(then func()) {
	w.a.Kill()
	w.save(w.manager, team.Update{Remove: just(w.a)})
	w.a.Start()
	then()
	w.awaitSaved(w.a)
}

func TestADismissedManagersTimerIsRefusedBehindHisDismissal(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.b.Kill()
	w.dismissUnheard(func() { w.Must(w.setTimer(w.a, w.id, 5*minute)) })
	w.b.Start()
	w.Never("it takes his timer", minute, func() bool { return w.teamsTimerAt(w.b) != 0 })
	if life := w.lifeAt(w.b, w.manager, nil, "Leave by the east road"); life != 0 {
		t.Errorf("the manager's post has a life of %v", life)
	}
}

func TestATimerThatCameAheadOfItsSettersDismissalErasesNoPostOfOthers(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	cut := w.Confine(w.manager)
	w.Must(w.update(w.manager, team.Update{Remove: just(w.a)}))
	w.c.Kill()
	w.Must(w.setTimer(w.a, w.id, 5*minute))
	w.Await("his timer", minute, func() bool { return w.teamsTimerAt(w.b) != 0 })
	cut.Heal()
	w.expectOut(w.a, w.b)
	w.c.Start()
	w.expectOut(w.a, w.c)
	if members, order := w.lifeAt(w.b, w.c, nil, "The bridge is down"), w.lifeAt(w.b, w.manager, nil, "Leave"); members != 0 || order != 0 || w.teamsTimerAt(w.b) != 0 {
		t.Errorf("the posts have lives of %v and %v, under a timer of %v", members, order, w.teamsTimerAt(w.b))
	}
}

func TestANewManagersTimerIsTakenBehindHisAppointment(t *testing.T) {
	w := startCrew(t)
	w.b.Kill()
	w.save(w.manager, team.Update{Appoint: just(w.a)})
	w.awaitList(w.manager, w.a)
	w.Must(w.setTimer(w.a, w.id, time.Hour))
	w.awaitSaved(w.a)
	w.b.Start()
	w.Await("his notice to be acknowledged", minute, func() bool { return w.a.Status().Undelivered == 0 })
	restartDevice(w.b)
	w.Await("his timer", minute, func() bool { return w.teamsTimerAt(w.b) == time.Hour })
}

func TestATimerOutlastsTheManagerWhoSetIt(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.b.Kill()
	w.Must(w.setTimer(w.a, w.id, time.Hour))
	w.Run(minute)
	w.save(w.manager, team.Update{Remove: just(w.a)})
	w.b.Start()
	w.expectOut(w.a, w.b, w.c)
	w.Await("a member who was off to have it", minute, func() bool { return w.teamsTimerAt(w.b) == time.Hour })
	forgetTimer(w.b, w.id)
	w.Run(minute)
	if life := w.lifeAt(w.c, w.b, nil, "Unaware"); life != time.Hour {
		t.Errorf("a post has a life of %v", life)
	}
}

func TestADismissedManagersNewTeamNeedsAccepting(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	w.AddDuty("security", 1)
	w.GiveDuty(w.b, "security")
	w.Run(minute)
	w.b.Kill()
	w.dismissUnheard(func() {
		w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Update("orders", only(w.b)); w.Must(err) })
	})
	w.b.Start()
	w.expectOut(w.a, w.b)
	w.Run(minute)
	if his := w.b.Endpoint.Conversation("orders@" + nameOf(w.a)).Team; his.State != report.Invited || w.b.Endpoint.Screen().MayAlarm(nameOf(w.a)) {
		t.Errorf("his team is %+v", his)
	}
}
