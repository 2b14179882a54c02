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
