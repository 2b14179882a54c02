package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

// A manager gets a removal ahead of her own demotion, which that follows. So her next change follows the demotion too, though she has not seen it.
func TestWhomADemotedManagerHasAddedIsToldThatSheIsOut(t *testing.T) {
	for _, told := range []string{"by that manager", "when she posts"} {
		t.Run(told, func(t *testing.T) {
			w := startCrewOfTwoManagers(t)
			demotion := w.signAfter(w.list(w.manager).Heads(), w.manager, team.Demote, w.a)
			removal := w.signAfter([]*team.Change{demotion}, w.manager, team.Remove, w.c)
			whole := w.list(w.manager).With(demotion, removal)
			w.pass(w.manager, w.a, whole, removal)
			w.Run(5 * second)
			w.manager.Kill()
			w.Must(w.update(w.a, team.Update{Add: membersOf(w.outsider)}))
			w.Await("her invitation", spread, func() bool { return w.includes(w.outsider, w.outsider) })
			if told == "when she posts" {
				w.a.Kill()
			}
			w.manager.Start()
			w.offer(w.b, w.manager, demotion, removal)
			w.offer(w.manager, w.b, demotion, removal)
			if told == "when she posts" {
				w.post(w.outsider, "hello")
			} else {
				w.offer(w.manager, w.a, demotion, removal)
			}
			w.expectOut(w.outsider, w.manager, w.b)
			if state := w.team(w.outsider).State; state != report.Removed {
				t.Errorf("her team is %s", state)
			}
		})
	}
}
