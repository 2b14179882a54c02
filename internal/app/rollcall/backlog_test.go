package rollcall_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestATableWarnsFromItsFirstLinkUntilItHasItsMail(t *testing.T) {
	s := newScene(t)
	s.startAndAnswer(0, rollcall.Safe)
	s.caller.Kill()
	s.answer(rollcall.Help)
	s.Run(time.Minute)
	sim.Radio(s.caller, 30, 600*time.Millisecond)
	s.caller.Start()
	for s.row().State != rollcall.Help {
		if status := s.caller.Status(); len(status.Connected) > 0 && !(status.CatchingUp && s.at(s.caller).Backlog) {
			t.Fatalf("with a link, and no warning, her row is %+v", s.row())
		}
		if s.Run(5 * time.Millisecond); s.Elapsed() > time.Hour {
			t.Fatal("her answer does not come")
		}
	}
	s.Await("the end of the warning", 20*time.Second, func() bool { return !s.at(s.caller).Backlog && !s.caller.Status().CatchingUp })
}
