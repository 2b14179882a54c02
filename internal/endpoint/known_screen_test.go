package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAManagerCannotAlarmHerNewPhone(t *testing.T) {
	known.Bug(t, "A manager's roll call is silent on a new phone", "roll call is quiet")
	w := startWatch(t)
	next := w.replace(w.a)
	w.Run(minute)
	w.GiveDuty(next, "security", "hq")
	w.post(w.manager, "hello")
	w.Run(5 * minute)
	if !next.Endpoint.Screen().MayAlarm(w.manager.Address()) {
		t.Errorf("her manager's roll call is quiet, and the team is %s", w.team(next).State)
	}
}
