package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/team"
)

// Relays stop the revoked phone's own mail, so its thief sends the list from another phone.
func TestARevokedManagersKeyAddsNobodyThroughAnotherPhone(t *testing.T) {
	w := startCrew(t)
	stolen := w.manager
	stolen.Destroy()
	w.PublishCards(stolen.Revoke())
	w.a.Home()[0].Turn(adversary.Modes...)
	w.Run(spread)
	w.offer(w.outsider, w.a, w.signAs(stolen, team.Add, w.outsider))
	w.offer(w.c, w.a, w.signAs(stolen, team.Add, w.outsider))
	w.Run(spread)
	w.post(w.a, "the convoy leaves at six")
	w.awaitPost("the convoy leaves at six", w.b)
	w.Run(spread)
	if _, count := received(w.outsider, "the convoy leaves at six"); count > 0 {
		t.Error("the thief's phone gets the team's posts")
	}
}

// The thief's change was saved before the revocation, of which the member has not heard.
func TestAMemberWhoWasAwayTakesNoAdditionFromAnEndedPhone(t *testing.T) {
	for name, end := range map[string]func(*crew){
		"revoked":  func(w *crew) { w.PublishCards(w.manager.Revoke()) },
		"replaced": func(w *crew) { w.replace(w.manager).Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.Run(spread)
			w.a.Kill()
			w.Must(w.setNamed("north", w.a, w.b, w.outsider))
			w.Await("all to be saved", minute, func() bool { return w.manager.Status().Unsaved == 0 })
			w.manager.Destroy()
			end(w)
			w.Run(spread)
			w.a.Start()
			w.Await("the removal", spread, func() bool { return !w.lists(w.a, w.c) })
			if w.lists(w.a, w.outsider) {
				t.Error("the member has taken the addition")
			}
		})
	}
}
